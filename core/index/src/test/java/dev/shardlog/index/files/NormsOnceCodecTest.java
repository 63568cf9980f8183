package dev.shardlog.index.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.junit.jupiter.api.Test;

class NormsOnceCodecTest {
    /** The postings hold each block's best norms, so a wrong one would show there. */
    @Test
    void itWritesWhatLucenesCodecWrites() throws IOException {
        assertThat(postingsWith(new NormsOnceCodec())).isEqualTo(postingsWith(Codec.getDefault()));
    }

    private static byte[] postingsWith(Codec codec) throws IOException {
        RandomGenerator random = new SplittableRandom(1);
        Directory folder = new ByteBuffersDirectory();
        IndexWriterConfig config = new IndexWriterConfig().setCodec(codec).setUseCompoundFile(false);
        try (IndexWriter writer = new IndexWriter(folder, config)) {
            for (int doc = 0; doc < 5000; doc++) {
                List<IndexableField> fields = new ArrayList<>();
                for (int percent : new int[] {100, 99, 50, 10}) {
                    if (random.nextInt(100) < percent) {
                        String text = random.ints(1 + random.nextInt(300), 0, 500)
                                .mapToObj(word -> "w" + word)
                                .collect(Collectors.joining(" "));
                        fields.add(new TextField("in" + percent, text, Field.Store.NO));
                    }
                }
                writer.addDocument(fields);
            }
        }
        String name = Arrays.stream(folder.listAll())
                .filter(file -> file.endsWith(".doc"))
                .findFirst()
                .orElseThrow();
        try (IndexInput in = folder.openInput(name, IOContext.DEFAULT)) {
            // The header has the segment's random id, and the footer's checksum covers that.
            byte[] bytes = new byte[(int) in.length()];
            in.readBytes(bytes, 0, bytes.length);
            return Arrays.copyOfRange(bytes, 100, bytes.length - Long.BYTES);
        }
    }
}
