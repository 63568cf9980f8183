package dev.shardlog.gateway.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code Idempotency-Key} of a request. Its first use logs a claim in the shard that the key hashes to, under a
 * producer id made from the key and the token's name. That shard then takes the same claim for a resend, and any other for a conflict.
 */
record IdempotencyKey(String sha256, Principal caller) {
    static final String HEADER = "Idempotency-Key";

    /** What a claim has in place of an index. No index has such a name. */
    static final String INDEX = "_keys";

    private static final int MAX_CHARS = 255;

    static @Nullable IdempotencyKey of(@Nullable String header, Principal caller) {
        if (header == null) {
            return null;
        }
        if (header.isEmpty() || header.length() > MAX_CHARS) {
            throw Failure.invalid("an " + HEADER + " must have 1 to " + MAX_CHARS + " characters");
        }
        return new IdempotencyKey(digest(header), caller);
    }

    private static String digest(String text) {
        return HexFormat.of().formatHex(Bytes.newSha256().digest(text.getBytes(UTF_8)));
    }

    private static long shorten(String digest) {
        return HexFormat.fromHexDigitsToLong(digest, 0, 16);
    }

    /** The shard of its claim. */
    int shard(int shards) {
        return Write.shardOf(INDEX, sha256, shards);
    }

    /** The name follows a digest of fixed length, so no header can spell another token's key. */
    long hash() {
        return shorten(digest(sha256 + caller.name()));
    }

    /** For a further claim of the same request. */
    long hashOfPart(long claimMicros, int part) {
        return shorten(digest(hash() + " " + claimMicros + " " + part));
    }

    /** Where earlier releases put this token's claim: 0.6.0 with those of tokens with the same indexes, and the others with everyone's. */
    List<ProducerId> ownerlessClaims() {
        ProducerId shared = ProducerId.ownerlessClaim(shorten(sha256));
        String indexes = caller.indexes().stream().distinct().sorted().collect(joining(","));
        return caller.isLimited()
                ? List.of(shared, ProducerId.ownerlessClaim(shared.nonce() ^ shorten(digest(sha256 + indexes))))
                : List.of(shared);
    }

    /** Names stay as they were given, so that a resend after a swap of an alias is the same request. */
    static String digestOf(List<Item> items) {
        return digestOf(Bytes.newSha256(), items);
    }

    /** As release 0.6.0 made it. */
    static String markedDigestOf(List<Item> items) {
        MessageDigest digest = Bytes.newSha256();
        digest.update((byte) 1);
        return digestOf(digest, items);
    }

    private static String digestOf(MessageDigest digest, List<Item> items) {
        for (Item item : items) {
            Action action = item.action;
            for (byte[] part : List.of(
                    action.verb().label.getBytes(UTF_8),
                    action.name().getBytes(UTF_8),
                    requireNonNullElse(action.id(), "").getBytes(UTF_8),
                    action.conditions().encode(),
                    action.doc())) {
                digest.update(
                        ByteBuffer.allocate(Integer.BYTES).putInt(part.length).array());
                digest.update(part);
            }
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
