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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An impatient producer has more for a writer than that can take within a timeout. Time here is virtual. */
class BacklogTest {
    private static final int SHARDS = 64;
    private static final int CALLS = 2000;
    private static final int WRITES_PER_CALL = 50;
    private static final String DOC = "{\"a\":\"" + "x".repeat(1000) + "\"}";

    private final World world = new World(1);
    private final SimNode writer = world.start("writer");
    private final SimNode app = world.start("app");
    private final Producer producer = new Producer(
            app,
            new Router(app, app.network(), new Routes(1, List.of(writer.address()), new int[SHARDS], new int[SHARDS])),
            ProducerOptions.DEFAULT
                    .withTimeout(Duration.ofSeconds(1))
                    .withBackoff(Duration.ZERO, Duration.ZERO, false)
                    .withBufferBytes(Long.MAX_VALUE));
    private final List<List<String>> logs = IntStream.range(0, SHARDS)
            .<List<String>>mapToObj(shard -> new ArrayList<>())
            .toList();
    private final Map<List<Long>, Long> positions = new HashMap<>();
    private long nsPerByte = 100;
    private long busyUntilNs = world.nowNs();

    @Test
    void aBacklogDrainsInLargeEntriesWithNoResendsAndEachWriteLearnsItsPosition() {
        world.wires().skipEncoding();
        writer.network().serve(Append.class, this::logInTurn);
        List<CompletableFuture<List<Ack>>> calls = IntStream.range(0, CALLS)
                .mapToObj(call -> producer.append(IntStream.range(0, WRITES_PER_CALL)
                        .mapToObj(write -> Write.upsert("items", call + "-" + write, DOC))
                        .toList()))
                .toList();
        List<List<Ack>> acks = world.await(Futures.all(calls));

        for (int call = 0; call < CALLS; call++) {
            for (int write = 0; write < WRITES_PER_CALL; write++) {
                Ack ack = acks.get(call).get(write);
                assertThat(logs.get(ack.shard()).get((int) ack.position())).isEqualTo(call + "-" + write);
            }
        }
        int writes = CALLS * WRITES_PER_CALL;
        assertThat(logs.stream().mapToInt(List::size).sum()).isEqualTo(writes);
        assertThat(producer.attempts()).isEqualTo(writes);
        assertThat(positions.size()).as("entries").isLessThan(writes / 20);
    }

    @Test
    void whatANarrowLinkIsStillCarryingIsNotSentAgain() {
        nsPerByte = 5000;
        writer.network().serve(Append.class, this::logInTurn);
        CompletableFuture<List<Ack>> acks = producer.append(IntStream.range(0, 8000)
                .mapToObj(write -> Write.upsert("items", "id-" + write, DOC))
                .toList());
        world.runFor(Duration.ofMinutes(1));

        assertThat(acks).isCompleted();
        assertThat(producer.attempts()).isEqualTo(8000);
    }

    @Test
    void theTimeThatIsAllowedForSendingDoesNotOutlastThePatience() {
        writer.network().serve(Append.class, append -> new CompletableFuture<>());
        Router router =
                new Router(app, app.network(), new Routes(1, List.of(writer.address()), new int[1], new int[1]));
        CompletableFuture<List<Ack>> acks = new Producer(
                        app, router, ProducerOptions.DEFAULT.withPatience(Duration.ofSeconds(5)))
                .append(IntStream.range(0, 2000)
                        .mapToObj(write -> Write.upsert("items", "id-" + write, DOC))
                        .toList());
        world.runFor(Duration.ofSeconds(4));
        assertThat(acks).isNotDone();
        world.runFor(Duration.ofSeconds(3));
        assertThat(acks).isCompletedExceptionally();
    }

    @Test
    void theWaitBehindAnotherProducerDoesNotOutlastThePatience() {
        world.wires().skipEncoding();
        writer.network().serve(Append.class, append -> new CompletableFuture<>());
        Router router =
                new Router(app, app.network(), new Routes(1, List.of(writer.address()), new int[1], new int[1]));
        List<Write> writes = IntStream.range(0, 1000)
                .mapToObj(write -> Write.upsert("items", "id-" + write, DOC))
                .toList();
        for (int other = 0; other < 40; other++) {
            var _ = new Producer(app, router, ProducerOptions.DEFAULT).append(writes);
        }
        world.runFor(Duration.ofMillis(100));
        CompletableFuture<List<Ack>> acks =
                new Producer(app, router, ProducerOptions.DEFAULT.withPatience(Duration.ofSeconds(2))).append(writes);
        world.runFor(Duration.ofSeconds(4));
        assertThat(acks).isCompletedExceptionally();
    }

    /** Takes the bytes at a steady rate, resends included. */
    private CompletableFuture<Append.Answers> logInTurn(Append append) {
        List<Entry> entries = Entry.split(append.entries(), 0, append.entries().length);
        long[] fields = new long[entries.size() * Append.Answers.FIELDS];
        for (int place = 0; place < entries.size(); place++) {
            Entry entry = entries.get(place);
            entry.verify(SHARDS);
            List<String> log = logs.get(entry.shard());
            long position = positions.computeIfAbsent(List.of((long) entry.shard(), entry.sequence()), fresh -> {
                entry.writes().forEach(write -> log.add(write.id()));
                return (long) log.size() - entry.count();
            });
            Append.Answers.put(fields, place, place, Append.Verdict.LOGGED, position, 0);
        }
        busyUntilNs = Math.max(busyUntilNs, world.nowNs()) + nsPerByte * append.entries().length;
        return writer.sleep(Duration.ofNanos(busyUntilNs - world.nowNs()))
                .thenApply(done -> new Append.Answers(fields));
    }
}
