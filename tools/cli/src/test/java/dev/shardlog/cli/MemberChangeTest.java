package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.testkit.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MemberChangeTest {
    @TempDir
    Path dir;

    @AfterEach
    void down() {
        new Terminal(dir).run("down");
    }

    @Test
    void everyMemberIsReplacedWhileAFeedBringsNewFields() throws Exception {
        Terminal terminal = new Terminal(dir);
        terminal.succeeds(
                "up --shards 2 --writers 1 --indexers 1 --object-stores 1 --timing-scale 2 --port " + Ports.block());
        LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN);
        ClusterFile nodes = cluster.manifest();
        Path config = dir.resolve("writer-1/node.yaml");
        String firstList = Files.readString(config);
        AtomicBoolean changed = new AtomicBoolean();

        try (HttpApi api = new HttpApi(nodes.urls(), nodes.token());
                ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<Long> feed = thread.submit(() -> {
                long written = 0;
                for (; !changed.get(); Thread.sleep(700)) {
                    await(api.call("PUT", "/shop/_doc/" + written, "{\"field_" + written++ + "\": 1}"));
                }
                return written;
            });
            try {
                assertThat(terminal.fails("remove metadata-1")).contains("add another first");
                for (int old = 1; old <= 3; old++) {
                    terminal.succeeds("add metadata");
                    if (old == 2) {
                        cluster.kill("metadata-2");
                    }
                    terminal.succeeds("remove metadata-" + old);
                }
            } finally {
                changed.set(true);
            }
            long written = feed.get();
            assertThat(NodeConfig.read(config).metadata()).containsOnlyKeys("metadata-4", "metadata-5", "metadata-6");
            terminal.succeeds("add metadata"); // A spare.

            // On another machine, nobody would have changed its file.
            Files.writeString(config, firstList);
            terminal.succeeds("roll --force --seconds 120 writer-1 metadata-4");
            await(api.refresh("shop"));
            assertThat(await(api.count("shop", "{}"))).isEqualTo(written);

            terminal.succeeds("down");
            terminal.succeeds("recover");
            terminal.succeeds("up");
            // Now no member leads before a node has found it.
            terminal.succeeds("down");
            for (ClusterFile.Entry node : cluster.manifest().nodes()) {
                if (node.role() != Role.METADATA) {
                    Blueprint.relist(dir, node.name(), NodeConfig.read(config).metadata());
                }
            }
            terminal.succeeds("up");
            terminal.succeeds("remove metadata-4");
            await(api.refresh("shop"));
            assertThat(await(api.count("shop", "{}"))).isEqualTo(written);
        }
    }
}
