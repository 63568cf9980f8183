package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.sources.Row;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Moving documents by their marks, and keeping their rows. {@link StoreModelTest} has both under random writes. */
class InstallingTest {
    private final Random random = new Random(1);

    private Copy copyWith(String source) throws Exception {
        History history = new History();
        Copy copy = new Copy(history, History.SHARDS, random, 1 << 20, List.of());
        history.append(Write.upsert("shop", "lamp", source));
        copy.apply(Integer.MAX_VALUE);
        copy.settle();
        return copy;
    }

    private static String sourceIn(Copy copy) throws IOException {
        return new String(copy.store.documents().find("shop", "lamp").source(), UTF_8);
    }

    @Test
    void aSegmentWithAnotherRowAtTheSamePositionChangesNoDocument() throws Exception {
        Copy own = copyWith("{\"title\":\"oak\",\"price\":1}");

        for (String other : List.of("{\"title\":\"elm\",\"price\":1}", "{\"title\":\"oak\",\"price\":2}")) {
            for (long keptBytes : List.of(1L << 20, 0L)) {
                own.keptRows.resize(keptBytes);
                own.fetchFrom(copyWith(other));
                own.settle();

                assertThat(sourceIn(own)).isEqualTo("{\"title\":\"oak\",\"price\":1}");
            }
        }
    }

    @Test
    void pendingTextIsTakenOnlyFromASegmentWithTheSameRow() throws Exception {
        History history = new History();
        Copy own = new Copy(history, History.SHARDS, random, 1 << 20, List.of());
        history.append(Write.upsert("shop", "lamp", "{\"title\":\"oak\",\"price\":1}"));
        own.apply(Integer.MAX_VALUE);
        for (String title : List.of("elm", "oak")) {
            own.fetchFrom(copyWith("{\"title\":\"" + title + "\",\"price\":1}"));
            own.store.install(own.built.removeLast());
            var _ = own.store.installSome();
            assertThat(own.store.pendingBytes() > 0).isEqualTo(title.equals("elm"));
            assertThat(sourceIn(own)).isEqualTo("{\"title\":\"oak\",\"price\":1}");
        }
    }

    @Test
    void keptRowsLeaveWithTheirSegment() throws Exception {
        History history = new History();
        Copy copy = new Copy(history, History.SHARDS, random, 1 << 20, List.of());
        long[] keptBytes = new long[2];
        for (int edition = 0; edition < keptBytes.length; edition++) {
            history.append(Write.upsert("shop", "lamp", "{\"title\":\"edition " + edition + "\"}"));
            copy.apply(Integer.MAX_VALUE);
            copy.settle();
            keptBytes[edition] = copy.keptRows.bytes();
        }
        assertThat(keptBytes[1]).isPositive().isEqualTo(keptBytes[0]);

        copy.store.close();
        assertThat(copy.keptRows.bytes()).isZero();
    }

    @Test
    void rowsThatStartWithinAPageAreNotKept() {
        KeptRows kept = new KeptRows(new PageCache(1 << 20), 2 * KeptRows.PER_PAGE);
        Row row = new Row(new byte[] {1});

        kept.keep(1, new Row[] {row});
        kept.keep(KeptRows.PER_PAGE, new Row[] {null, row});

        assertThat(kept.get(0)).isNull();
        assertThat(kept.get(KeptRows.PER_PAGE)).isNull();
        assertThat(kept.get(KeptRows.PER_PAGE + 1).bytes()).isEqualTo(row.bytes());
    }
}
