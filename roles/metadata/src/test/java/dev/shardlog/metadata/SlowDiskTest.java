package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A flush blocks the member's loop, which the simulator cannot show. */
final class SlowDiskTest {
    private static final Duration FSYNC = Duration.ofMillis(450);

    @Test
    void membersWhoseFsyncOutlastsAnElectionStillElectAndCommit(@TempDir Path folder) throws IOException {
        try (RealMembers cluster = new RealMembers(folder, disk -> slow(Disk.class, disk))) {
            assertThat(cluster.await(() -> cluster.client.commit(new MemberCommand.Fence(7)))
                            .fences())
                    .containsExactly(7L);
        }
    }

    private static <T> T slow(Class<T> type, T real) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    if (method.getName().equals("sync")) {
                        Thread.sleep(FSYNC);
                    }
                    Object result = method.invoke(real, arguments);
                    return result instanceof Disk.File file ? slow(Disk.File.class, file) : result;
                }));
    }
}
