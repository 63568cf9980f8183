package dev.shardlog.indexer.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.reads.WantedSources;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomesTest {
    private final Rig rig = new Rig(1, 2, 2).startAll();

    private static Write write(Op op, String doc, Conditions.Check check, long number, int flags) {
        return new Write(
                op,
                "shop",
                "a",
                doc.replace('\'', '"').getBytes(UTF_8),
                new Conditions(check, number, 1, flags).encode());
    }

    private static Write write(Op op, String doc, int flags) {
        return write(op, doc, Conditions.Check.NONE, 0, flags);
    }

    private List<String> outcomes(List<Ack> acks) {
        return rig.world.await(rig.client.documents().outcomes(acks)).stream()
                .map(outcome -> outcome.kind() + " " + outcome.version())
                .toList();
    }

    private List<String> outcomes(Write... writes) {
        return outcomes(rig.appendAll(List.of(writes)));
    }

    @Test
    void eachWriteIsJudgedAfterThoseBeforeIt() {
        assertThat(outcomes(
                        write(Op.SET, "{}", 0),
                        write(Op.SET, "{'n':1}", 0),
                        write(Op.SET, "{'n':1,'s':'é','f':1.50,'o':{'x':[1,2],'y':2}}", Conditions.OR_CREATE),
                        write(Op.SET, "{'s':'\\u00e9','f':1.5,'o':{'x':[1, 2]}}", Conditions.SKIP_NOOP),
                        write(Op.SET, "{'n':1.0}", Conditions.SKIP_NOOP),
                        write(Op.UPSERT, "{}", Conditions.Check.ABSENT, 0, 0),
                        write(Op.UPSERT, "{}", Conditions.Check.SEQ_NO, 2, 0),
                        write(Op.UPSERT, "{'n':'x'}", Conditions.Check.SEQ_NO, 4, 0),
                        write(Op.DELETE, "", Conditions.Check.SEQ_NO, 4, 0),
                        write(Op.UPSERT, "{}", 0)))
                .containsExactly(
                        "NOT_FOUND 0",
                        "NOT_FOUND 0",
                        "CREATED 1",
                        "NOOP 1",
                        "UPDATED 2",
                        "CONFLICT 0",
                        "CONFLICT 0",
                        "REJECTED 0",
                        "DELETED 3",
                        "CREATED 4");
    }

    @Test
    void aReplicaThatHasNotHeardOfAnIndexCountsADeleteAsTheOtherDoes() {
        rig.cutFromMetadata.add("indexer-2");
        rig.create("shop", "{}");
        List<Ack> acks = rig.appendAll(List.of(write(Op.DELETE, "", 0), write(Op.UPSERT, "{}", 0)));
        rig.world.runFor(Duration.ofSeconds(1));
        assertThat(outcomes(acks)).containsExactly("NOT_FOUND 1", "CREATED 2");

        rig.cutFromMetadata.clear();
        assertThat(rig.await(rig.client.digest(acks.getFirst().shard()))
                        .get("agree")
                        .booleanValue())
                .isTrue();
    }

    @Test
    void aDeletionHoldsOffOlderVersionsForAMinuteOfTheLogAcrossARebuild() {
        assertThat(outcomes(write(Op.DELETE, "", Conditions.Check.EXTERNAL, 9, 0)))
                .containsExactly("NOT_FOUND 9");
        rebuildBoth();
        Write older = write(Op.UPSERT, "{}", Conditions.Check.EXTERNAL, 8, 0);
        rig.nowMicros = TimeUnit.SECONDS.toMicros(59);
        assertThat(outcomes(older)).containsExactly("CONFLICT 0");
        rig.nowMicros = TimeUnit.SECONDS.toMicros(61);
        assertThat(outcomes(older)).containsExactly("CREATED 8");
    }

    @Test
    void aLeapOfTheDateForgetsNoDeletionAndNoKeyedOutcome() {
        List<Ack> acks = rig.appendAll(List.of(write(Op.DELETE, "", Conditions.Check.EXTERNAL, 9, Conditions.KEYED)));
        rig.nowMicros = TimeUnit.DAYS.toMicros(3);
        rig.skippedMicros = rig.nowMicros;
        assertThat(outcomes(write(Op.UPSERT, "{}", Conditions.Check.EXTERNAL, 8, 0)))
                .containsExactly("CONFLICT 0");
        rebuildBoth();
        assertThat(outcomes(acks)).containsExactly("NOT_FOUND 9");
    }

    @Test
    void aReplicaThatLagsIsWaitedForWhenTheOtherHasForgotten() {
        rig.create("shop", "{}");
        rig.cutFromLog.add("indexer-2");
        List<Ack> acks = rig.appendAll(List.of(write(Op.UPSERT, "{}", 0)));
        rig.world.runFor(Duration.ofSeconds(100));
        rig.restart("indexer-1", rig.disks.get("indexer-1"));

        CompletableFuture<List<Outcome>> asked = rig.client.documents().outcomes(acks);
        rig.world.runFor(Duration.ofSeconds(3));
        assertThat(asked)
                .as("a replica that replayed the write would have answered")
                .isNotDone();
        rig.cutFromLog.clear();
        assertThat(rig.world.await(asked).getFirst().kind()).isEqualTo(Outcome.Kind.CREATED);
    }

    @Test
    void onlyAKeyedOutcomeOutlivesEveryReplicaAndThenOnlyForAWhile() {
        List<Ack> acks = rig.appendAll(List.of(write(Op.UPSERT, "{}", 0), write(Op.UPSERT, "{}", Conditions.KEYED)));
        rebuildBoth();
        assertThat(outcomes(acks)).containsExactly("FORGOTTEN 0", "UPDATED 2");

        rig.nowMicros = 3 * TimeUnit.MICROSECONDS.convert(Limits.KEY_LIFETIME);
        rig.appendAll(List.of(write(Op.UPSERT, "{}", 0)));
        rebuildBoth();
        assertThat(outcomes(acks)).containsExactly("FORGOTTEN 0", "FORGOTTEN 0");
    }

    @Test
    void aKeyedOutcomeIsTheSameOnReplicasThatReplayItAfterItsIndexWasDeleted() {
        List<Ack> acks = rig.appendAll(List.of(write(Op.UPSERT, "{'n':1}", Conditions.KEYED)));
        assertThat(outcomes(acks)).containsExactly("CREATED 1");
        rig.nodes.values().forEach(SimNode::kill);
        assertThat(rig.state.needed(acks.getFirst().shard()))
                .as("what a snapshot covers")
                .isZero();
        rig.await(rig.indexes.delete("shop", false));

        rig.restart("indexer-1", new MemoryFolders());
        rig.restart("indexer-2", new MemoryFolders());
        assertThat(outcomes(acks)).containsExactly("CREATED 1");
    }

    /** Small updates of a document of 500 KB, which ask for it back. */
    private List<Ack> updatesOfALargeDocument(int count, int flags) {
        rig.create("shop", "{\"manual\":{\"type\":\"text\",\"index\":false}}");
        outcomes(write(Op.UPSERT, "{'manual':'" + "boil ".repeat(100_000) + "','n':0}", 0));
        return rig.appendAll(IntStream.rangeClosed(1, count)
                .mapToObj(n -> write(Op.SET, "{'n':" + n + "}", Conditions.WITH_SOURCE | flags))
                .toList());
    }

    private List<Outcome> withSources(List<Ack> acks) {
        return rig.world.await(rig.client
                .documents()
                .outcomes(
                        acks,
                        Duration.ofMinutes(1),
                        new WantedSources("", Collections.nCopies(acks.size(), SourceFilter.ALL))));
    }

    private static long detailBytes(List<Outcome> outcomes) {
        return outcomes.stream().mapToLong(outcome -> outcome.detail().length).sum();
    }

    @Test
    void largeSourcesPushOutNoOutcome() {
        List<Ack> earlier =
                rig.appendAll(List.of(Write.upsert("orders", "a", "{}"), Write.upsert("orders", "b", "{}")));
        List<Ack> acks = updatesOfALargeDocument(100, 0);

        List<Outcome> found = withSources(acks);

        assertThat(found).allMatch(outcome -> outcome.kind() == Outcome.Kind.UPDATED);
        assertThat(new String(found.getLast().detail(), UTF_8)).endsWith("\"n\":100}");
        assertThat(detailBytes(found)).isLessThan(8 << 20);
        assertThat(outcomes(earlier)).containsOnly("ACCEPTED 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAnswerIsBoundedHoweverOftenItIsAskedForOneSource(boolean fromNotes) {
        Ack ack = updatesOfALargeDocument(1, Conditions.KEYED).getFirst();
        if (fromNotes) {
            rebuildBoth();
        }
        List<Ack> acks = Collections.nCopies(100, ack);

        assertThat(detailBytes(rig.world.await(rig.client.documents().outcomes(acks))))
                .isZero();
        assertThat(detailBytes(withSources(acks))).isBetween(500_000L, 33L << 20);
        assertThat(outcomes(acks)).containsOnly("UPDATED 2");
    }

    @Test
    void aKeyedWriteKeepsItsSourceAfterMemoryHasLetItGo() {
        List<Ack> acks = updatesOfALargeDocument(30, Conditions.KEYED);
        outcomes(acks);
        assertThat(new String(withSources(acks.subList(0, 1)).getFirst().detail(), UTF_8))
                .endsWith("\"n\":1}");
    }

    private void rebuildBoth() {
        rig.awaitCleanup();
        rig.restart("indexer-1", new MemoryFolders());
        rig.restart("indexer-2", new MemoryFolders());
        rig.awaitReady();
    }
}
