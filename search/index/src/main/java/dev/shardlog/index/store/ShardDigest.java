package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.sources.Row;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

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
            table.forEach(shard, this::add);
        }
        return new IndexerMessages.Digest(documents, "%064x".formatted(total.mod(BigInteger.TWO.pow(HASH_BITS))));
    }

    /** These are the bytes that every release has hashed. */
    private void add(Row row, byte[] text) {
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
