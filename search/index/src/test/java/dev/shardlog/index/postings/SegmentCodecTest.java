package dev.shardlog.index.postings;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever is asked of a segment, it must answer as one in Lucene's own format does. */
class SegmentCodecTest {
    private static final List<String> FIELDS = List.of("text", "counted", "bytes", "id", "rare", "doomed");
    private static final byte[] EDGE_BYTES = {0, 0, 0, 1, 127, -128, -1, -1};

    @ParameterizedTest
    @CsvSource({"1, 2, 1, 0", "2, 128, 1, 0", "3, 129, 2, 0", "4, 40, 30, 30", "5, 1500, 4, 20", "6, 1500, 3, 98"})
    void mergedSegmentsOfBothFormatsReadAsLucenesOwn(long seed, int documents, int segments, int deadPercent)
            throws IOException {
        List<Directory> ours = new ArrayList<>();
        List<Directory> theirs = new ArrayList<>();
        for (int n = 0; n < segments; n++) {
            Codec codec = n % 3 == 2 ? new Lucene104Codec() : new SegmentCodec();
            ours.add(segment(codec, new Random(100 * seed + n), documents, deadPercent));
            theirs.add(segment(new Lucene104Codec(), new Random(100 * seed + n), documents, deadPercent));
        }
        assertSame(theirs.getFirst(), ours.getFirst(), new Random(seed));
        for (int round = 0; round < 2; round++) {
            ours.add(merged(new SegmentCodec(), ours));
            theirs.add(merged(new Lucene104Codec(), theirs));
            assertSame(theirs.getLast(), ours.getLast(), new Random(seed));
        }
    }

    @ParameterizedTest
    @CsvSource({"_0.trm, 0", "_0.trm, 21", "_0.trm, 300", "_0.pst, 0", "_0.pst, 24", "_0.pst, 300"})
    void aChangedMagicNumberVersionOrBodyIsRefused(String name, int place) throws IOException {
        Directory folder = segment(new SegmentCodec(), new Random(1), 100, 0);
        byte[] bytes = new byte[(int) folder.fileLength(name)];
        try (IndexInput in = folder.openInput(name, IOContext.DEFAULT)) {
            in.readBytes(bytes, 0, bytes.length);
        }
        bytes[place]++;
        folder.deleteFile(name);
        try (IndexOutput out = folder.createOutput(name, IOContext.DEFAULT)) {
            out.writeBytes(bytes, bytes.length);
        }

        assertThatThrownBy(() -> leafOf(folder).checkIntegrity()).isInstanceOf(IOException.class);
    }

    private static Directory segment(Codec codec, Random random, int documents, int deadPercent) throws IOException {
        FieldType counted = new FieldType(TextField.TYPE_NOT_STORED);
        counted.setIndexOptions(IndexOptions.DOCS_AND_FREQS);
        Directory folder = new ByteBuffersDirectory();
        try (IndexWriter writer = writerOf(folder, codec)) {
            for (int doc = 0; doc < documents; doc++) {
                List<Field> fields = new ArrayList<>();
                String filler = "a ".repeat(random.nextInt(200) == 0 ? random.nextInt(9000) : 1);
                fields.add(new TextField("text", filler + text(random), Field.Store.NO));
                fields.add(new Field("counted", text(random), counted));
                fields.add(new StringField("bytes", bytes(random), Field.Store.NO));
                fields.add(new StringField("id", "products/sku-" + random.nextInt(100_000), Field.Store.NO));
                if (random.nextInt(300) == 0) {
                    fields.add(new StringField("rare", "x".repeat(random.nextInt(32_000)), Field.Store.NO));
                }
                if (doc > 0 && random.nextInt(100) < deadPercent) {
                    fields.add(new StringField("doomed", "yes", Field.Store.NO));
                }
                writer.addDocument(fields);
            }
            writer.commit();
            writer.deleteDocuments(new Term("doomed", "yes"));
        }
        return folder;
    }

    private static String text(Random random) {
        return Stream.generate(() -> word(random)).limit(random.nextInt(20)).collect(Collectors.joining(" "));
    }

    private static String word(Random random) {
        return Integer.toString((int) Math.pow(20_000, random.nextDouble()), 3).replace('2', 'é');
    }

    private static BytesRef bytes(Random random) {
        byte[] bytes = new byte[random.nextInt(12)];
        Arrays.fill(bytes, EDGE_BYTES[random.nextInt(EDGE_BYTES.length)]);
        for (int i = random.nextInt(12); i < bytes.length; i++) {
            bytes[i] = EDGE_BYTES[random.nextInt(EDGE_BYTES.length)];
        }
        return new BytesRef(bytes);
    }

    private static IndexWriter writerOf(Directory folder, Codec codec) throws IOException {
        return new IndexWriter(
                folder,
                new IndexWriterConfig(new WhitespaceAnalyzer())
                        .setCodec(codec)
                        .setUseCompoundFile(false)
                        .setMergePolicy(NoMergePolicy.INSTANCE));
    }

