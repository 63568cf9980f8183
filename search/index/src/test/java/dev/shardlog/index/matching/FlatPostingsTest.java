package dev.shardlog.index.matching;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FlatPostingsTest {
    private final Random random = new Random(1);

    private static LeafReader segmentOf(Stream<IndexableField> fields) throws IOException {
        Directory folder = new ByteBuffersDirectory();
        try (IndexWriter writer = new IndexWriter(folder, new IndexWriterConfig().setRAMBufferSizeMB(256))) {
            writer.addDocuments(fields.map(List::of).toList());
        }
        return DirectoryReader.open(folder).leaves().getFirst().reader();
    }

    private String words() {
        return random.ints(random.nextInt(12), 1, 3000)
                .mapToObj(most -> "w" + random.nextInt(1 + random.nextInt(most)))
                .collect(Collectors.joining(" "));
    }

    /** In the larger segment some lists are too long for an entry. */
    @ParameterizedTest
    @ValueSource(ints = {500, 40_000})
    void eachTermHasThePostingsOfTheFilesAndNoneScoresAboveItsBounds(int documents) throws IOException {
        List<String> odd = List.of("x".repeat(200), "often", "w0", "é語");
        LeafReader segment = segmentOf(IntStream.range(0, documents)
                .mapToObj(doc -> doc < 2 * odd.size() ? (odd.get(doc / 2) + " ").repeat(254 + 46 * (doc % 2)) : words())
                .map(text -> new TextField("field", text, Field.Store.NO)));
        FlatPostings flat = new FlatPostings(segment, "field");
        for (String word : Stream.concat(odd.stream(), IntStream.range(0, 4000).mapToObj(n -> "w" + n))
                .toList()) {
            check(flat.find(new BytesRef(word)), segment, word);
        }
    }

    @Test
    void longTermsAndThoseThatWouldMakeItTooLargeAreLeftToTheFiles() throws IOException {
        List<String> terms =
                IntStream.range(0, 600).mapToObj(n -> n + "x".repeat(n % 300)).toList();
        FlatPostings flat = new FlatPostings(
                segmentOf(terms.stream().map(term -> new StringField("field", term, Field.Store.NO))), "field");
        int left = 0;
        for (int doc = 0; doc < terms.size(); doc++) {
            Postings found = flat.find(new BytesRef(terms.get(doc)));
            left += found == null ? 1 : 0;
            if (found != null) {
                assertThat(found.listed()).containsExactly(doc);
            }
        }
        assertThat(left).isBetween(100, 500);
    }

    private static void check(Postings postings, LeafReader segment, String word) throws IOException {
        PostingsEnum docs = segment.postings(new Term("field", word));
        NumericDocValues norms = segment.getNormValues("field");
        Similarity.SimScorer chooser = similarityOf(3);
        Similarity.SimScorer similarity = similarityOf(40);
        Peaks peaks = postings.peaks(chooser);
        float usual = Ceiling.bestScore(peaks.others(), postings.mostFrequency(), similarity);
        int[] listed = postings.listed();
        int place = 0;
        for (; docs != null && docs.nextDoc() != NO_MORE_DOCS && norms.advanceExact(docs.docID()); place++) {
            int doc = docs.docID();
            assertThat(new int[] {
                        listed[place],
                        postings.placeOf(doc),
                        postings.frequencyAt(place),
                        Postings.normOf(postings.kinds()[place])
                    })
                    .as(word)
                    .isEqualTo(new int[] {doc, place, docs.freq(), (int) norms.longValue() & 0xff});
            assertThat(similarity.score(docs.freq(), norms.longValue()))
                    .isLessThanOrEqualTo(
                            Arrays.binarySearch(peaks.docs(), doc) >= 0 ? postings.bestScore(similarity) : usual);
        }
        assertThat(listed).as(word).hasSize(place);
    }

    private static Similarity.SimScorer similarityOf(int meanLength) {
        return new BM25Similarity()
                .scorer(
                        1,
                        new CollectionStatistics("field", 100, 100, 100L * meanLength, 100),
                        new TermStatistics(new BytesRef("any"), 5, 5));
    }
}
