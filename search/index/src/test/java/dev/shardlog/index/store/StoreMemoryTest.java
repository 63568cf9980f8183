package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.columns.View;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What changes and batches take on the heap stays within its budget, and no write waits for good. */
class StoreMemoryTest {
    private static final long BUDGET = 200_000;
    private static final int DOCUMENTS = 500;

    private final History history = new History();
    private final Random random = new Random(1);

    private static String members(int count, IntFunction<String> member) {
        return IntStream.range(0, count).mapToObj(member).collect(Collectors.joining(",", "{", "}"));
    }

    private Copy copy(String properties) throws Exception {
        byte[] mapping = ("{\"mappings\":{\"properties\":" + properties + "}}").getBytes(UTF_8);
        history.state = history.state.apply(
                history.mappings.extend(history.state, "shop", Declaration.ofNewIndex(Json.read(mapping))));
        return new Copy(history, History.SHARDS, random, BUDGET, List.of());
    }

    private void fill(Copy copy, int documents, IntFunction<String> source) throws IOException {
        for (int n = 0; n < documents; n++) {
            history.append(Write.upsert("shop", "id-" + n, source.apply(n)));
        }
        copy.apply(Integer.MAX_VALUE);
    }

    /** No job runs meanwhile, so nothing frees any memory. */
    private void assertChangesFit(Copy copy, int count, IntFunction<Write> change) throws IOException {
        for (int n = 0; n < count && !copy.store.isFull(); n++) {
            history.append(change.apply(n));
            copy.apply(Integer.MAX_VALUE);
            assertThat(copy.store.changedBytes()).isLessThan(BUDGET * 5 / 4);
        }
        copy.settle();
        assertThat(copy.store.isFull()).isFalse();
        assertThat(copy.store.searchable()).isEqualTo(copy.applied);
        ViewCheck.of(history, copy).run();
    }

    @Test
    void changesOfManyColumnsStayWithinTheBudget() throws Exception {
        Copy copy = copy(members(100, n -> "\"f" + n + "\":{\"type\":\"double\"}"));
        fill(copy, DOCUMENTS, doc -> members(10, n -> "\"f" + (doc + 10 * n) % 100 + "\":" + random.nextDouble()));
        copy.settle();
        assertChangesFit(copy, 100, n -> Write.set("shop", "id-0", "{\"f" + n + "\":9.99}"));
    }

    @Test
    void oneWriteThatChangesManyColumnsStaysWithinTheBudget() throws Exception {
        Copy copy = copy(members(100, n -> "\"f" + n + "\":{\"type\":\"double\"}"));
        IntFunction<String> prices = doc -> members(100, n -> "\"f" + n + "\":" + random.nextDouble());
        fill(copy, DOCUMENTS, prices);
        copy.settle();

        assertChangesFit(copy, 3, n -> Write.set("shop", "id-" + n, prices.apply(n)));
    }

