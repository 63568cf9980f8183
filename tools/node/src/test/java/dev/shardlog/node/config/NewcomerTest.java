package dev.shardlog.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder that was left out of a change of secrets does not pass its old ones on. */
class NewcomerTest {
    private final Blueprint blueprint = Blueprint.onLoopback(ClusterOptions.DEFAULT.with(Map.of("tls", true)), null);

    @TempDir
    Path dir;

    @BeforeEach
    void create() throws IOException {
        blueprint.create(dir);
        PrivateFiles.replace(dir.resolve(Blueprint.TOKEN_FILE), blueprint.token() + "\n");
    }

    private NodeConfig add() throws IOException {
        return new Newcomer(Role.WRITER, "writer-9", "a", "127.0.0.1", 9000, null, null, null)
                .create(Blueprint.configFile(dir, "writer-1"), dir);
    }

    @Test
    void aModelWithAnotherTokenIsRefused() throws IOException {
        String present = "a-token-that-has-replaced-the-first";
        PrivateFiles.replace(dir.resolve(Blueprint.TOKEN_FILE), present + "\n");
        assertThatThrownBy(this::add)
                .hasMessageContaining("different tokens")
                .hasMessageNotContainingAny(present, blueprint.token());
        assertThat(dir.resolve("writer-9")).doesNotExist();
    }

    @Test
    void anAuthorityThatTheModelNoLongerTrustsSignsNothing() throws IOException {
        Authority.create(dir.resolve("next"))
                .issue(List.of("127.0.0.1"), Authority.NODE_LIFE, dir.resolve("writer-1/tls"));
        assertThatThrownBy(this::add).hasMessageContaining("belongs to no authority");
        assertThat(dir.resolve("writer-9")).doesNotExist();
    }

    @Test
    void aModelNeedsNoCertificates() throws IOException {
        Files.delete(dir.resolve("writer-1/tls/ca.pem"));
        assertThat(add().name()).isEqualTo("writer-9");
    }
}
