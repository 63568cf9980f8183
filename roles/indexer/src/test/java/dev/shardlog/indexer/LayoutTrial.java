package dev.shardlog.indexer;

import dev.shardlog.indexer.files.CheckedFolder;
import dev.shardlog.indexer.files.PageCache;
import dev.shardlog.indexer.store.Store;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SearcherManager;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.QueryBuilder;

/**
 * Compares ways to lay 32 shards out in Lucene, under one partition's share of 100,000 skewed writes a second.
 * Arguments: layout (column, stored, in-place, per-shard or per-write), documents, folder.
 */
final class LayoutTrial {
    private static final int SHARDS = 32;
    private static final int WRITES_PER_REFRESH = Integer.getInteger("writes", 7_500);
    private static final int WORDS = Integer.getInteger("words", 8);
    private static final int SOURCE_BYTES = Integer.getInteger("source", 1500);
    private static final int UPSERT_PERCENT = Integer.getInteger("upserts", 24);
    private static final int REFRESHES = 60;

    private final RandomGenerator random = new SplittableRandom(1);
    private final byte[] noise = new byte[1 << 22];
    private final String layout;
    private final List<IndexWriter> writers = new ArrayList<>();
    private final List<SearcherManager> views = new ArrayList<>();

    private LayoutTrial(String layout, Path root) throws IOException {
        this.layout = layout;
        for (int i = 0; i < noise.length; i++) {
            noise[i] = (byte) ('0' + random.nextInt(64));
        }
        PageCache pages = new PageCache(Long.getLong("cacheMib", 480) << 20);
        IndexFolders folders = id -> switch (System.getProperty("reads", "mapped")) {
            case "mapped" -> new MMapDirectory(root.resolve("p" + id));
            case "checked-mapped" -> new CheckedFolder(new MMapDirectory(root.resolve("p" + id)), pages);
            default -> new CheckedFolder(IndexFolders.under(root).open(id), pages);
        };
        for (int i = 0; i < (layout.equals("per-shard") ? SHARDS : 1); i++) {
            TieredMergePolicy policy = new TieredMergePolicy().setDeletesPctAllowed(45);
            policy.setNoCFSRatio(0);
            policy.setFloorSegmentMB(Double.parseDouble(System.getProperty("floor", "16")));
            policy.setSegmentsPerTier(Double.parseDouble(System.getProperty("tier", "8")));
            writers.add(new IndexWriter(
                    folders.open(i),
                    new IndexWriterConfig(new org.apache.lucene.analysis.standard.StandardAnalyzer())
                            .setMergePolicy(policy)
                            .setMergeScheduler(new SerialMergeScheduler())
                            .setUseCompoundFile(false)
                            .setMaxFullFlushMergeWaitMillis(0)
                            .setRAMBufferSizeMB(64)));
            views.add(new SearcherManager(writers.getLast(), null));
        }
    }

    public static void main(String[] args) throws IOException {
        new LayoutTrial(args[0], Path.of(args[2])).run(Integer.parseInt(args[1]));
    }

    private void run(int documents) throws IOException {
        for (int key = 0; key < documents; key++) {
            index(key, fresh());
        }
        var threads = ManagementFactory.getThreadMXBean();
        long writeNs = 0;
        long searchNs = 0;
        long written = 0;
        for (int round = -REFRESHES; round < REFRESHES; round++) {
            if (round == 0) {
                writeNs = 0;
                searchNs = 0;
                written = bytesWritten();
            }
            long start = threads.getCurrentThreadCpuTime();
            for (SearcherManager view : views) {
                view.maybeRefreshBlocking();
            }
            List<IndexSearcher> searchers = new ArrayList<>();
            for (SearcherManager view : views) {
                searchers.add(view.acquire());
            }
            write(documents, searchers);
            long middle = threads.getCurrentThreadCpuTime();
            search(searchers);
            writeNs += middle - start;
            searchNs += threads.getCurrentThreadCpuTime() - middle;
            for (IndexSearcher searcher : searchers) {
                Store.release(searcher);
            }
        }
        double writes = REFRESHES * WRITES_PER_REFRESH;
        System.out.printf(
                "%s, %d documents: %.1f us and %.0f bytes a write, %.0f us a search%n",
                layout,
                documents,
                writeNs / writes / 1e3,
                (bytesWritten() - written) / writes,
                searchNs / 5e5 / REFRESHES);
    }

