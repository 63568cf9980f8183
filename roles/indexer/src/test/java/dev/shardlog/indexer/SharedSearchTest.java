package dev.shardlog.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.search.Budget;
import dev.shardlog.index.search.Finder;
import dev.shardlog.index.search.SegmentWorkers;
import dev.shardlog.index.store.TieHashes;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.IndexerMessages;
import dev.shardlog.query.model.Search;
import dev.shardlog.query.model.SearchMemory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Test;

/** However many threads share a search, and whichever segments each one gets, the answer is the same. */
class SharedSearchTest {
    private static final List<String> QUERIES = List.of(
            "{'match_all':{}}",
            "{'match':{'title':'w0 w1'}}",
            "{'match':{'title':{'query':'w2 w30','fuzziness':1}}}",
            "{'match_phrase':{'title':'w0 w1'}}",
            "{'bool':{'must':{'match':{'title':'w1'}},'filter':{'range':{'price':{'lt':30}}}}}");
    private static final List<String> OPTIONS = List.of(
            "'size':30",
            "'size':0",
            "'track_total_hits':50",
            "'track_total_hits':50,'sort':['price']",
            "'track_total_hits':50,'sort':[{'price':'desc'},'brand'],'search_after':[20,'b3']",
            "'track_total_hits':true,'sort':['brand'],'track_scores':true",
            "'aggs':{'b':{'terms':{'field':'brand','missing':'b1'}},'p':{'stats':{'field':'price'}}}",
            "'aggs':{'b':{'terms':{'field':'brand'},'aggs':{'p':{'avg':{'field':'price'}}}}}");

    private final Rig rig = new Rig(1, 4, 2);
    private final RandomGenerator random = rig.world.random();
    private final List<Search> asked = new ArrayList<>();

    @Test
    void threadsFindWhatOneFinds() throws IOException {
        fillSegments();
        rig.world.wires().drop(message -> {
            if (message.request() instanceof IndexerMessages.SearchPartitions request) {
                asked.add(request.search());
            }
            return false;
        });
        try (ExecutorService threads = Executors.newFixedThreadPool(3);
                IndexReader partitions = openPartitions()) {
            assertThat(partitions.leaves()).hasSizeGreaterThan(10);
            assertThat(partitions.hasDeletions()).isTrue();
            Finder alone = new Finder(new SegmentWorkers(task -> {}, 1, 1), new TieHashes());
            Finder shared = new Finder(new SegmentWorkers(threads, 4, 1), new TieHashes());
            for (String query : QUERIES) {
                for (String options : OPTIONS) {
                    rig.search("shop", ("{'query':" + query + "," + options + "}").replace('\'', '"'));
                    Search search = asked.getLast();
                    List<?> expected = shown(search, alone.search(partitions, search, null, plenty()));
                    for (int attempt = 0; attempt < 10; attempt++) {
                        assertThat(shown(search, shared.search(partitions, search, null, plenty())))
                                .as("%s, %s", query, options)
                                .isEqualTo(expected);
                    }
                }
            }
        }
    }

    private static Budget plenty() {
        return new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30);
    }

    /** Past its limit, a total is only a lower bound. */
    private static List<?> shown(Search search, IndexerMessages.Parts found) {
        IndexerMessages.Part part = found.parts().getFirst();
        assertThat(part.total()).isPositive();
        return List.of(
                Math.min(part.total(), search.countUpTo() + 1L),
                part.bestScore(),
                part.best().stream()
                        .map(hit -> List.of(hit.document().id(), hit.score(), hit.sort()))
                        .toList(),
                part.aggregations());
    }

    private void fillSegments() {
        // Only the refreshes below make segments. Lucene merges a partition's first nine, and three follow.
        rig.tuning = new IndexerTuning(Duration.ofMinutes(1), 1 << 20, 20_000, 2, 4096);
        rig.startAll().create("shop", "{\"brand\":{\"type\":\"keyword\"},\"price\":{\"type\":\"double\"}}");
        for (int refresh = 0; refresh < 12; refresh++) {
            for (int write = 0; write < 625; write++) {
                String brand = random.nextInt(9) == 0 ? "null" : "\"b" + random.nextInt(20) + "\"";
                rig.append(Write.upsert(
                        "shop",
                        "p" + random.nextInt(20_000),
                        "{\"title\":\"%s %s %s\",\"brand\":%s,\"price\":%s}"
                                .formatted(word(), word(), word(), brand, random.nextInt(400) / 10.0)));
            }
            rig.refresh("shop");
        }
        rig.awaitCleanup();
        rig.world.runFor(Duration.ofSeconds(5));
    }

    private String word() {
        return "w" + random.nextInt(1 + random.nextInt(1 + random.nextInt(40)));
    }

    private IndexReader openPartitions() throws IOException {
        List<IndexReader> readers = new ArrayList<>();
        for (Directory folder : rig.disks.get("indexer-1").folders.values()) {
            readers.add(DirectoryReader.open(folder));
        }
        return new MultiReader(readers.toArray(IndexReader[]::new));
    }
}
