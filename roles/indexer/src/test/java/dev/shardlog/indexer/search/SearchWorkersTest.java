package dev.shardlog.indexer.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SearchWorkersTest {
    private final World world = new World(1);
    private final SimNode node = world.start("indexer");
    private final AtomicInteger ran = new AtomicInteger();
    private final SearchWorkers workers = new SearchWorkers(node, 4);

    /** Those that got a worker at once run. The others are too late when one is free. */
    private int searchesThatOutliveAStall() {
        List<CompletableFuture<Integer>> searches = Stream.generate(
                        () -> workers.of("shop").run(ran::incrementAndGet))
                .limit(10)
                .toList();
        node.pause();
        world.after(Duration.ofSeconds(3), node::resume);
        assertThatThrownBy(() -> world.await(searches.getLast()))
                .isInstanceOfSatisfying(
                        Failure.class, shed -> assertThat(shed.kind()).isEqualTo(Failure.Kind.OVERLOADED));
        world.runFor(Duration.ofSeconds(1));
        assertThat(searches).allMatch(CompletableFuture::isDone);
        return ran.get();
    }

    @Test
    void searchesThatWaitedTooLongAreRefusedUnrun() {
        assertThat(searchesThatOutliveAStall()).isEqualTo(4);
        assertThat(world.await(workers.of("shop").run(ran::incrementAndGet))).isEqualTo(5);
    }

    @Test
    void helpNeverTakesTheLastWorker() {
        for (int offer = 0; offer < 10; offer++) {
            workers.offer(ran::incrementAndGet);
        }
        world.runFor(Duration.ofSeconds(1));
        assertThat(ran).hasValue(3);
    }
}
