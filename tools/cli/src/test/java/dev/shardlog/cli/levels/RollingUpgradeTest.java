package dev.shardlog.cli.levels;

import static dev.shardlog.client.api.HttpApi.await;
import static dev.shardlog.runtime.Levels.OWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Status;
import dev.shardlog.cluster.backends.TakeBucket;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.runtime.Gates;
import dev.shardlog.testkit.Pins;
import dev.shardlog.testkit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Rolls real processes from the pinned commit to this build, under a load from the Java client of each. */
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

    private LocalCluster cluster;
    private HttpApi api;
    private CheckedLoad load;
    private LoadProcess oldLoad;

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
        String pinned = Pins.OF_CHECKOUT.previousRelease();
        assumeFalse(
                Launcher.historyEndsBefore(pinned),
                "this checkout lacks the history back to " + pinned + "; run 'git fetch --unshallow' in a clone");
        Launcher previous = Launcher.ofCommit(pinned);
        previous.succeeds("up --shards 4 --object-logs 2 --timing-scale 3 --port " + Ports.block(), dir());
        cluster = LocalCluster.open(dir(), LocalCluster.Lifetime.UNTIL_DOWN);
        ClusterFile nodes = cluster.manifest();

        try (CheckedLoad load = new CheckedLoad(nodes, "shop");
                LoadProcess oldLoad = new LoadProcess(previous, dir(), home.resolve("old-client.log"));
                SecondStore store = new SecondStore(home.resolve("store"));
                HttpApi api = new HttpApi(nodes.urls(), nodes.token())) {
            this.load = load;
            this.oldLoad = oldLoad;
            this.api = api;
            assertThat(upgraded()).isEmpty();
            assertThat(oldLoad.awaitProgress()).isEqualTo(OWN.least());
            Launcher next = Launcher.ofThisBuild(home.resolve("next"));
            String move = "move-bucket --to " + store.description();

            rollSomeAndBack(previous, next);
            List<String> done = upgraded();
            next.succeeds(
                    nodes.nodes().stream()
                            .map(ClusterFile.Entry::name)
                            .filter(node -> !done.contains(node))
                            .collect(Collectors.joining(" ", "roll ", "")),
                    dir());
            assertThat(upgraded()).hasSameSizeAs(nodes.nodes());
            if (OWN.least() < Gates.since(TakeBucket.class)) {
                assertThat(next.fails(move, dir())).contains("move-bucket needs format " + OWN.highest());
            }
            next.succeeds("set format=latest", dir());
            assertThat(next.succeeds("set", dir())).containsPattern("format\\W+" + OWN.highest());
            awaitProgress();

            moveBucket(next, move);
            Path catalog = Files.writeString(home.resolve("late.jsonl"), "{\"id\": \"late\"}\n");
            previous.succeeds("load by-old-command " + catalog, dir());
            assertThat(await(api.get("by-old-command", "late"))).isPresent();
            oldLoad.awaitProgress();
            load.stop();
            oldLoad.finish();
            load.finish();
            assertThat(next.fails("roll --to " + previous.file() + " coordinator-1", dir()))
                    .contains("start this node with a newer release");
        }
    }

    private void rollSomeAndBack(Launcher previous, Launcher next) throws Exception {
        String some = String.join(" ", GOING_BACK);
        next.succeeds("roll " + some + " " + String.join(" ", GOING_ON), dir());
        assertThat(upgraded()).containsAll(GOING_BACK).hasSize(GOING_BACK.size() + GOING_ON.size());
        String shown = Pattern.quote(OWN.release()) + " +" + OWN.highest() + "\\b";
        assertThat(next.succeeds("status", dir()))
                .containsPattern("broker-1 .*" + shown)
                .doesNotContainPattern("broker-2 .*" + shown);
        String told = "It runs " + OWN.release() + ", at formats up to " + OWN.highest();
        assertThat(next.succeeds("can-stop broker-1 --seconds 600", dir())).contains(told);
        assertThat(next.succeeds("can-stop broker-2 --seconds 600", dir())).doesNotContain(told);
        awaitProgress();

        previous.succeeds("switch --to objects --shards 0-1", dir());
        cluster.kill("writer-2");
        assertThat(next.fails("can-stop writer-1", dir())).contains("writer-1 cannot stop");
        awaitProgress();
        next.succeeds("roll writer-2", dir());
        assertThat(next.fails("set format=latest", dir())).contains("upgrade or remove them first");

        next.succeeds("roll --to " + previous.file() + " " + some, dir());
        assertThat(upgraded()).containsAll(GOING_ON).doesNotContainAnyElementsOf(GOING_BACK);
        awaitProgress();
    }

    /** No process ends, and the cluster turns green. The old bucket's stores are then turned off. */
    private void moveBucket(Launcher next, String move) throws Exception {
        List<ProcessHandle> before = processes();
        next.succeeds(move, dir());
        awaitProgress();
        next.succeeds("wait --seconds 600", dir());
        assertThat(next.succeeds(move, dir())).contains("Every indexer and object-log service has followed");
        assertThat(processes()).isEqualTo(before);
        for (ClusterFile.Entry node : cluster.manifest().nodes()) {
            if (node.name().startsWith("object-store")) {
                cluster.kill(node.name());
            }
        }
    }

    private List<ProcessHandle> processes() throws IOException {
        List<ProcessHandle> all = new ArrayList<>();
        for (ClusterFile.Entry node : cluster.manifest().nodes()) {
            all.add(cluster.process(node.name()).orElseThrow());
        }
        return all;
    }

    private void awaitProgress() throws Exception {
        load.awaitProgress();
        oldLoad.awaitProgress();
    }

    private List<String> upgraded() {
        return await(api.status()).nodes().stream()
                .filter(node -> node.format() == OWN.highest())
                .map(Status.NodeView::name)
                .toList();
    }
}
