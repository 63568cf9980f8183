package dev.shardlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A Java producer outlives a shard's refusal of its id, unless that could log a write twice. */
class RefusedProducerTest {
    private final World world = new World(1);
    private final SimNode app = world.start("app");
    private final SimNode writer = world.start("writer");
    private final List<ProducerId> ids = new ArrayList<>();

    /** An expiry covers every sequence, as does one by a checkpoint of 0.2.0. */
    private void append(Function<ProducerId, Verdict> shard) {
        writer.network().serve(Append.class, append -> {
            ids.add(Entry.split(append.entries(), 0, append.entries().length)
                    .getFirst()
                    .producer());
            Verdict verdict = shard.apply(ids.getLast());
            long[] fields = new long[Append.Answers.FIELDS];
            Append.Answers.put(fields, 0, 0, verdict, verdict == Verdict.EXPIRED ? Long.MAX_VALUE : 0, 0);
            return completedFuture(new Append.Answers(fields));
        });
        Router router =
                new Router(app, app.network(), new Routes(1, List.of(writer.address()), new int[1], new int[1]));
        Producer producer = new Producer(app, router, ProducerOptions.DEFAULT.withPatience(Duration.ofSeconds(20)));
        world.await(producer.append(List.of(Write.upsert("things", "a", "{}"))));
    }

    @Test
    void anIdThatSeemsDatedAheadIsSentAgainUntilTheShardTakesIt() {
        append(id -> ids.size() < 10 ? Verdict.DATED_AHEAD : Verdict.LOGGED);
        assertThat(ids).hasSize(10).containsOnly(ids.getFirst());
    }

    @Test
    void anIdThatNoSequenceCanSaveIsReplaced() {
        long watermarkMicros = app.wallMicros() + 500_000;
        append(id -> id.issuedMicros() < watermarkMicros ? Verdict.EXPIRED : Verdict.LOGGED);
        assertThat(ids).doesNotHaveDuplicates().hasSizeLessThan(60);
    }

    @Test
    void aRefusedIdIsKeptWhileACopyIsInDoubt() {
        assertThatThrownBy(() -> append(id -> ids.size() == 1 ? Verdict.DELAYED : Verdict.EXPIRED))
                .hasMessageContaining("no longer knows this producer");
        assertThat(ids).containsOnly(ids.getFirst());
    }

    @Test
    void aShardThatRefusesEveryIdEndsTheProducersPatience() {
        assertThatThrownBy(() -> append(id -> Verdict.EXPIRED)).hasMessageContaining("gave up after 20 s");
    }
}
