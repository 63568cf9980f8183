package dev.shardlog.indexer.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.query.messages.Load;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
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
    void aCancelledSearchIsNotRunAndOthersAre() {
        Stream.generate(() -> workers.of("shop").run(ran::incrementAndGet))
                .limit(4)
                .forEach(node::detach);
        CompletableFuture<Integer> cancelled = workers.of("shop", 7).run(ran::incrementAndGet);
        CompletableFuture<Integer> kept = workers.of("shop", 9).run(ran::incrementAndGet);
        workers.cancel("another", 9);
        workers.cancel("shop", 7);

        assertThatThrownBy(() -> world.await(cancelled))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure).matches(Load::isCancelled));
        world.await(kept);
        world.runFor(Duration.ofSeconds(1));
        assertThat(ran).hasValue(5);
    }

    @Test
    void aUsualLoadIsServedAgainThoughFeedsLeaveTheBackgroundNoCpu() {
        AtomicInteger searchMillis = new AtomicInteger(5);
        Worker ordinary = new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                return node.sleep(Duration.ofMillis(searchMillis.get()))
                        .thenCompose(slept -> node.worker("search").run(task));
            }
        };
        Loop loop = (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "lesserWorker" -> ordinary;
                    case "backgroundWorker" -> stuckWorker(() -> {});
                    default -> method.invoke(node, arguments);
                });
        Worker shop = new SearchWorkers(loop, 4).of("shop");
        node.every(Duration.ofMillis(10), () -> node.after(shop.run(ran::incrementAndGet), () -> {}));
        world.runFor(Duration.ofSeconds(5));
        searchMillis.set(500);
        world.runFor(Duration.ofSeconds(3));
        searchMillis.set(5);
        world.runFor(Duration.ofSeconds(5));

        ran.set(0);
        world.runFor(Duration.ofSeconds(5));
        assertThat(ran).hasValueGreaterThan(450);
    }

    private static Worker stuckWorker(Runnable onTask) {
        return new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                onTask.run();
                return new CompletableFuture<>();
            }
        };
    }

    @Test
    void workersEmptyTheQueueWhileTheLoopIsHeldUp() {
        Deque<Runnable> started = new ArrayDeque<>();
        Worker threaded = new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                throw new AssertionError("it would wait for the loop");
            }

            @Override
            public <T> void start(Callable<T> task, CompletableFuture<T> result, Runnable freed) {
                started.add(() -> Worker.perform(node, task, result));
                started.add(freed);
            }
        };
        Loop loop = (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (proxy, method, arguments) ->
                        method.getReturnType() == Worker.class ? threaded : method.invoke(node, arguments));
        Worker shop = new SearchWorkers(loop, 2).of("shop");
        List<CompletableFuture<Integer>> searches =
                Stream.generate(() -> shop.run(ran::incrementAndGet)).limit(20).toList();

        while (!started.isEmpty()) {
            started.remove().run();
        }
        assertThat(ran).hasValue(20);
        assertThat(searches).noneMatch(CompletableFuture::isDone);
        assertThat(world.await(searches.getLast())).isEqualTo(20);
    }

    @Test
    void aSecondOfCheapSearchesFitsInTheQueue() {
        List<CompletableFuture<Integer>> searches = Stream.generate(
                        () -> workers.of("shop").run(ran::incrementAndGet))
                .limit(4 * 1000)
                .toList();
        assertThat(searches).noneMatch(CompletableFuture::isCompletedExceptionally);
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
