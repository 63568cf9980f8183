package dev.shardlog.index.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LiveColumnsTest {
    private static final int DOCUMENTS = 2000;
    private static final int[] ALL = IntStream.range(0, DOCUMENTS).toArray();

    private final RandomGenerator random = new SplittableRandom(1);

    private static ColumnReader readerOf(View view, String field, boolean hasTerms) throws IOException {
        View.Leaf leaf = view.leaves().getFirst();
        Column changing = leaf.changing(field);
        BuiltValues built = new BuiltValues(leaf.segment().reader(), field, BuiltValues.Form.of(hasTerms));
        return leaf.read(changing != null ? changing : Column.load(built, built.census()));
    }

    private static List<List<Long>> valuesOf(ColumnReader reader) throws IOException {
        List<List<Long>> values =
                Stream.<List<Long>>generate(ArrayList::new).limit(DOCUMENTS).toList();
        reader.read(
                ALL,
                DOCUMENTS,
                batch -> IntStream.range(0, batch.size)
                        .forEach(i -> values.get(batch.docs[i]).add(batch.values[i])));
        return values;
    }

    /** Each write moves an amount between two documents, so a torn view would show another sum. */
    @Test
    void aReaderThatRacesTheWriterSeesOneInstant() throws Exception {
        try (OneSegment one = new OneSegment(DOCUMENTS);
                ExecutorService writer = Executors.newSingleThreadExecutor()) {
            Future<?> writes = writer.submit(() -> {
                long[] values = new long[DOCUMENTS];
                for (int round = 0; round < 30_000; round++) {
                    for (int sign : new int[] {1, -1, 1, -1}) {
                        int doc = random.nextInt(DOCUMENTS);
                        values[doc] += sign * (long) round * round;
                        one.columns.setNumbers(one.segment, doc, "n", new long[] {values[doc]});
                    }
                    one.columns.publish();
                }
                return values;
            });
            do {
                try (View view = one.columns.acquire()) {
                    assertThat(valuesOf(readerOf(view, "n", false)).stream()
                                    .mapToLong(List::getFirst)
                                    .sum())
                            .isZero();
                }
            } while (!writes.isDone());
            writes.get();
        }
    }

    /** The field starts sparse and narrow, and grows dense, wide, and many to a document. */
    @Test
    void oldViewsKeepTheirValuesThroughEveryChangeOfShape() throws IOException {
        try (OneSegment one = new OneSegment(DOCUMENTS)) {
            List<List<Long>> model = new ArrayList<>(Collections.nCopies(DOCUMENTS, List.of()));
            Map<View, List<List<Long>>> held = new LinkedHashMap<>();
            for (int bits = 1; bits <= Long.SIZE + 8; bits++) {
                for (int write = 0; write < 2 * bits; write++) {
                    int shift = Math.max(0, Long.SIZE - bits);
                    long[] values = LongStream.generate(() -> shift == 0 && random.nextBoolean()
                                    ? Long.MAX_VALUE + random.nextInt(2)
                                    : random.nextLong() >> shift)
                            .limit(random.nextInt(bits > Long.SIZE + 4 ? 5 : 2))
                            .toArray();
                    int doc = random.nextInt(DOCUMENTS);
                    one.columns.setNumbers(one.segment, doc, "new", values);
                    model.set(doc, Arrays.stream(values).sorted().boxed().toList());
                }
                one.columns.publish();
                held.put(one.columns.acquire(), List.copyOf(model));
            }
            for (Map.Entry<View, List<List<Long>>> instant : held.entrySet()) {
                try (View view = instant.getKey()) {
                    assertThat(valuesOf(readerOf(view, "new", false))).isEqualTo(instant.getValue());
                }
            }
        }
    }

    @Test
    void aKeywordThatGetsEverNewValuesForgetsTheOldOnes() throws IOException {
        try (OneSegment one = new OneSegment(DOCUMENTS)) {
            Map<View, String> held = new LinkedHashMap<>();
            for (int order = 0; order <= 20_000; order++) {
                one.columns.setKeywords(one.segment, 7, "k", false, List.of("order-" + order));
                one.columns.publish();
                if (order % 5000 == 0) {
                    held.put(one.columns.acquire(), "order-" + order);
                }
            }
            for (Map.Entry<View, String> instant : held.entrySet()) {
                try (View view = instant.getKey()) {
                    ColumnReader reader = readerOf(view, "k", true);
                    int number = valuesOf(reader).get(7).getFirst().intValue();
                    assertThat(reader.termOf(number).utf8ToString()).isEqualTo(instant.getValue());
                    assertThat(reader.column().termCount()).isLessThan(2000);
                }
            }
        }
    }

    @Test
    void sparseFieldsTakeRoomForTheirValuesAndNotForTheDocuments() throws IOException {
        try (OneSegment one = new OneSegment(200_000)) {
            for (int write = 0; write < 30_000; write++) {
                one.columns.setNumbers(one.segment, random.nextInt(200_000), "f" + write % 3000, new long[] {write});
            }
            one.columns.publish();
            try (View view = one.columns.acquire()) {
                assertThat(IntStream.range(0, 3000)
                                .mapToObj(field -> view.leaves().getFirst().changing("f" + field))
                                .mapToLong(column ->
                                        column.bytes() + column.changed().bytes())
                                .sum())
                        .isLessThan(4 << 20);
            }
        }
    }

    @Test
    void repeatingAValueLoadsNoColumn() throws IOException {
        try (OneSegment one = new OneSegment(DOCUMENTS)) {
            one.columns.setNumbers(one.segment, 1, "n", new long[] {0});
            one.columns.setKeywords(one.segment, 1, "k", false, List.of("0", "0"));
            one.columns.publish();
            try (View view = one.columns.acquire()) {
                assertThat(view.leaves().getFirst().changing("n")).isNull();
                assertThat(view.leaves().getFirst().changing("k")).isNull();
            }
        }
    }

    @Test
    void aDroppedSegmentStaysOpenUntilItsLastViewCloses() throws IOException {
        try (OneSegment one = new OneSegment(DOCUMENTS)) {
            View view = one.columns.acquire();
            one.columns.drop(one.segment);
            one.columns.publish();
            assertThat(valuesOf(readerOf(view, "n", false))).containsOnly(List.of(0L));
            view.close();
            assertThat(one.segment.reader().getRefCount()).isZero();
        }
    }
}
