package dev.shardlog.cli.levels;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Status;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.runtime.Levels;
import dev.shardlog.testkit.Pins;
import dev.shardlog.testkit.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Rolls real processes from the pinned commit to this build, under load. While nothing is pinned, this build plays the previous release,
 * and the next one is this build under a higher level.
 */
@Tag("slow")
@Tag("longest")
@Timeout(value = 25, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollingUpgradeTest {
    /** One of each role that keeps files, which the previous release must read again. */
    private static final List<String> GOING_BACK =
            List.of("metadata-1", "writer-1", "broker-1", "object-store-1", "indexer-1");

    private static final List<String> GOING_ON = List.of("coordinator-1", "object-log-1");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path home;

    private Path dir() {
        return home.resolve("cluster");
    }

    @AfterEach
    void down() throws Exception {
        if (LocalCluster.exists(dir())) {
            LocalCluster.open(dir(), LocalCluster.Lifetime.UNTIL_DOWN).down();
        }
    }

    @Test
    void aClusterRollsForwardBackAndForwardWithNoFailedRequest() throws Exception {
        Optional<String> pinned = Pins.OF_CHECKOUT.previousRelease();
        Launcher previous = pinned.isPresent()
                ? Launcher.ofCommit(pinned.get())
                : Launcher.ofThisBuild(Levels.OWN, home.resolve("previous"));
        Levels levels = Levels.of("next", Levels.OWN.highest() + (pinned.isPresent() ? 0 : 1));
        Launcher next = Launcher.ofThisBuild(levels, home.resolve("next"));
        previous.succeeds("up --shards 4 --object-logs 2 --timing-scale 3 --port " + Ports.block(), dir());
        LocalCluster cluster = LocalCluster.open(dir(), LocalCluster.Lifetime.UNTIL_DOWN);
        ClusterFile nodes = cluster.manifest();
        String some = String.join(" ", GOING_BACK);

        try (CheckedLoad load = new CheckedLoad(nodes);
                HttpApi api = new HttpApi(nodes.urls(), nodes.token())) {
            boolean addsLevel = await(api.status()).nodes().getFirst().format() < levels.highest();
            next.succeeds("roll " + some + " " + String.join(" ", GOING_ON), dir());
            assertThat(upgraded(api)).containsAll(GOING_BACK).hasSize(GOING_BACK.size() + GOING_ON.size());
            load.awaitProgress();

            previous.succeeds("switch --to objects --shards 0-1", dir());
            cluster.kill("writer-2");
            assertThat(next.fails("can-stop writer-1", dir())).contains("writer-1 cannot stop");
            load.awaitProgress();
            next.succeeds("roll writer-2", dir());
            if (addsLevel) {
                assertThat(next.fails("set format=latest", dir())).contains("upgrade or remove them first");
            }

            next.succeeds("roll --to " + previous.file() + " " + some, dir());
            assertThat(upgraded(api)).containsAll(GOING_ON).doesNotContainAnyElementsOf(GOING_BACK);
            load.awaitProgress();

            List<String> done = upgraded(api);
            next.succeeds(
                    nodes.nodes().stream()
                            .map(ClusterFile.Entry::name)
                            .filter(node -> !done.contains(node))
                            .collect(Collectors.joining(" ", "roll ", "")),
                    dir());
            assertThat(upgraded(api)).hasSameSizeAs(nodes.nodes());
            next.succeeds("set format=latest", dir());
            assertThat(next.succeeds("set", dir())).containsPattern("format\\W+" + levels.highest());
            load.awaitProgress();

            Path catalog = Files.writeString(home.resolve("late.jsonl"), "{\"id\": \"late\"}\n");
            previous.succeeds("load by-old-client " + catalog, dir());
            assertThat(await(api.get("by-old-client", "late"))).isPresent();
            load.finish();
            if (addsLevel) {
                assertThat(next.fails("roll --to " + previous.file() + " coordinator-1", dir()))
                        .contains("start this node with a newer release");
            }
        }
    }

    private static List<String> upgraded(HttpApi api) {
        return await(api.status()).nodes().stream()
                .filter(node -> node.release().equals("next"))
                .map(Status.NodeView::name)
                .toList();
    }
}
