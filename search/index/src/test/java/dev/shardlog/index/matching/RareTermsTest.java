package dev.shardlog.index.matching;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.columns.DocSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class RareTermsTest {
    @Test
    void eachTermHasThePostingsOfTheFilesOrIsLeftToThem() throws IOException {
        Random random = new Random(1);
        Directory folder = new ByteBuffersDirectory();
        List<String> odd = List.of("x".repeat(32), "x".repeat(33), "often", "é語");
        try (IndexWriter writer = new IndexWriter(folder, new IndexWriterConfig())) {
            for (int doc = 0; doc < 500; doc++) {
                String words = random.ints(random.nextInt(60), 1, 3000)
                        .mapToObj(most -> "w" + random.nextInt(most))
                        .collect(Collectors.joining(" "));
                String text = doc < odd.size() ? (odd.get(doc) + " ").repeat(doc == 2 ? 300 : 2) : words;
                writer.addDocument(List.of(new TextField("text", text, org.apache.lucene.document.Field.Store.NO)));
            }
        }
        try (DirectoryReader index = DirectoryReader.open(folder)) {
            LeafReader segment = index.leaves().getFirst().reader();
            RareTerms rare = new RareTerms(segment, "text");
            int left = 0;
            for (String word : Stream.concat(
                            odd.stream(), IntStream.range(0, 4000).mapToObj(n -> "w" + n))
                    .toList()) {
                Postings found = rare.find(new BytesRef(word));
                left += found == null ? 1 : 0;
                if (found != null) {
                    assertThat(listed(found)).as(word).isEqualTo(listed(segment, word));
                }
            }
            assertThat(left).isBetween(3, 100);
        }
    }

    private static List<List<Integer>> listed(Postings postings) throws IOException {
        int[] docs = ((DocSet.Listed) postings.docs()).docs();
        List<List<Integer>> all = new ArrayList<>();
        for (int i = 0; i < docs.length; i++) {
            int repeat = Arrays.binarySearch(postings.repeated(), docs[i]);
            int frequency = repeat < 0 ? 1 : postings.frequencies()[repeat];
            Peaks peaks = postings.peaks(() -> null);
            assertThat(peaks.frequencyAt(i)).isEqualTo(frequency < 8 ? frequency : 0);
            all.add(List.of(docs[i], frequency, peaks.normAt(i)));
        }
        return all;
    }

    private static List<List<Integer>> listed(LeafReader segment, String word) throws IOException {
        PostingsEnum docs = segment.postings(new Term("text", word));
        NumericDocValues norms = segment.getNormValues("text");
        List<List<Integer>> all = new ArrayList<>();
        while (docs != null && docs.nextDoc() != NO_MORE_DOCS && norms.advanceExact(docs.docID())) {
            all.add(List.of(docs.docID(), docs.freq(), (int) norms.longValue()));
        }
        return all;
    }
}
