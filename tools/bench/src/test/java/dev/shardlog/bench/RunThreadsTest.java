package dev.shardlog.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RunThreadsTest {
    @Test
    void aJobThatGivesUpOnTheClusterEndsAlone() throws InterruptedException {
        List<String> heard = new CopyOnWriteArrayList<>();
        try (RunThreads workers = new RunThreads()) {
            workers.surviveOutages(failure -> heard.add(failure.getMessage()));
            workers.start(() -> {
                        throw Failure.retryable("no leader");
                    })
                    .join();
        }
        assertThat(heard).containsExactly("no leader");
    }
}
