package dev.shardlog.gateway.documents;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Revocation;
import dev.shardlog.gateway.operate.TokenBook;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Principal;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Judges a request that meets a claim of 0.6.0 or earlier, which names no token. To join it could drop another token's write, and to
 * pass it by could double this token's own. So it is joined only if no other token can have made it.
 */
final class OwnerlessClaims {
    /** A request can outlast its token's revocation, and a shard's clock can be ahead of the history's. */
    private static final long MARGIN_MICROS = TimeUnit.MICROSECONDS.convert(Limits.KEY_LIFETIME);

    private OwnerlessClaims() {}

    static void requireOwn(ClusterState state, IdempotencyKey key, ProducerId claim, LogRecord first) {
        boolean hasRival = TokenBook.principals(state)
                .filter(token -> token.may(Principal.Right.WRITE)
                        && !token.name().equals(key.caller().name()))
                .anyMatch(token -> new IdempotencyKey(key.sha256(), token)
                        .ownerlessClaims()
                        .contains(claim));
        // Release 0.2.0 recorded no revocations, so a token that has vanished may have made its claim.
        if (hasRival
                || first.rules() == LogRecord.FIRST_RULES
                || Revocation.mayHaveHappenedSince(state, first.timestamp() - MARGIN_MICROS)) {
            throw KeyClaims.unknown(
                    "this " + IdempotencyKey.HEADER + " was used before the upgrade, by a token that is not on record");
        }
    }

    static void requireSameActions(List<Item> items, LogRecord first) {
        String claimed = KeyClaims.digestIn(first);
        if (!claimed.equals(IdempotencyKey.digestOf(items)) && !claimed.equals(IdempotencyKey.markedDigestOf(items))) {
            throw KeyClaims.conflict();
        }
    }
}
