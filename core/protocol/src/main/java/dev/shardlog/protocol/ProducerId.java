package dev.shardlog.protocol;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.HexFormat;

/**
 * Names a source of numbered requests. Anyone can make one, with no help from the cluster. It carries its issue time,
 * so a shard that has forgotten old producers can refuse them rather than take them for new.
 */
public record ProducerId(long issuedMicros, long nonce) {
    /** For a client, which has only its own clock. */
    public static ProducerId issue(Loop loop) {
        return issue(loop, loop.wallMicros());
    }

    public static ProducerId issue(Loop loop, long nowMicros) {
        return new ProducerId(nowMicros, loop.random().nextLong());
    }

    /** The id under which an idempotency key's first request is logged. A second one is then a resend or a conflict. */
    public static ProducerId claiming(long keyHash) {
        return new ProducerId(-Long.MAX_VALUE, keyHash);
    }

    /** The id of the writes that follow a claim, which the claim's timestamp issues. */
    public static ProducerId claimed(long keyHash, long claimMicros) {
        return new ProducerId(-claimMicros, keyHash);
    }

    /** The id for the rest of a request of which part was logged at {@code loggedMicros}, and the rest is sent elsewhere. */
    public ProducerId continued(long sequence, long loggedMicros) {
        return new ProducerId(loggedMicros, (nonce ^ issuedMicros) * 0x9E3779B97F4A7C15L + sequence);
    }

    /** Whether it stands for an idempotency key. Then {@code issuedMicros} is the issue time's negative. */
    public boolean isKey() {
        return issuedMicros < 0;
    }

    /** Whether it comes from {@link #claiming}. */
    public boolean isClaim() {
        return issuedMicros == -Long.MAX_VALUE;
    }

    public static ProducerId parse(String text) {
        if (!text.matches("[0-7][0-9a-f]{31}")) {
            throw Failure.invalid("'" + text + "' is not a producer; get one from POST /_log/producers");
        }
        return new ProducerId(HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(issuedMicros) + HexFormat.of().toHexDigits(nonce);
    }
}
