package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.PageCache;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class MergeRulesTest {
    private static final int SEGMENTS = 8;
    private static final int LARGE_DOCUMENTS = 10;

    @Test
    void narrowSegmentsAreMergedManyAtATime() throws IOException {
        assertThat(filled(10, 100_000).jobs().nextMerge().build().get().documents())
                .isEqualTo(SEGMENTS);
    }

    @Test
    void wideSegmentsAreMergedTwoAtATime() throws IOException {
        assertThat(filled(9_000, 100_000).jobs().nextMerge().fields()).isBetween(18_000L, 18_100L);
    }

    @Test
    void segmentsThatTheHeapCannotMergeStay() throws IOException {
        assertThat(filled(1_000, 1_500).jobs().nextMerge()).isNull();
    }

    @Test
    void aMergeWaitsUntilItsCopyMayWriteThatMuch() throws IOException {
        IndexStore store = filled(10, 100_000);

        assertThat(store.jobs().nextMerge(store.tally().bytes() - 1)).isNull();
        assertThat(store.jobs().nextMerge(store.tally().bytes())).isNotNull();
        assertThat(store.jobs().nextMerge()).as("its segments are taken").isNull();
    }

    @Test
    void mergesOfLikeSizeRunTogetherOnlyInABacklogAndWithinTheDisk() {
        assertThat(MergeRules.mayRunBeside(List.of(), 2, 300, 300)).isTrue();
        assertThat(MergeRules.mayRunBeside(List.of(300L, 90L, 30L), 2, 10, 300)).isTrue();
        assertThat(MergeRules.mayRunBeside(List.of(100L), SEGMENTS - 1, 100, 300))
                .isFalse();
        assertThat(MergeRules.mayRunBeside(List.of(200L, 100L), SEGMENTS, 100, 300))
                .isTrue();
        assertThat(MergeRules.mayRunBeside(List.of(201L, 100L), SEGMENTS, 100, 300))
                .isFalse();
        assertThat(MergeRules.mayRunBeside(List.of(10L, 10L, 10L), SEGMENTS, 10, 300))
                .isFalse();
    }

    @Test
    void largeSegmentsAreMergedAFewAtATimeWhileNothingDies() throws IOException {
        assertThat(large(SEGMENTS, 0).jobs().nextMerge().build().get().documents())
                .isEqualTo(2 * LARGE_DOCUMENTS);
    }

    @Test
    void whileDocumentsDieLargeSegmentsWaitUntilTheyAreMany() throws IOException {
        assertThat(large(2 * SEGMENTS - 1, 1).jobs().nextMerge()).isNull();
        assertThat(large(2 * SEGMENTS, 1).jobs().nextMerge()).isNotNull();
    }

    /** Each segment has about 0.8 MB, so that a merge has room for no more than a quarter of them. */
    private static IndexStore large(int segments, int deadInEach) throws IOException {
        Mapping mapping = new Mapping("shop", 1, Map.of("title", Field.of(FieldType.TEXT)));
        IndexStore store = opened(mapping, 100_000);
        Random random = new Random(1);
        long position = 0;
        for (int segment = 0; segment < segments; segment++) {
            for (int doc = 0; doc < LARGE_DOCUMENTS; doc++) {
                String id = segment + "-" + doc;
                String title = random.longs(3_000).mapToObj(Long::toHexString).collect(Collectors.joining(" "));
                byte[] source = ("{\"title\":\"" + title + "\"}").getBytes(UTF_8);
                store.documents().put(0, mapping, id, new Document(id, 1, position++, source));
            }
            refresh(store, position);
            for (int doc = 0; doc < deadInEach; doc++, position++) {
                store.documents().put(0, mapping, segment + "-" + doc, null);
            }
        }
        store.publish(new long[] {position});
        return store;
    }

    /** Each segment is one document with so many fields. */
    private static IndexStore filled(int fields, long mostFieldsInMerge) throws IOException {
        Map<String, Field> numbers = IntStream.range(0, fields)
                .boxed()
                .collect(Collectors.toMap(n -> "f" + n, n -> Field.of(FieldType.LONG)));
        Mapping mapping = new Mapping("shop", 1, numbers);
        byte[] source = numbers.keySet().stream()
                .map(name -> "\"" + name + "\":1")
                .collect(Collectors.joining(",", "{", "}"))
                .getBytes(UTF_8);
        IndexStore store = opened(mapping, mostFieldsInMerge);
        for (int position = 0; position < SEGMENTS; position++) {
            String id = "id-" + position;
            store.documents().put(0, mapping, id, new Document(id, 1, position, source));
            refresh(store, position + 1);
        }
        return store;
    }

    private static IndexStore opened(Mapping mapping, long mostFieldsInMerge) throws IOException {
        return IndexStore.open(
                new CheckedFolder(new ByteBuffersDirectory(), new PageCache(1 << 20)),
                new StoreOptions("test", List.of(0), scope -> mapping, 1, 1 << 20, 1 << 20, mostFieldsInMerge, 1000));
    }

    private static void refresh(IndexStore store, long position) throws IOException {
        long[] applied = {position};
        store.publish(applied);
        store.install(store.jobs().freeze(0).build().get());
        store.installSome();
        store.publish(applied);
    }
}
