package dev.shardlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Many producers that never back off share a client, and their shard is in trouble. Time here is virtual. */
class ResendStormTest {
    private static final int TILLS = 400;
    private static final ProducerOptions IMPATIENT = ProducerOptions.DEFAULT
            .withTimeout(Duration.ofMillis(250))
            .withBackoff(Duration.ZERO, Duration.ZERO, false);

    private final World world = new World(1);
    private final SimNode writer = world.start("writer");
    private final SimNode app = world.start("app");
    private final Router router =
            new Router(app, app.network(), new Routes(1, List.of(writer.address()), new int[1], new int[1]));
    private boolean inTrouble = true;

    @ParameterizedTest
    @EnumSource(names = {"MOVED", "DELAYED", "HELD", "OVERLOADED", "TOO_MANY_KEYS"})
    void refusalsAreNotMetWithAStorm(Verdict refusal) {
        writer.network().serve(Append.class, append -> answer(append, inTrouble ? refusal : Verdict.LOGGED));
        sellThroughTheTrouble();
    }

    @Test
    void norIsSilence() {
        writer.network()
                .serve(Append.class, append -> inTrouble ? new CompletableFuture<>() : answer(append, Verdict.LOGGED));
        sellThroughTheTrouble();
    }

    @Test
    void aSmallChangePassesAFeedThatHasFilledTheWindow() {
        world.wires().skipEncoding();
        writer.network()
                .serve(
                        Append.class,
                        append -> append.entries().length > 1000
                                ? new CompletableFuture<>()
                                : answer(append, Verdict.LOGGED));
        Producer feed = new Producer(app, router, ProducerOptions.DEFAULT);
        List<Write> megabyte = IntStream.range(0, 100)
                .mapToObj(id -> Write.upsert("items", "id-" + id, "{\"a\":\"" + "x".repeat(10_000) + "\"}"))
                .toList();
        for (int call = 0; call < 40; call++) {
            var _ = feed.append(megabyte);
        }
        world.runFor(Duration.ofMillis(500));

        CompletableFuture<List<Ack>> sale = sell(new Producer(app, router, ProducerOptions.DEFAULT));
        world.runFor(Duration.ofMillis(50));
        assertThat(sale).isCompleted();
    }

    private void sellThroughTheTrouble() {
        List<Producer> tills = Stream.generate(() -> new Producer(app, router, IMPATIENT))
                .limit(TILLS)
                .toList();
        List<CompletableFuture<List<Ack>>> sales =
                tills.stream().map(ResendStormTest::sell).toList();
        world.runFor(Duration.ofSeconds(10));
        assertThat(tills.stream().mapToLong(Producer::attempts).sum() / TILLS)
                .as("attempts for each write")
                .isLessThan(5);

        inTrouble = false;
        world.runFor(Duration.ofMillis(400));
        assertThat(sales).allSatisfy(sale -> assertThat(sale).isCompleted());
    }

    private static CompletableFuture<List<Ack>> sell(Producer till) {
        return till.append(List.of(Write.upsert("items", "1", "{}")));
    }

    private static CompletableFuture<Append.Answers> answer(Append append, Verdict verdict) {
        int entries = Entry.split(append.entries(), 0, append.entries().length).size();
        long[] fields = new long[entries * Append.Answers.FIELDS];
        for (int place = 0; place < entries; place++) {
            Append.Answers.put(fields, place, place, verdict, 0, 0);
        }
        return CompletableFuture.completedFuture(new Append.Answers(fields));
    }
}
