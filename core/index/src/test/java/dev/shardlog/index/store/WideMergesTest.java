package dev.shardlog.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.OneMergeWrappingMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class WideMergesTest {
    private record Merge(int segments, boolean wide) {}

    @Test
    void narrowSegmentsAreMergedManyAtATime() throws IOException {
        assertThat(firstMerges(10, 100_000)).containsExactly(new Merge(9, false));
    }

    @Test
    void wideSegmentsAreMergedFewAtATimeAndTakeTurns() throws IOException {
        assertThat(firstMerges(10_000, 100_000)).containsExactly(new Merge(2, true));
    }

    @Test
    void segmentsThatTheHeapCannotMergeStay() throws IOException {
        assertThat(firstMerges(1_000, 1_500)).isEmpty();
    }

    /** Of nine segments, which is one more than Lucene allows. */
    private static List<Merge> firstMerges(int fields, long mostFields) throws IOException {
        List<Merge> merges = new ArrayList<>();
        MergePolicy policy =
                new OneMergeWrappingMergePolicy(new WideMerges(new TieredMergePolicy(), mostFields), merge -> {
                    merges.add(new Merge(merge.segments.size(), WideMerges.isWide(merge)));
                    return merge;
                });
        IndexWriterConfig config = new IndexWriterConfig()
                .setUseCompoundFile(false)
                .setMaxFullFlushMergeWaitMillis(0)
                .setMergeScheduler(new SerialMergeScheduler())
                .setMergePolicy(policy);
        try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
            for (int segment = 0; segment < 9; segment++) {
                writer.addDocument(IntStream.range(0, fields)
                        .mapToObj(n -> new StringField("products-of-the-night/attribute_" + n, "oak", Field.Store.NO))
                        .toList());
                writer.commit();
            }
            return List.copyOf(merges);
        }
    }
}
