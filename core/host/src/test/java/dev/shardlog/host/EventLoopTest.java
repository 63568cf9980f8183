package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventLoopTest {
    private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    private final EventLoop loop = new EventLoop("test", fatal::complete);

    @AfterEach
    void close() {
        loop.close();
    }

    @Test
    void aWorkersFailureComesBackOnTheLoop() {
        CompletableFuture<Thread> where = loop.call(() -> loop.worker("disk")
                .run(() -> {
                    throw Failure.retryable("later");
                })
                .handle((value, error) -> Thread.currentThread()));
        assertThat(where.join()).isEqualTo(loop.call(Thread::currentThread));
        assertThat(fatal).isNotDone();
    }

    @Test
    void nothingRunsAfterAFailedSync() {
        IOException failedSync = new IOException("fsync");
        CompletableFuture<?> sync = loop.worker("disk").run(() -> {
            throw failedSync;
        });
        assertThat(fatal.join()).isSameAs(failedSync);
        AtomicBoolean ran = new AtomicBoolean();
        loop.execute(() -> ran.set(true));
        assertThat(loop.call(ran::get)).isFalse();
        assertThat(sync).isNotDone();
    }
}
