package dev.shardlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Futures;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backlog of twice the window waits on shard 0 of a writer that answers for it only when told to. */
class SendWindowTest {
    private static final int DOC_BYTES = 100_000;
    private static final int BACKLOG = 2 * SendWindow.BYTES / DOC_BYTES;

    private final World world = new World(1);
    private final SimNode writer = world.start("writer");
    private final SimNode app = world.start("app");
    private final Router router =
            new Router(app, app.network(), new Routes(1, List.of(writer.address()), new int[2], new int[2]));
    private final Producer producer = new Producer(app, router, ProducerOptions.DEFAULT);
    private final CompletableFuture<Object> stall = new CompletableFuture<>();
    private final List<CompletableFuture<List<Ack>>> backlog = new ArrayList<>();
    private long receivedBytes;

    @BeforeEach
    void stallShardZero() {
        writer.network().serve(Append.class, this::answer);
        for (int write = 0; write < BACKLOG; write++) {
            backlog.add(append(0));
        }
        world.runFor(Duration.ofMillis(500));
    }

    @Test
    void aBacklogWaitsItsTurnAndIsSentOnce() {
        assertThat(receivedBytes).isBetween((long) SendWindow.BYTES, SendWindow.BYTES + 2L * DOC_BYTES);
        writer.execute(() -> stall.complete(this));
        world.await(Futures.all(backlog));
        assertThat(producer.attempts()).isEqualTo(BACKLOG);
    }

    @Test
    void aFullWindowDoesNotStopAnotherShard() {
        CompletableFuture<List<Ack>> first = append(1);
        CompletableFuture<List<Ack>> second = append(1);
        world.runFor(Duration.ofMillis(100));
        assertThat(List.of(first, second)).allSatisfy(acks -> assertThat(acks).isCompleted());
        assertThat(backlog.getFirst()).isNotDone();
    }

    @Test
    void aLoneWriteDoesNotLingerBehindTheLastOne() {
        writer.execute(() -> stall.complete(this));
        world.await(Futures.all(backlog));
        world.await(append(1));
        long before = producer.attempts();
        CompletableFuture<List<Ack>> next = append(1);
        world.runFor(Duration.ofNanos(10_000));
        assertThat(producer.attempts()).isEqualTo(before + 1);
        assertThat(world.await(next)).hasSize(1);
    }

    private CompletableFuture<List<Ack>> append(int shard) {
        String id = IntStream.iterate(0, n -> n + 1)
                .mapToObj(Integer::toString)
                .filter(candidate -> Write.shardOf("items", candidate, 2) == shard)
                .findFirst()
                .orElseThrow();
        return producer.append(List.of(Write.upsert("items", id, "{\"a\":\"" + "x".repeat(DOC_BYTES) + "\"}")));
    }

    private CompletableFuture<Append.Answers> answer(Append append) {
        receivedBytes += append.entries().length;
        List<Entry> entries = Entry.split(append.entries(), 0, append.entries().length);
        long[] fields = new long[entries.size() * Append.Answers.FIELDS];
        for (int entry = 0; entry < entries.size(); entry++) {
            Append.Answers.put(
                    fields,
                    entry,
                    entry,
                    Append.Verdict.LOGGED,
                    entries.get(entry).sequence(),
                    0);
        }
        Append.Answers answers = new Append.Answers(fields);
        return entries.getFirst().shard() == 0
                ? stall.thenApply(over -> answers)
                : CompletableFuture.completedFuture(answers);
    }
}
