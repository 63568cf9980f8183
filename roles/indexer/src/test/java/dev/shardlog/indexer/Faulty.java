package dev.shardlog.indexer;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Timings;
import dev.shardlog.runtime.Worker;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An indexer's loop and network, with the faults that its {@link Rig} asks for. */
record Faulty(Rig rig, SimNode node) implements Loop, Network {
    @Override
    public Worker worker(String name) {
        Worker worker = node.worker(name);
        return new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                String slow = rig.slowWorkers.get(node.name());
                return slow != null && name.startsWith(slow)
                        ? node.sleep(rig.slowTask).thenCompose(woken -> worker.run(task))
                        : worker.run(task);
            }
        };
    }

    @Override
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        return node.network().call(to, request, timeout, earlyParts).thenApply(answer -> {
            rig.tamper.accept(to.host(), answer);
            return answer;
        });
    }

    @Override
    public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
        node.network().<Q, R>serveInParts(type, (request, earlyParts) -> {
            if (rig.losesRequest.test(request)) {
                return new CompletableFuture<>();
            }
            CompletableFuture<R> answer = handler.answer(request, earlyParts);
            return rig.losesAnswerTo.test(request) ? new CompletableFuture<>() : answer;
        });
    }

    @Override
    public long nowNs() {
        return node.nowNs();
    }

    @Override
    public long wallMicros() {
        return node.wallMicros();
    }

    @Override
    public long awakeNs() {
        return node.awakeNs();
    }

    @Override
    public Timings timings() {
        return node.timings();
    }

    @Override
    public RandomGenerator random() {
        return node.random();
    }

    @Override
    public void execute(Runnable task) {
        node.execute(task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return node.schedule(delay, task);
    }

    @Override
    public void fail(Throwable cause) {
        node.fail(cause);
    }
}
