package dev.shardlog.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.FixedBitSet;
import org.junit.jupiter.api.Test;

class FieldSizeTest {
    @Test
    void longTextsThatHaveOnlyTheirNormsAreCountedExactly() throws IOException {
        assertThat(wordsOfLast(920, 1045)).as("the live words").isEqualTo(1045);
    }

    @Test
    void aLongTextsWordsAreCountedTheSameBesideOtherTexts() throws IOException {
        assertThat(wordsOfLast(920, 1045)).isEqualTo(wordsOfLast(1045));
    }

    /** Of a segment with texts of these lengths, in which only the last is live. */
    private static long wordsOfLast(int... lengths) throws IOException {
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            for (int words : lengths) {
                writer.addDocument(List.of(new TextField("shop/about", "oak ".repeat(words), Field.Store.NO)));
            }
            try (DirectoryReader index = DirectoryReader.open(writer)) {
                LeafReader segment = index.leaves().getFirst().reader();
                FixedBitSet live = new FixedBitSet(lengths.length);
                live.set(lengths.length - 1);
                return new FieldSize(segment, "shop/about").among(live).words();
            }
        }
    }
}
