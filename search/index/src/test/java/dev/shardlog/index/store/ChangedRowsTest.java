package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.shardlog.index.sources.Row;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangedRowsTest {
    private static final int DOCUMENTS = 9000;

    private final Random random = new Random(3);
    private final ChangedRows rows = new ChangedRows(DOCUMENTS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatIsFrozenStaysAsItWas(boolean alike) throws IOException {
        NavigableMap<Integer, ByteBuffer> now = new TreeMap<>();
        Map<ChangedRows.Frozen, NavigableMap<Integer, ByteBuffer>> held = new LinkedHashMap<>();
        for (int step = 0; step < 40_000; step++) {
            int doc = random.nextInt(random.nextBoolean() ? DOCUMENTS : 1 + random.nextInt(200));
            if (random.nextInt(4) == 0) {
                rows.set(doc, null);
                now.remove(doc);
            } else {
                byte[] row = new byte[1 + random.nextInt(random.nextInt(20) == 0 ? 5000 : 300)];
                random.nextBytes(row);
                if (alike && now.containsKey(doc) && random.nextInt(20) > 0) {
                    row = edited(now.get(doc).array());
                }
                rows.set(doc, new Row(row));
                now.put(doc, ByteBuffer.wrap(row));
            }
            assertThat(rows.has(doc)).isEqualTo(now.containsKey(doc));
            if (random.nextInt(1000) == 0) {
                held.put(rows.freeze(), new TreeMap<>(now));
            }
        }

        for (Map.Entry<ChangedRows.Frozen, NavigableMap<Integer, ByteBuffer>> each : held.entrySet()) {
            int from = random.nextInt(200);
            Map<Integer, ByteBuffer> found = new TreeMap<>();
            each.getKey().forEach(from, (doc, row) -> found.put(doc, ByteBuffer.wrap(row.bytes())) == null);
            assertThat(found).isEqualTo(each.getValue().tailMap(from));
            assertThat(each.getKey().count()).isEqualTo(each.getValue().size());
        }
        now.keySet().forEach(doc -> rows.set(doc, null));
        assertThat(rows.bytes()).isZero();
    }

    /** A few runs of bytes are replaced by others, with and without commas, at its ends too. */
    private byte[] edited(byte[] row) {
        StringBuilder text = new StringBuilder(new String(row, ISO_8859_1));
        for (int left = random.nextInt(4); left > 0; left--) {
            int from = Math.clamp(random.nextInt(-10, text.length() + 10), 0, text.length());
            text.replace(from, from + random.nextInt(4), "1,22,,333".substring(random.nextInt(9)));
        }
        return text.toString().getBytes(ISO_8859_1);
    }

    @Test
    void changesOfAFewValuesLeaveLittleForTheCollector() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int[] docs = random.ints(4 * DOCUMENTS, 0, DOCUMENTS).toArray();
        List<Row> products = IntStream.of(docs).mapToObj(this::product).toList();

        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < docs.length; i++) {
            rows.set(docs[i], products.get(i));
        }
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;

        // Whole rows, in blocks that are copied to grow, took three times their size.
        assertThat(bytes / docs.length).isLessThan(products.getFirst().bytes().length * 5L / 4);
    }

    private Row product(int doc) {
        String members = "\"price\":%d,\"brand\":\"%s\",\"stock\":%d,\"sku\":\"%s\""
                .formatted(random.nextInt(2000), "b".repeat(100), random.nextInt(200), "s".repeat(100) + doc);
        byte[] row = (" ".repeat(2 * Long.BYTES) + members).getBytes(ISO_8859_1);
        Bytes.putLong(row, 0, random.nextInt(100));
        Bytes.putLong(row, Long.BYTES, random.nextInt(1_000_000));
        return new Row(row);
    }

    @Test
    void anotherThreadReadsOneInstantWhileRowsChange() {
        record Round(long number, ChangedRows.Frozen frozen) {}
        int documents = 300;
        long rounds = 5000;
        AtomicReference<Round> newest = new AtomicReference<>(new Round(0, setAll(documents, 0)));
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (long round = 1; round <= rounds; round++) {
                // A few rows change often, so that readers share a block with the writer for long.
                newest.set(new Round(round, setAll(3, round)));
            }
        });
        do {
            Round seen = requireNonNull(newest.get());
            for (int doc = 0; doc < 5; doc++) {
                assertThat(Bytes.getLong(requireNonNull(seen.frozen().get(doc)).bytes(), 92))
                        .isEqualTo(doc < 3 ? seen.number() : 0);
            }
        } while (!writer.isDone());
        writer.join();
    }

    private ChangedRows.Frozen setAll(int documents, long value) {
        byte[] row = new byte[100];
        Bytes.putLong(row, 92, value);
        for (int doc = 0; doc < documents; doc++) {
            rows.set(doc, new Row(row));
        }
        return rows.freeze();
    }
}
