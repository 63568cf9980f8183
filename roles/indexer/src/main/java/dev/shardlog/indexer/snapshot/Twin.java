package dev.shardlog.indexer.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The second copy of a base's object. No replica has a base's state any more, and bases share most of their packs, so nothing
 * else could make up for one damaged object.
 *
 * <pre>
 * | the object | CRC32C of its key and of the object: 4 |
 * </pre>
 */
public final class Twin {
    private Twin() {}

    public static String keyOf(String original) {
        return original + ".twin";
    }

    static Stream<String> bothKeys(String original) {
        return Stream.of(original, keyOf(original));
    }

    static byte[] encode(String original, byte[] contents) {
        byte[] twin = Arrays.copyOf(contents, contents.length + Bytes.CRC_BYTES);
        Bytes.putInt(twin, contents.length, checksum(original, contents));
        return twin;
    }

    /** The original's contents, unless the twin is absent, damaged or not served. */
    static CompletableFuture<Optional<byte[]>> read(Bucket bucket, String original) {
        return ifServed(bucket.get(keyOf(original))).thenApply(found -> found.flatMap(twin -> decode(original, twin)));
    }

    /** Whether the twin is known to be absent or damaged. An error shows neither. */
    static CompletableFuture<Boolean> isLost(Bucket bucket, String original) {
        return bucket.get(keyOf(original))
                .handle((found, error) -> error == null
                        && found.flatMap(twin -> decode(original, twin)).isEmpty());
    }

    static CompletableFuture<Optional<byte[]>> ifServed(CompletableFuture<Optional<byte[]>> get) {
        return get.exceptionally(error -> {
            var _ = Failure.of(error);
            return Optional.empty();
        });
    }

    private static Optional<byte[]> decode(String original, byte[] twin) {
        return twin.length < Bytes.CRC_BYTES
                ? Optional.empty()
                : Optional.of(Arrays.copyOf(twin, twin.length - Bytes.CRC_BYTES))
                        .filter(contents -> checksum(original, contents) == Bytes.getInt(twin, contents.length));
    }

    static int checksum(String original, byte[] contents) {
        CRC32C crc = new CRC32C();
        crc.update(original.getBytes(UTF_8));
        crc.update(contents);
        return (int) crc.getValue();
    }
}