    private void write(int documents, List<IndexSearcher> searchers) throws IOException {
        Map<Integer, Boolean> replaced = new LinkedHashMap<>();
        for (int i = 0; i < WRITES_PER_REFRESH; i++) {
            int rank = (int) Math.pow((double) documents / SHARDS, random.nextDouble()) - 1;
            int key = rank * SHARDS + random.nextInt(SHARDS);
            boolean upsert = random.nextInt(100) < UPSERT_PERCENT;
            if (layout.equals("per-write")) {
                index(key, upsert ? fresh() : read(searchers, key));
            } else {
                replaced.merge(key, upsert, Boolean::logicalOr);
            }
        }
        for (Map.Entry<Integer, Boolean> change : replaced.entrySet()) {
            int key = change.getKey();
            if (change.getValue()) {
                index(key, fresh());
            } else if (layout.equals("in-place")) {
                writers.getFirst()
                        .updateDocValues(
                                new Term("key", "sku-" + key),
                                new NumericDocValuesField("price-now", random.nextInt(10_000)),
                                new NumericDocValuesField("stock-now", random.nextInt(100)),
                                new BinaryDocValuesField("patch", new BytesRef(read(searchers, key).bytes, 0, 100)));
            } else {
                index(key, read(searchers, key));
            }
        }
    }

    private BytesRef fresh() {
        int length = (int) Math.clamp(SOURCE_BYTES * Math.exp(0.6 * random.nextGaussian()), 200, 65_536);
        return new BytesRef(noise, random.nextInt(noise.length - length), length);
    }

    private BytesRef read(List<IndexSearcher> searchers, int key) throws IOException {
        for (LeafReaderContext leaf :
                searchers.get(key % searchers.size()).getLeafContexts().reversed()) {
            LeafReader segment = leaf.reader();
            PostingsEnum docs = segment.postings(new Term("key", "sku-" + key), PostingsEnum.NONE);
            while (docs != null && docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                if (segment.getLiveDocs() == null || segment.getLiveDocs().get(docs.docID())) {
                    if (layout.equals("stored")) {
                        return segment.storedFields().document(docs.docID()).getBinaryValue("source");
                    }
                    BinaryDocValues column = segment.getBinaryDocValues("source");
                    Invariants.require(column.advanceExact(docs.docID()), "every document has a source");
                    return BytesRef.deepCopyOf(column.binaryValue());
                }
            }
        }
        throw new IllegalStateException("no key " + key);
    }

    private void index(int key, BytesRef source) throws IOException {
        Document document = new Document();
        document.add(new StringField("key", "sku-" + key, Field.Store.NO));
        document.add(new KeywordField("category", "c" + random.nextInt(500), Field.Store.NO));
        document.add(new LongField("price", random.nextInt(10_000), Field.Store.NO));
        document.add(new LongField("stock", random.nextInt(100), Field.Store.NO));
        StringBuilder title = new StringBuilder();
        for (int i = 0; i < WORDS; i++) {
            title.append(word()).append(' ');
        }
        document.add(new TextField("title", title.toString(), Field.Store.NO));
        document.add(
                layout.equals("stored")
                        ? new StoredField("source", source)
                        : new BinaryDocValuesField("source", source));
        writers.get(key % writers.size()).updateDocument(new Term("key", "sku-" + key), document);
    }

    private String word() {
        return "word" + (int) (20 * Math.pow(1000, random.nextDouble()));
    }

    private void search(List<IndexSearcher> searchers) throws IOException {
        IndexReader[] readers =
                searchers.stream().map(IndexSearcher::getIndexReader).toArray(IndexReader[]::new);
        try (MultiReader all = new MultiReader(readers, false)) {
            IndexSearcher searcher = new IndexSearcher(all);
            searcher.setQueryCache(null);
            for (int i = 0; i < 500; i++) {
                Query query = i % 5 < 2
                        ? new QueryBuilder(writers.getFirst().getAnalyzer())
                                .createBooleanQuery("title", word() + " " + word())
                        : new BooleanQuery.Builder()
                                .add(
                                        new TermQuery(new Term("category", "c" + random.nextInt(500))),
                                        BooleanClause.Occur.FILTER)
                                .add(LongField.newRangeQuery("price", 1000, 4000), BooleanClause.Occur.FILTER)
                                .add(LongField.newRangeQuery("stock", 1, 100), BooleanClause.Occur.FILTER)
                                .build();
                searcher.search(query, new TopScoreDocCollectorManager(20, 10_000));
            }
        }
    }

    private static long bytesWritten() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(1).substring("wchar: ".length()));
    }
}
