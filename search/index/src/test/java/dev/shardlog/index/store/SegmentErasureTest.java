package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What hides from a search of the disk: texts in dictionaries, and outcomes in notes. */
class SegmentErasureTest {
    private static final Mapping MAPPING = new Mapping("shop", 1, Map.of("title", Field.of(FieldType.TEXT)));
    private static final String SECRET = "The Patient Lives At 12 Quince Lane, Behind The Mill";

    /** A table of tokens keeps a text in pieces. One of this length is in no file by chance. */
    private static final int PIECE = 5;

    private static final int BATCH = 3000;
    private static final long PERIOD = 60_000;

    private final Directory disk = new ByteBuffersDirectory();
    private final Random random = new Random(1);
    private IndexStore store;
    private long position;

    @BeforeEach
    void open() throws IOException {
        store = IndexStore.open(
                new CheckedFolder(disk, new PageCache(1 << 20)),
                new StoreOptions("test", List.of(0), scope -> MAPPING, 1, 8 << 20, 8 << 20, 64 << 20, 1 << 20));
        store.jobs().setClock(new ErasureClock(0, PERIOD));
    }

    private void addSegment(String prefix, String phrase) throws IOException {
        for (int n = 0; n < BATCH; n++) {
            String source = "{\"title\":\"%x %s %x\"}".formatted(random.nextLong(), phrase, random.nextLong());
            store.documents()
                    .put(0, MAPPING, prefix + n, new Document(prefix + n, 1, position++, source.getBytes(UTF_8)));
        }
        store.publish(new long[] {position});
        run(store.jobs().freeze(8 << 20));
    }

    private boolean run(SegmentJob job) throws IOException {
        if (job != null) {
            store.install(job.build().get());
        }
        while (store.installSome()) {
            store.publish(new long[] {position});
        }
        store.publish(new long[] {position});
        return job != null;
    }

    private int eraseAt(long nowMillis) throws IOException {
        store.jobs().setClock(new ErasureClock(nowMillis, PERIOD));
        int merges = 0;
        while (run(store.jobs().nextErasure(false))) {
            merges++;
        }
        return merges;
    }

    private boolean isOnDisk(String text) throws Exception {
        store.unpin(store.capture().call());
        store.deleteUnusedFiles();
        for (String name : disk.listAll()) {
            try (IndexInput in = disk.openInput(name, IOContext.READONCE)) {
                byte[] bytes = new byte[(int) in.length()];
                in.readBytes(bytes, 0, bytes.length);
                String file = new String(bytes, ISO_8859_1);
                if (IntStream.rangeClosed(0, Math.max(0, text.length() - PIECE))
                        .anyMatch(from -> file.contains(text.substring(from, Math.min(text.length(), from + PIECE))))) {
                    return true;
                }
            }
        }
        return false;
    }

    @Test
    void aDeletedTextLeavesTheDictionariesOfOtherSegments() throws Exception {
        addSegment("secret-", SECRET);
        addSegment("lamp-", "A solid oak lamp with a linen shade and a brass foot");
        for (int n = 0; n < BATCH; n++) {
            store.documents().put(0, MAPPING, "secret-" + n, null);
        }
        assertThat(run(null)).isFalse();
        assertThat(eraseAt(PERIOD - 1)).isZero();
        assertThat(store.segmentSizes()).hasSize(1);
        assertThat(isOnDisk(SECRET))
                .as("in the dictionary of the segment that is left")
                .isTrue();

        assertThat(eraseAt(PERIOD)).isOne();
        addSegment("desk-", "A walnut desk with three drawers and a leather top");
        assertThat(isOnDisk(SECRET)).isFalse();
        assertThat(new String(store.documents().find("shop", "lamp-7").source(), UTF_8))
                .contains("linen shade");
    }

    @Test
    void aSegmentIsWrittenAgainOnceAPeriodAtMostAndOnlyForACause() throws Exception {
        addSegment("lamp-", "A solid oak lamp with a linen shade and a brass foot");
        assertThat(eraseAt(PERIOD)).isOne();
        assertThat(eraseAt(5 * PERIOD)).isZero();

        store.documents().put(0, MAPPING, "lamp-1", null);
        assertThat(eraseAt(5 * PERIOD)).isOne();
        store.documents().put(0, MAPPING, "lamp-2", null);
        assertThat(eraseAt(6 * PERIOD - 1)).isZero();
        assertThat(eraseAt(6 * PERIOD)).isOne();
    }

    @Test
    void aBloatedDiskThatNoMergeCanFreeOnlyDelaysErasure() throws Exception {
        store = IndexStore.open(
                new CheckedFolder(new ByteBuffersDirectory(), new PageCache(1 << 20)),
                new StoreOptions("test", List.of(0), scope -> MAPPING, 1, 1 << 18, 8 << 20, 64 << 20, 1 << 20));
        store.jobs().setClock(new ErasureClock(0, PERIOD));
        addSegment("secret-", SECRET);
        for (int n = 1; n < BATCH; n++) {
            store.documents().put(0, MAPPING, "secret-" + n, null);
        }
        run(null);

        assertThat(eraseAt(PERIOD)).as("while the disk comes first").isZero();
        assertThat(eraseAt(PERIOD + PERIOD / 4)).isOne();
    }

    @Test
    void aSegmentThatStaysPastItsTimeIsOverdueUntilItGoes() throws Exception {
        addSegment("lamp-", "A solid oak lamp with a linen shade and a brass foot");
        store.documents().put(0, MAPPING, "lamp-1", null);
        store.jobs().limitMerges(0);
        ErasureClock late = new ErasureClock(6 * PERIOD, PERIOD);

        assertThat(eraseAt(PERIOD)).isZero();
        assertThat(store.jobs().isErasureOverdue(new ErasureClock(5 * PERIOD, PERIOD)))
                .isFalse();
        assertThat(store.jobs().isErasureOverdue(late)).isTrue();

        store.jobs().setClock(late);
        assertThat(run(store.jobs().nextWideErasure(new Width(100, 0), false))).isTrue();
        store.jobs().setClock(new ErasureClock(100 * PERIOD, PERIOD));
        assertThat(store.jobs().nextWideErasure(new Width(100, 0), false))
                .as("its result borrows no dictionary")
                .isNull();
        assertThat(store.jobs().isErasureOverdue(new ErasureClock(200 * PERIOD, PERIOD)))
                .isFalse();
    }

    @Test
    void oldOutcomesAreForgottenAndOtherNotesStay() throws Exception {
        Notes notes = new Notes(store.documents(), 0, 0);
        Outcome quoting = new Outcome(Outcome.Kind.UPDATED, 1, 1, SECRET.getBytes(UTF_8));
        for (int at = 9; at <= 10; at++) {
            notes.rememberOutcome(new LogRecord(at, 1, Write.delete("shop", "a")), quoting);
        }
        notes.rememberDeletion("shop", "a", 3, 1);
        run(store.jobs().freeze(0));

        store.jobs().forgetOutcomes(0, 10);
        assertThat(notes.outcomeAt(9).kind()).isEqualTo(Outcome.Kind.FORGOTTEN);
        assertThat(notes.outcomeAt(10).kind()).isEqualTo(Outcome.Kind.UPDATED);
        assertThat(notes.deletedVersion("shop", "a", 2)).isEqualTo(3);
    }
}
