package dev.shardlog.indexer.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Stores;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.apply.Get;
import dev.shardlog.indexer.apply.Preview;
import dev.shardlog.indexer.apply.Round;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages.Found;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

/** Each of four shards has a slice of writes to one document, whose version therefore is the shard's position. */
class GetsInRoundsTest {
    private static final int SHARDS = 4;
    private static final int WRITES = 400;

    /** @param writesBefore those of all shards that had been applied */
    private record Answer(Found found, long writesBefore) {}

    private final Rig rig = new Rig(1, SHARDS, 1, 1, 1).startAll();
    private final List<Answer> answers = new ArrayList<>();
    private final Applier applier;

    GetsInRoundsTest() throws IOException {
        rig.create("shop", "{\"n\":{\"type\":\"long\"}}");
        Partition partition = rig.state.layout().partitions().getFirst();
        applier = new Applier(
                partition,
                Stores.open(rig, new ByteBuffersDirectory(), StoreOptions.MOST_DOCUMENTS, partition.shards()),
                new Mappings());
    }

    @Test
    void aGetIsAnsweredOnceItsTailIsAppliedAndBeforeOtherShardsAre() throws IOException {
        long[] positions = round(get(3, 50));

        assertThat(answers).singleElement().satisfies(answer -> {
            assertThat(answer.found().document().version()).isBetween(50L, 54L);
            assertThat(answer.writesBefore()).isEqualTo(answer.found().applied());
        });
        assertThat(positions).startsWith(WRITES, WRITES, WRITES);
    }

    @Test
    void aGetBeyondTheWritesInHandEndsTheRoundEarlyAndIsNotAnswered() throws IOException {
        assertThat(Arrays.stream(round(get(3, WRITES + 1))).sum()).isBetween(1L, (long) WRITES);
        assertThat(answers).isEmpty();
    }

    @Test
    void shardsThatNoGetWaitsForStillTakeTurns() throws IOException {
        round(get(0, WRITES + 1), get(1, WRITES + 1));
        round(get(0, WRITES + 1), get(1, WRITES + 1));

        assertThat(round(get(0, WRITES + 1), get(1, WRITES + 1))).doesNotContain(0);
    }

    @Test
    void aReplicaShowsABacklogInStepsThoughNoGetWaits() throws IOException {
        long[] first = applier.apply(rig.state, new Round(works(), true), null).positions();
        long[] second = applier.apply(rig.state, new Round(works(), true), null).positions();

        assertThat(first).containsExactly(WRITES, 112, 0, 0);
        assertThat(second).containsExactly(WRITES, 112, WRITES, 112);
    }

    @Test
    void aFloodOfGetsDoesNotStopTheWrites() throws IOException {
        round(IntStream.range(0, 100).mapToObj(n -> get(0, 0)).toArray(Get[]::new));

        assertThat(answers).hasSize(100).extracting(Answer::writesBefore).doesNotHaveDuplicates();
    }

    @Test
    void aGetOfADocumentThatNoWriteInHandNamesNeedsNoneOfThemApplied() throws IOException {
        round(get(3, WRITES, "shop", "other").behind(previews(page(3))));

        assertThat(answers).singleElement().satisfies(answer -> {
            assertThat(answer.found().applied()).isEqualTo(WRITES);
            assertThat(answer.writesBefore()).isLessThan(10);
        });
    }

    @Test
    void aGetWaitsForItsOwnDocumentsWrites() throws IOException {
        round(get(3, 50).behind(previews(page(3))));

        assertThat(answers.getFirst().found().document().version()).isGreaterThanOrEqualTo(50);
    }

    @Test
    void aGetDoesNotPassADropAGapOrWritesThatMayCreateItsIndex() throws IOException {
        List<LogRecord> drop = List.of(new LogRecord(WRITES, 0, Write.of(Op.DROP, "shop", "0", new byte[0])));
        List<LogRecord> first = List.of(new LogRecord(WRITES, 0, Write.upsert("new", "a", "{}")));
        Preview inHand = previews(page(3)).getFirst();
        Preview gap = new Preview(new LogSource.Slice(WRITES + 1, List::of, 0, 0, true));

        round(
                get(3, WRITES + 1, "shop", "other")
                        .behind(List.of(inHand, previews(drop).getFirst())),
                get(3, WRITES + 1, "shop", "other").behind(List.of(inHand, gap)),
                get(3, WRITES + 1, "shop", "other").behind(List.of(inHand)),
                get(3, WRITES + 1, "new", "other")
                        .behind(List.of(inHand, previews(first).getFirst())));

        assertThat(answers).isEmpty();
    }

    private static List<Preview> previews(List<LogRecord> records) {
        return List.of(new Preview(new LogSource.Slice(records.getLast().position() + 1, () -> records)));
    }

    private Get get(int slot, long tail) {
        return get(slot, tail, "shop", "id-" + slot);
    }

    private Get get(int slot, long tail, String index, String id) {
        return new Get(
                slot,
                tail,
                id,
                () -> applier.get(rig.state, slot, index, id),
                found -> answers.add(new Answer(
                        found,
                        IntStream.range(0, SHARDS).mapToLong(applier::position).sum())));
    }

    private static List<Applier.Work> works() {
        return IntStream.range(0, SHARDS)
                .mapToObj(slot -> new Applier.Work(slot, new LogSource.Slice(WRITES, () -> page(slot)), Long.MAX_VALUE))
                .toList();
    }

    private long[] round(Get... gets) throws IOException {
        Round round = new Round(works());
        Arrays.stream(gets).forEach(round::offer);
        return applier.apply(rig.state, round, null).positions();
    }

    private static List<LogRecord> page(int slot) {
        return IntStream.range(0, WRITES)
                .mapToObj(n -> new LogRecord(n, 0, Write.upsert("shop", "id-" + slot, "{\"n\":" + n + "}")))
                .toList();
    }
}
