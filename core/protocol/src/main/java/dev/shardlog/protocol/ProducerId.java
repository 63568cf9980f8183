package dev.shardlog.protocol;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.HexFormat;

/**
 * Names a source of numbered requests. Anyone can make one, with no help from the cluster. It carries its issue time,
 * so a shard that has forgotten old producers can refuse them rather than take them for new.
 */
public record ProducerId(long issuedMicros, long nonce) {
    /** The high 24 bits of the nonce of every id that is issued since 0.5.0. */
    private static final long MARK = 0x5D1A65L << 40;

    private static final long MARK_BITS = -1L << 40;

    /** The nonce of a named producer, but for the low bits, which count how often it has been {@link #continued}. */
    private static final long NAMED = 0x4E41_4D45_445F_4900L;

    private static final long CONTINUATIONS = 0xF;

    /** What a claim has in place of a date. */
    private static final long CLAIM = -Long.MAX_VALUE + 1;

    private static final long OWNERLESS_CLAIM = -Long.MAX_VALUE;

    /** Asking a shard for its last entry gives the newest {@link #ownerlessClaim} that it remembers, of whichever key. */
    public static final ProducerId ANY_OWNERLESS_CLAIM = ownerlessClaim(0);

    /** For a client, which has only its own clock. */
    public static ProducerId issue(Loop loop) {
        return issue(loop, loop.wallMicros());
    }

    public static ProducerId issue(Loop loop, long nowMicros) {
        return marked(nowMicros, loop.random().nextLong());
    }

    private static ProducerId marked(long issuedMicros, long nonce) {
        return new ProducerId(issuedMicros, MARK | (nonce & ~MARK_BITS));
    }

    /** Whether 0.5.0 or a later release issued it, so that no shard can have forgotten it under an earlier one. */
    public boolean isMarked() {
        return (nonce & MARK_BITS) == MARK;
    }

    /** An id that anyone can derive from this one. It keeps the mark, and for an unmarked id it is what earlier releases derived. */
    public ProducerId derived(long derivedMicros, long derivedNonce) {
        return isMarked() ? marked(derivedMicros, derivedNonce) : new ProducerId(derivedMicros, derivedNonce);
    }

    /** The id under which an idempotency key's first request is logged. A second one is then a resend or a conflict. */
    public static ProducerId claiming(long keyHash) {
        return new ProducerId(CLAIM, keyHash);
    }

    /** The same up to release 0.6.0, whose claims do not say which token made them. */
    public static ProducerId ownerlessClaim(long keyHash) {
        return new ProducerId(OWNERLESS_CLAIM, keyHash);
    }

    /** The id of the writes that follow a claim, which the claim's timestamp issues. */
    public static ProducerId claimed(long keyHash, long claimMicros) {
        return new ProducerId(-claimMicros, keyHash);
    }

    /** A named producer's, which has its {@link ProducerEpoch#id} in place of a date. Shards keep it until the name is deleted. */
    static ProducerId named(long id) {
        return new ProducerId(id, NAMED);
    }

    public boolean isNamed() {
        return (nonce & ~CONTINUATIONS) == NAMED && !isKey();
    }

    /** A named producer uses the same few for all its requests, so that its next holder knows which to ask for. */
    public ProducerId continuedByName() {
        if ((nonce & CONTINUATIONS) == CONTINUATIONS) {
            throw Failure.conflict("the request has outlived " + CONTINUATIONS + " indexes of its alias");
        }
        return new ProducerId(issuedMicros, nonce + 1);
    }

    /** The id for the rest of a request of which part was logged at {@code loggedMicros}, and the rest is sent elsewhere. */
    public ProducerId continued(long sequence, long loggedMicros) {
        return isNamed()
                ? continuedByName()
                : derived(loggedMicros, (nonce ^ issuedMicros) * 0x9E3779B97F4A7C15L + sequence);
    }

    /** Whether it stands for an idempotency key. Then {@code issuedMicros} is the issue time's negative. */
    public boolean isKey() {
        return issuedMicros < 0;
    }

    /** Whether it comes from {@link #claiming} or {@link #ownerlessClaim}. */
    public boolean isClaim() {
        return issuedMicros == CLAIM || issuedMicros == OWNERLESS_CLAIM;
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
