package dev.shardlog.index.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** What names a document in a partition: {@code SCOPE/ID}. Its hash is stored in files, so it must never change. */
public final class DocumentKey implements Comparable<DocumentKey> {
    private final byte[] bytes;
    private final long hash;

    DocumentKey(byte[] bytes) {
        this.bytes = bytes;
        this.hash = StringHelper.murmurhash3_x64_128(bytes, 0, bytes.length, 0)[0];
    }

    public static DocumentKey of(String scope, String id) {
        return new DocumentKey((scope + '/' + id).getBytes(UTF_8));
    }

    public byte[] bytes() {
        return bytes;
    }

    public long hash() {
        return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DocumentKey key && hash == key.hash && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return (int) hash;
    }

    @Override
    public int compareTo(DocumentKey other) {
        return Arrays.compare(bytes, other.bytes);
    }
}
