package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A flush blocks the member's loop, which the simulator cannot show. */
final class SlowDiskTest {
    private static final Duration FSYNC = Duration.ofMillis(450);

    @Test
    void membersWhoseFsyncOutlastsAnElectionStillElectAndCommit(@TempDir Path folder) throws IOException {
        try (RealMembers cluster = new RealMembers(folder, (member, disk) -> slow(Disk.class, disk, () -> FSYNC))) {
            assertThat(cluster.await(() -> cluster.client.commit(new MemberCommand.Fence(7)))
                            .fences())
                    .containsExactly(7L);
        }
    }

    /** Its flushes are too short for its followers to miss it. */
    @Test
    void aLeaderWhoseDiskLimpsHandsOver(@TempDir Path folder) throws IOException {
        AtomicInteger limping = new AtomicInteger(-1);
        try (RealMembers cluster = new RealMembers(
                folder,
                (member, disk) -> slow(Disk.class, disk, () -> Duration.ofMillis(member == limping.get() ? 200 : 0)))) {
            while (limping.get() < 0) {
                cluster.await(cluster.client::sync);
                limping.set(cluster.leader());
            }
            int leader = limping.get();
            long written = 0;
            for (; (leader < 0 || leader == limping.get()) && written < 200; leader = cluster.leader()) {
                Command fence = new MemberCommand.Fence(++written);
                cluster.await(() -> cluster.client.commit(fence));
            }

            assertThat(leader).isNotIn(-1, limping.get());
            assertThat(cluster.await(cluster.client::sync).fences()).hasSize((int) written);
        }
    }

    private static <T> T slow(Class<T> type, T real, Supplier<Duration> fsync) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    if (method.getName().equals("sync")) {
                        Thread.sleep(fsync.get());
                    }
                    Object result = method.invoke(real, arguments);
                    return result instanceof Disk.File file ? slow(Disk.File.class, file, fsync) : result;
                }));
    }
}
