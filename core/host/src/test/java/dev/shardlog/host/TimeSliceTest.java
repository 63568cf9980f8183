package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Worker;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
    @Test
    void onlyTheThreadsThatAskTakeShortTurns() {
        long ordinaryNs = TimeSlice.ofThisThreadNs();
        long shortNs = ordinaryNs == 0 ? 0 : TimeSlice.SHORT_NS;
        try (EventLoop loop = new EventLoop("test", cause -> {})) {
            assertThat(loop.call(TimeSlice::ofThisThreadNs)).isEqualTo(ordinaryNs);
            loop.takeShortTurns();

            assertThat(loop.call(TimeSlice::ofThisThreadNs)).isEqualTo(shortNs);
            List<Worker> workers = List.of(loop.promptWorker("prompt"), loop.worker("ordinary"));
            assertThat(workers)
                    .map(worker -> loop.call(() -> worker.run(TimeSlice::ofThisThreadNs))
                            .join())
                    .containsExactly(shortNs, ordinaryNs);
        }
    }
}
