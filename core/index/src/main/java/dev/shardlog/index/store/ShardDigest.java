package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.sources.Key;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.SourceFile;
import dev.shardlog.query.IndexerMessages;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.search.DocIdSetIterator;

/**
 * Hashes what a replica really holds for one shard, notes apart. The hash is the sum of each document's SHA-256 (over its key,
 * version, seq_no and source), so it does not depend on where they lie.
 */
public final class ShardDigest {
    private static final int HASH_BITS = 256;
    private static final int HEADER_BYTES = 24;

    private final int shard;
    private final TableCopy table;
    private final MessageDigest sha = Bytes.newSha256();
    private BigInteger total = BigInteger.ZERO;
    private long documents;

    ShardDigest(int shard, TableCopy table) {
        this.shard = shard;
        this.table = table;
    }

    /** Call once, on any thread. */
    public IndexerMessages.Digest compute() throws IOException {
        try (table) {
            Set<Key> pending = new HashSet<>();
            for (Checkpoint.Waiting waiting : table.pending()) {
                if (waiting.row().shard() == shard) {
                    pending.add(waiting.row().key());
                    add(waiting.row(), waiting.text());
                }
            }
            for (TableCopy.Part part : table.parts()) {
                addShown(part, pending);
            }
        }
        return new IndexerMessages.Digest(documents, "%064x".formatted(total.mod(BigInteger.TWO.pow(HASH_BITS))));
    }

    private void addShown(TableCopy.Part part, Set<Key> pending) throws IOException {
        SourceFile.Reader reader = part.stored().sources().newReader();
        DocIdSetIterator docs = part.stored().documentsOf(shard);
        for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
            if (part.live().get(doc)) {
                SourceFile.Entry entry = reader.entry(doc);
                Row row = part.changed().rowOf(doc, entry);
                if (!pending.contains(row.key())) {
                    add(row, entry.text(row));
                }
            }
        }
    }

    /** These are the bytes that every release has hashed. */
    private void add(Row row, byte[] text) {
        if (row.scope().equals(Notes.INDEX)) {
            return;
        }
        Document document = row.with(text);
        byte[] id = document.id().getBytes(UTF_8);
        byte[] bytes = ByteBuffer.allocate(HEADER_BYTES + id.length + document.source().length)
                .putInt(0)
                .putLong(document.version())
                .putLong(document.seqNo())
                .putInt(id.length)
                .put(id)
                .put(document.source())
                .array();
        sha.update(row.key().bytes());
        total = total.add(new BigInteger(1, sha.digest(Bytes.stamp(bytes))));
        documents++;
    }
}
