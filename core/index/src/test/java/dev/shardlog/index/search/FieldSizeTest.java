package dev.shardlog.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.KnownBug;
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
    @KnownBug(id = "wrong-17", failsWith = "the live words")
    void longTextsThatHaveOnlyTheirNormsAreCountedExactly() throws IOException {
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
            for (int words : List.of(920, 1045)) {
                writer.addDocument(List.of(new TextField("shop/about", "oak ".repeat(words), Field.Store.NO)));
            }
            try (DirectoryReader index = DirectoryReader.open(writer)) {
                LeafReader segment = index.leaves().getFirst().reader();
                FixedBitSet live = new FixedBitSet(2);
                live.set(1);
                assertThat(new FieldSize(segment, "shop/about")
                                .among(segment, live)
                                .words())
                        .as("the live words")
                        .isEqualTo(1045);
            }
        }
    }
}
