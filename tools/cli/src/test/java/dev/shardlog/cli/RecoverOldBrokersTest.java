package dev.shardlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.log.Gap;
import dev.shardlog.node.local.ClusterFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The steps for several machines, where all nodes but the members run during {@code recover}. */
@Tag("slow")
final class RecoverOldBrokersTest extends RecoverFixture {
    @Test
    void runningNodesExposeBrokersOldDisks() throws Exception {
        create(SMALL + " --indexers 1");
        terminal.succeeds("fallback --exclude objects");
        write("kept", 5);
        // This waits for the archive, which then has the address of every node.
        call("PUT", "/other", "{}");
        awaitNoDebt();
        cluster.kill("object-store-1");
        for (String broker : List.of("broker-1", "broker-2", "broker-3")) {
            copyData(broker, broker + "/old");
        }
        write("lost", 5);
        Path ends = dir.resolve("writer-1/data/seen-ends");
        while (!Files.exists(ends)
                || Files.size(ends) == 0
                || ByteBuffer.wrap(Files.readAllBytes(ends)).getLong(Integer.BYTES) < 10) {
            Thread.sleep(100);
        }
        terminal.succeeds("down");
        shell("rm -r metadata-1/data broker-*/data && for broker in broker-*/; do mv $broker/old $broker/data; done");

        for (ClusterFile.Entry node : cluster.manifest().nodes()) {
            if (node.role() != Role.METADATA) {
                cluster.start(node.name());
            }
        }
        shell("mkdir members && mv metadata-1 members");
        new Terminal(dir.resolve("members")).succeeds("recover");
        shell("mv members/metadata-1 . && rm -r members");
        cluster.start("metadata-1");
        String status = "";
        while (!status.contains("positions 5-9") && !status.contains("is green")) {
            Thread.sleep(100);
            status = terminal.run("status").printed();
        }
        assertThat(status).contains("a node's disk notes");

        terminal.succeeds("down");
        assertThat(terminal.succeeds("recover --accept-loss")).contains("Shards [0]");
        terminal.succeeds("up");
        assertThat(write("anew", 1).firstKey()).isGreaterThan(Gap.AFTER_RECOVERY);
    }
}
