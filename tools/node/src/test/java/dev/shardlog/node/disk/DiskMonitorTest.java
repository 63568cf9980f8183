package dev.shardlog.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Disk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskMonitorTest {
    private final World world = new World(1);
    private final SimNode node = world.start("node");

    /** The time that calls have taken, which the simulated clock knows nothing of. */
    private long spentNs;

    private final DiskMonitor monitor = new DiskMonitor(() -> world.nowNs() + spentNs);
    private String slowMethod = "";
    private final Disk device = slowed(Disk.class, node.disk());

    /** Makes each call of {@link #slowMethod} take 1.2 s. */
    private <T> T slowed(Class<T> type, T real) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, args) -> {
            spentNs += method.getName().equals(slowMethod) ? 1_200_000_000 : 0;
            Object result = method.invoke(real, args);
            return result instanceof Disk.File file ? slowed(Disk.File.class, file) : result;
        }));
    }

    private void writeAndSync(int bytes) throws IOException {
        try (Disk.File file = monitor.timed(device).open("data")) {
            file.write(0, ByteBuffer.allocate(bytes));
            file.sync();
        }
    }

    @Test
    void aHungCallIsReportedWhileItHangs() {
        monitor.start(node, device, true);
        DiskMonitor.Call hung = monitor.begin("a sync", 0);
        world.runFor(Duration.ofSeconds(10));
        assertThat(monitor.problems()).singleElement().asString().contains("a sync has not ended");
        assertThat(monitor.isHung()).isTrue();

        hung.end();
        world.runFor(Duration.ofSeconds(7));
        assertThat(monitor.isHung()).isFalse();
        assertThat(monitor.problems()).isEmpty();
    }

    @Test
    void stretchedPausesDelayNoReport() {
        node.stretchPauses(2);
        monitor.start(node, device, true);
        var _ = monitor.begin("a sync", 0);
        world.runFor(Duration.ofMillis(8100));
        assertThat(monitor.problems()).hasSize(1);
    }

    @Test
    void aLimpingDiskStaysReportedAfterItsRoleHasStoppedUsingIt() throws IOException {
        monitor.start(node, device, true);
        slowMethod = "sync";
        writeAndSync(100);
        world.runFor(Duration.ofMinutes(1));
        assertThat(monitor.problems()).containsExactly("its disk is slow: a sync took 1200 ms");
        assertThat(monitor.isHung()).isFalse();
        slowMethod = "";
        world.runFor(Duration.ofSeconds(7));
        assertThat(monitor.problems()).isEmpty();
        assertThat(node.disk().list()).containsExactly("data");
    }

    @Test
    void aShortStallOrAPauseOfTheProcessIsNoProblem() {
        monitor.start(node, device, true);
        world.always(() -> assertThat(monitor.problems()).isEmpty());
        DiskMonitor.Call stalled = monitor.begin("a sync", 0);
        world.runFor(Duration.ofSeconds(5));
        stalled.end();
        world.runFor(Duration.ofSeconds(15));

        DiskMonitor.Call paused = monitor.begin("a sync", 0);
        node.pause();
        world.runFor(Duration.ofMinutes(1));
        paused.end();
        node.resume();
        world.runFor(Duration.ofSeconds(15));
    }

    @Test
    void aSyncOfManyBytesMayTakeLonger() throws IOException {
        monitor.start(node, device, true);
        slowMethod = "sync";
        for (int second = 0; second < 15; second++) {
            writeAndSync(10 << 20);
            world.runFor(Duration.ofSeconds(1));
            assertThat(monitor.problems()).isEmpty();
        }
    }

    @Test
    void aRoleThatOpensItsOwnFilesIsProbed() {
        monitor.start(node, device, false);
        slowMethod = "read";
        world.runFor(Duration.ofSeconds(12));
        assertThat(monitor.problems()).containsExactly("its disk is slow: a read took 1200 ms");
    }
}
