package dev.shardlog.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class JvmOptionsTest {
    @Test
    void indexersCompileLessOnlyOnACrowdedMachine() {
        JvmOptions machine = new JvmOptions(32, 128L << 30, Map.of());

        assertThat(machine.of(Role.INDEXER, ClusterOptions.DEFAULT.with(Map.of("indexers", 24))))
                .contains("-XX:CICompilerCount=3", "-XX:MaxInlineLevel=7");
        assertThat(machine.of(Role.INDEXER, ClusterOptions.DEFAULT))
                .contains("-XX:CICompilerCount=6", "-XX:MaxInlineLevel=9");
    }

    @Test
    void indexersShareTheCores() {
        JvmOptions machine = new JvmOptions(32, 128L << 30, Map.of());

        assertThat(machine.of(Role.INDEXER, ClusterOptions.DEFAULT.with(Map.of("indexers", 2))))
                .contains("-XX:ActiveProcessorCount=16");
        assertThat(machine.of(Role.INDEXER, ClusterOptions.DEFAULT.with(Map.of("indexers", 24))))
                .contains("-XX:ActiveProcessorCount=8");
    }

    @ParameterizedTest
    @EnumSource(names = {"WRITER", "INDEXER"})
    void aSmallHeapOfTheUsersChoiceStartsQuietlyOnALargeMachine(Role role) throws IOException, InterruptedException {
        JvmOptions large = new JvmOptions(32, 128L << 30, Map.of("SHARDLOG_NODE_OPTS", "-Xmx256m"));
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(large.of(role, ClusterOptions.DEFAULT));
        command.add("-version");

        Process java = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(java.getInputStream().readAllBytes(), UTF_8);

        assertThat(java.waitFor()).as(output).isZero();
        assertThat(output).doesNotContain("[warning][gc");
    }
}
