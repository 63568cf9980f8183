package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.View;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexStoreTest {
    private final History history = new History();
    private final Random random = new Random(1);

    private Copy copy(long changedBytes) throws Exception {
        return new Copy(history, History.SHARDS, random, changedBytes, List.of());
    }

    private void write(Copy copy, Write... writes) throws IOException {
        for (Write write : writes) {
            history.append(write);
        }
        copy.apply(Integer.MAX_VALUE);
    }

    private static Write lamp(String title, int price) {
        return Write.upsert("shop", "lamp", "{\"title\":\"" + title + "\",\"size\":{\"w\":1},\"price\":" + price + "}");
    }

    /** The source of the only document. */
    private static String shown(Copy copy) throws IOException {
        try (View view = copy.store.acquire()) {
            View.Leaf leaf = view.leaves().getFirst();
            assertThat(view.leaves()).hasSize(1);
            return new String(leaf.documents().read(leaf.live().nextSetBit(0)).source(), ISO_8859_1);
        }
    }

    @Test
    void liveValuesShowAtOnceAndIndexNothing() throws Exception {
        Copy copy = copy(1 << 20);
        write(copy, lamp("oak", 1));
        copy.settle();

        write(
                copy,
                lamp("oak", 2),
                Write.set("shop", "lamp", "{\"size.w\":5,\"sale\":true}"),
                Write.add("shop", "lamp", "{\"price\":1}"));

        assertThat(copy.store.pendingBytes()).isZero();
        assertThat(copy.store.searchable()).isEqualTo(copy.applied);
        assertThat(shown(copy)).isEqualTo("{\"title\":\"oak\",\"size\":{\"w\":5},\"price\":3,\"sale\":true}");
    }

    @Test
    void aDocumentWhoseTextChangesDuringEveryRefreshIsStillShown() throws Exception {
        Copy copy = copy(1 << 20);
        write(copy, lamp("edition 0", 1));
        for (int edition = 0; edition < 3; edition++) {
            SegmentJob refresh = copy.store.jobs().freeze(0);
            long[] frozenAt = copy.applied.clone();
            write(copy, lamp("edition " + (edition + 1), 1));
            copy.store.install(refresh.build().get());
            copy.store.installSome();
            copy.store.publish(copy.applied);

            assertThat(shown(copy)).contains("edition " + edition);
            assertThat(copy.store.searchable()).isEqualTo(frozenAt);
        }
    }

    @Test
    void changedRowsThatWouldNotFitAreMergedIntoTheirSegment() throws Exception {
        Copy copy = copy(10_000);
        for (int n = 0; n < 200; n++) {
            write(copy, Write.upsert("shop", "id-" + n, "{\"title\":\"oak\",\"price\":1}"));
        }
        copy.settle();
        SegmentJob merge = null;
        for (int n = 0; merge == null; n++) {
            write(copy, Write.set("shop", "id-" + n, "{\"price\":2}"));
            assertThat(copy.store.jobs().nextRelief()).isNull();
            merge = copy.store.jobs().nextMerge();
        }
        copy.take(merge);
        copy.settle();

        IndexStore.Pin pin = copy.checkpoint();
        assertThat(pin.documents()).isEqualTo(200);
        assertThat(pin.files()).noneMatch(file -> file.name().startsWith("changes"));
    }

    @Test
    void documentsWithoutTextAreCompressedTooAndSurviveAMerge() throws Exception {
        Copy copy = copy(1 << 30);
        for (int n = 0; n < 8_000; n++) {
            String sizes = IntStream.range(0, 20)
                    .mapToObj(size -> "\"in_stock_in_size_" + size + "\":" + random.nextBoolean())
                    .collect(Collectors.joining(",", "{", "}"));
            write(copy, Write.upsert("shop", "id-" + n, sizes));
            if (n % 1000 == 999) {
                copy.settle();
            }
        }
        long sourceBytes = 0;
        for (History.Life life : history.lives.values()) {
            byte[] source = life.before(Long.MAX_VALUE).source();
            assertThat(copy.store.documents().find("shop", life.id()).source()).isEqualTo(source);
            sourceBytes += source.length;
        }
        assertThat(copy.store.segmentSizes()).hasSize(1);
        assertThat(copy.store.tally().bytes()).isLessThan(sourceBytes / 3);
    }

    /** Release 0.2.0 applied a name that starts with the byte 0xFF, if its parser had met the rest of the name before. */
    @Test
    void whatAnEarlierReleaseAppliedIsKeptEvenIfNoParserTakesIt() throws Exception {
        Copy copy = copy(1 << 20);
        byte[] source = "{\"\u00ffnever met\":1}".getBytes(ISO_8859_1);
        Mapping mapping = new Mapping("shop", 1, Map.of());

        copy.store.documents().put(0, mapping, "lamp", new Document("lamp", 1, 0, source));
        copy.settle();

        assertThat(copy.store.pendingBytes()).isZero();
        assertThat(copy.store.documents().find("shop", "lamp").source()).isEqualTo(source);
    }
}
