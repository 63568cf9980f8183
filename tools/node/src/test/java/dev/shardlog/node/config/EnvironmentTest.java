package dev.shardlog.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnvironmentTest {
    @TempDir
    Path dir;

    private NodeConfig read(Map<String, String> environment) throws IOException {
        Path file = Files.writeString(dir.resolve("node.yaml"), """
                # ${COMMENTS} do not count.
                {cluster: shop, name: "${ROLE}-0", role: "${ROLE}", zone: "${ZONE}", host: localhost, port: "${PORT}",
                 backend: "${BACKEND}", data: data, secrets: secrets.yaml, metadata: {metadata-0: "localhost:${PORT}"},
                 bucket: {endpoints: ["http://localhost:${PORT}"], region: here, name: logs}}
                """);
        return YamlFiles.read(file, NodeConfig.class, environment);
    }

    @Test
    void valuesComeFromTheEnvironmentAsTheyAre() throws IOException {
        NodeConfig config =
                read(Map.of("ROLE", "coordinator", "ZONE", "a: \"$1 ${PORT}", "PORT", "9300", "BACKEND", ""));

        assertThat(config.name()).isEqualTo("coordinator-0");
        assertThat(config.role()).isEqualTo(Role.COORDINATOR);
        assertThat(config.zone()).isEqualTo("a: \"$1 ${PORT}");
        assertThat(config.port()).isEqualTo(9300);
        assertThat(config.backend()).isNull();
        assertThat(config.bucket().endpoints()).containsExactly(URI.create("http://localhost:9300"));
    }

    @Test
    void aVariableThatIsMissingOrWrongIsNamed() {
        assertThatThrownBy(() -> read(Map.of())).hasMessageEndingWith("node.yaml: the environment has no ROLE");
        assertThatThrownBy(() -> read(Map.of("ROLE", "broker", "ZONE", "a", "PORT", "many", "BACKEND", "")))
                .hasMessageEndingWith("node.yaml: 'port' cannot be 'many'");
    }
}
