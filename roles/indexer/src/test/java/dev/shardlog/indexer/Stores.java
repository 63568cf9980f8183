package dev.shardlog.indexer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.Schema;
import dev.shardlog.index.store.SegmentJob;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;

/** Opens the files of a rig that has one shard, without an indexer. */
public final class Stores {
    private Stores() {}

    public static IndexStore open(Rig rig, Directory disk, long mostDocuments) throws IOException {
        return open(rig, disk, mostDocuments, List.of(0));
    }

    public static IndexStore open(Rig rig, Directory disk, long mostDocuments, List<Integer> shards)
            throws IOException {
        CheckedFolder folder = new CheckedFolder(disk, new PageCache(1 << 20));
        String cluster = rig.state.settings().id();
        if (IndexFiles.exists(folder)) {
            IndexFiles.verify(folder, cluster, shards);
        }
        Mappings mappings = new Mappings();
        return IndexStore.open(
                folder,
                new StoreOptions(
                        cluster,
                        shards,
                        scope -> mappings.find(rig.state, scope),
                        List.of(disk.listAll()).hashCode(),
                        1 << 20,
                        1 << 20,
                        1 << 20,
                        mostDocuments));
    }

    public static void refresh(IndexStore store, Applier applier, Rig rig) throws IOException {
        for (SegmentJob job = store.jobs().freeze(1);
                job != null;
                job = store.jobs().freeze(1)) {
            applier.install(job.build().get());
        }
        while (applier.apply(rig.state, List.of(), false).standing().installing()) {
            // Each round installs a slice.
        }
    }

    /** Replaces the files by the same documents as 0.2.0 stored them, without the fields that only its searches read. */
    public static void rewriteAsOldRelease(Rig rig, Directory disk) throws IOException {
        IndexStore store = open(rig, disk, StoreOptions.MOST_DOCUMENTS);
        refresh(store, new Applier(rig.state.layout().partitions().getFirst(), store, new Mappings()), rig);
        List<List<Field>> documents = new ArrayList<>();
        try (View view = store.acquire()) {
            for (View.Leaf leaf : view.leaves()) {
                TermsEnum scopes = leaf.segment().reader().terms(Schema.INDEX).iterator();
                for (BytesRef scope = scopes.next(); scope != null; scope = scopes.next()) {
                    PostingsEnum docs = scopes.postings(null);
                    for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                        if (leaf.live().get(doc)) {
                            documents.add(oldFields(
                                    scope.utf8ToString(), leaf.documents().read(doc)));
                        }
                    }
                }
            }
        }
        store.close();
        IndexFiles.keepOnly(disk, Set.of());
        try (IndexWriter writer = new IndexWriter(disk, new IndexWriterConfig())) {
            writer.addDocuments(documents);
            writer.setLiveCommitData(Map.of(
                            "owner",
                            "shardlog index 1, cluster " + rig.state.settings().id() + ", shards [0]",
                            "positions",
                            Long.toString(store.positions()[0]))
                    .entrySet());
        }
    }

    private static List<Field> oldFields(String scope, Document document) {
        byte[] id = document.id().getBytes(UTF_8);
        byte[] stored = ByteBuffer.allocate(24 + id.length + document.source().length)
                .putInt(0)
                .putLong(document.version())
                .putLong(document.seqNo())
                .putInt(id.length)
                .put(id)
                .put(document.source())
                .array();
        return List.of(
                new StringField("_index", scope, Field.Store.NO),
                new StringField("_shard", "0", Field.Store.NO),
                new BinaryDocValuesField("_stored", new BytesRef(Bytes.stamp(stored))));
    }
}