    private static Directory merged(Codec codec, List<Directory> parts) throws IOException {
        List<CodecReader> readers = new ArrayList<>();
        for (Directory part : parts) {
            readers.add(leafOf(part));
        }
        Directory folder = new ByteBuffersDirectory();
        try (IndexWriter writer = writerOf(folder, codec)) {
            writer.addIndexes(readers.toArray(CodecReader[]::new));
        }
        return folder;
    }

    private static CodecReader leafOf(Directory folder) throws IOException {
        return (CodecReader) DirectoryReader.open(folder).leaves().getFirst().reader();
    }

    private static void assertSame(Directory theirs, Directory ours, Random random) throws IOException {
        try (CheckIndex check = new CheckIndex(ours)) {
            check.setLevel(CheckIndex.Level.MIN_LEVEL_FOR_SLOW_CHECKS);
            check.setFailFast(true);
            assertThat(check.checkIndex().clean).isTrue();
        }
        for (String field : FIELDS) {
            Terms expected = leafOf(theirs).terms(field);
            Terms found = leafOf(ours).terms(field);
            assertEquals(expected == null, found == null, field);
            if (expected != null) {
                assertEquals(statisticsOf(expected), statisticsOf(found), field);
                List<BytesRef> all = assertSameTerms(expected.iterator(), found.iterator(), random);
                assertSameSeeks(expected.iterator(), found.iterator(), all, random);
                CompiledAutomaton near = FuzzyQuery.getFuzzyAutomaton(word(random), 2, 0, true);
                assertSameTerms(expected.intersect(near, null), found.intersect(near, null), random);
            }
        }
    }

    private static List<Object> statisticsOf(Terms terms) throws IOException {
        return List.of(
                terms.size(),
                terms.getDocCount(),
                terms.getSumDocFreq(),
                terms.getSumTotalTermFreq(),
                terms.getMin(),
                terms.getMax(),
                terms.hasFreqs(),
                terms.hasPositions());
    }

    private static List<BytesRef> assertSameTerms(TermsEnum expected, TermsEnum found, Random random)
            throws IOException {
        List<BytesRef> all = new ArrayList<>();
        PostingsEnum reused = null;
        for (BytesRef term = expected.next(); term != null; term = expected.next()) {
            all.add(BytesRef.deepCopyOf(term));
            assertEquals(term, found.next());
            assertEquals(expected.docFreq(), found.docFreq());
            assertEquals(expected.totalTermFreq(), found.totalTermFreq());
            for (int stride : new int[] {1, 20, 700}) {
                reused = found.postings(reused, PostingsEnum.POSITIONS);
                assertSamePostings(expected.postings(null, PostingsEnum.POSITIONS), reused, stride, random);
            }
        }
        assertThat(found.next()).isNull();
        return all;
    }

    private static void assertSamePostings(PostingsEnum expected, PostingsEnum found, int stride, Random random)
            throws IOException {
        assertEquals(expected.nextDoc(), found.nextDoc());
        for (int doc = expected.docID(); doc != NO_MORE_DOCS; doc = expected.docID()) {
            assertEquals(expected.freq(), found.freq());
            for (int left = expected.freq() - random.nextInt(Math.min(stride, 2)); left > 0; left--) {
                assertEquals(expected.nextPosition(), found.nextPosition());
            }
            int target = doc + 1 + random.nextInt(stride);
            switch (random.nextInt(3)) {
                case 0 -> assertEquals(expected.nextDoc(), found.nextDoc());
                case 1 -> assertEquals(expected.advance(target), found.advance(target));
                default -> assertEquals(bitsBelow(target, expected), bitsBelow(target, found));
            }
            assertEquals(expected.docID(), found.docID());
        }
    }

    private static FixedBitSet bitsBelow(int end, PostingsEnum postings) throws IOException {
        FixedBitSet bits = new FixedBitSet(end - postings.docID());
        postings.intoBitSet(end, bits, postings.docID());
        return bits;
    }

    /** Targets are near the last one or anywhere, and are terms or lie just beside one. */
    private static void assertSameSeeks(TermsEnum expected, TermsEnum found, List<BytesRef> all, Random random)
            throws IOException {
        for (int seek = 0, place = 0; seek < 1000; seek++) {
            place = (place + random.nextInt(random.nextBoolean() ? 40 : all.size())) % all.size();
            byte[] near = all.get(place).bytes;
            BytesRef target = random.nextInt(8) == 0
                    ? bytes(random)
                    : new BytesRef(Arrays.copyOf(near, Math.max(0, near.length + random.nextInt(-1, 2))));
            TermsEnum.SeekStatus status = expected.seekCeil(target);
            assertEquals(status, found.seekCeil(target));
            if (status != TermsEnum.SeekStatus.END) {
                assertEquals(expected.term(), found.term());
                assertEquals(
                        expected.postings(null).nextDoc(), found.postings(null).nextDoc());
                assertEquals(expected.next(), found.next());
            }
        }
    }
}