    /** The column does not fit; or only until one value makes it wider; or only without the old lists that views keep. */
    @ParameterizedTest
    @CsvSource({"2000,1,1", "200,9000000000000000000,1", "200,1,400"})
    void aShortChangeOfLongListsStaysWithinTheBudget(int length, long value, int inOneRound) throws Exception {
        Copy copy = copy("{\"stock\":{\"type\":\"long\"}}");
        copy.changedBytes = 100 * BUDGET;
        copy.reopen();
        fill(copy, DOCUMENTS, doc -> "{\"stock\":[" + "3,".repeat(length) + "4]}");
        copy.settle();
        copy.store.jobs().limit(BUDGET, BUDGET);

        for (int n = 0; n < inOneRound; n++) {
            history.append(Write.set("shop", "id-" + n, "{\"stock\":" + value + "}"));
        }
        try (View _ = copy.store.acquire()) {
            copy.apply(Integer.MAX_VALUE);
            assertThat(copy.store.changedBytes()).isLessThan(BUDGET * 5 / 4);
        }
        copy.settle();
        ViewCheck.of(history, copy).run();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aCheckpointOfALargerHeap(int fields) throws Exception {
        Copy large = changedOnALargerHeap(fields);
        large.checkpoint();
        large.changedBytes = BUDGET;

        large.reopen();

        assertThat(large.store.changedBytes()).isLessThan(BUDGET * 3 / 2);
        ViewCheck.of(history, large).run();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aBudgetThatIsLowered(int fields) throws Exception {
        Copy large = changedOnALargerHeap(fields);

        large.store.jobs().limit(BUDGET, BUDGET);

        assertThat(large.store.isFull()).isFalse();
        large.settle();
        assertThat(large.store.changedBytes()).isLessThan(BUDGET * 5 / 4);
        ViewCheck.of(history, large).run();
    }

    /** With one field, the rows take the memory, and with many, the columns. */
    private Copy changedOnALargerHeap(int fields) throws Exception {
        Copy large = copy(members(fields, n -> "\"f" + n + "\":{\"type\":\"double\"}"));
        large.changedBytes = 4 * BUDGET;
        large.reopen();
        IntFunction<String> prices = doc -> members(fields, n -> "\"f" + n + "\":" + random.nextDouble());
        fill(large, fields == 1 ? 10 * DOCUMENTS : DOCUMENTS, prices);
        large.settle();
        fill(large, fields == 1 ? 10 * DOCUMENTS : 2, prices);
        assertThat(large.store.changedBytes()).isGreaterThan(2 * BUDGET);
        return large;
    }

    @Test
    void aPartitionThatStartsFromTheMiddleOfAMergeKeepsEveryChange() throws Exception {
        Copy parent = copy(
                "{\"stock\":{\"type\":\"long\"},\"note\":{\"type\":\"keyword\",\"index\":false,\"doc_values\":false}}");
        for (int n = 0; n < 200; n++) {
            history.append(Write.upsert("shop", "id-" + n, "{\"stock\":0,\"note\":\"" + "x".repeat(500) + "\"}"));
            if (n % 25 == 24) {
                parent.apply(Integer.MAX_VALUE);
                parent.store.install(parent.store.jobs().freeze(0).build().get());
                parent.store.installSome();
            }
        }
        parent.apply(0);
        parent.store.install(parent.store.jobs().nextMerge().build().get());
        for (int n = 0; n < 200; n++) {
            history.append(Write.add("shop", "id-" + n, "{\"stock\":1}"));
        }
        parent.apply(Integer.MAX_VALUE);

        Copy child = new Copy(history, History.SHARDS, random, BUDGET, List.of(parent));

        ViewCheck.of(history, child).run();
    }

    @Test
    void newKeywords() throws Exception {
        Copy copy = copy("{\"image\":{\"type\":\"keyword\"}}");
        fill(copy, DOCUMENTS, doc -> "{\"image\":\"none\"}");
        copy.settle();
        assertChangesFit(copy, 1000, n -> Write.set("shop", "id-0", "{\"image\":\"" + "x".repeat(300) + n + "\"}"));
    }

    @Test
    void theOldValuesOfAViewThatIsHeld() throws Exception {
        Copy copy = copy("{\"stock\":{\"type\":\"long\"}}");
        fill(copy, DOCUMENTS, doc -> "{\"stock\":0}");
        copy.settle();
        try (View _ = copy.store.acquire()) {
            assertChangesFit(copy, 2000, n -> Write.add("shop", "id-0", "{\"stock\":1}"));
        }
        history.append(Write.add("shop", "id-1", "{\"stock\":1}"));
        copy.apply(1);
        copy.settle();
        assertThat(copy.store.changedBytes()).isLessThan(BUDGET / 4);
    }

    /** No job runs in the halves, so the longer rows overdraw their budgets. */
    @ParameterizedTest
    @CsvSource({"300, 100", "500, 125"})
    void theRowsOfAJoinedPartition(int characters, int percentOfBudget) throws Exception {
        Copy whole = copy(
                "{\"stock\":{\"type\":\"long\"},\"note\":{\"type\":\"keyword\",\"index\":false,\"doc_values\":false}}");
        fill(whole, DOCUMENTS, doc -> "{\"stock\":0,\"note\":\"" + "x".repeat(characters) + "\"}");
        whole.settle();
        List<Copy> halves = new ArrayList<>();
        for (int shard : History.SHARDS) {
            halves.add(new Copy(history, List.of(shard), random, BUDGET, List.of(whole)));
        }
        for (int n = 0; n < DOCUMENTS; n++) {
            history.append(Write.add("shop", "id-" + n, "{\"stock\":1}"));
        }
        for (Copy half : halves) {
            half.apply(Integer.MAX_VALUE);
            assertThat(half.store.changedBytes()).isBetween(BUDGET / 2, BUDGET * percentOfBudget / 100);
        }

        Copy joined = new Copy(history, History.SHARDS, random, BUDGET, halves);

        assertThat(joined.store.changedBytes()).isLessThan(BUDGET / 2);
        ViewCheck.of(history, joined).run();
    }

    @Test
    void aBatchCountsMultiFields() throws Exception {
        String others = members(8, n -> "\"m" + n + "\":{\"type\":\"keyword\"}");
        Copy copy = copy(members(50, n -> "\"f" + n + "\":{\"type\":\"keyword\",\"fields\":" + others + "}"));
        fill(copy, 1, doc -> members(50, n -> "\"f" + n + "\":\"v\""));

        assertThat(copy.store.jobs().freeze(0).fields()).isEqualTo(50 * 9);
    }

    @Test
    void aBatchEndsByItsWords() throws Exception {
        String others = members(8, n -> "\"m" + n + "\":{\"type\":\"text\"}");
        Copy copy = copy("{\"body\":{\"type\":\"text\",\"fields\":" + others + "}}");
        int words = 2500;
        fill(copy, 200, doc -> "{\"body\":\"" + "1 ".repeat(words) + "\"}");

        StoredSegment built = copy.store.jobs().freeze(0).build().get();

        long heapOfWords = 9L * built.documents() * words * 2 * Long.BYTES;
        assertThat(heapOfWords).isLessThan(copy.store.jobs().batchBytes());
    }
}
