package dev.shardlog.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import org.junit.jupiter.api.Test;

/** The cluster has no named token, and its history shows no revocation. */
class OwnerlessClaimsTest {
    private final IdempotencyKey key = new IdempotencyKey("ab".repeat(32), Principal.CLUSTER);

    @Test
    void aClaimThatAVanishedTokenMayHaveMadeIsNotJoined() {
        assertThatThrownBy(() -> meetClaimOf(LogRecord.FIRST_RULES))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.label()).isEqualTo("outcome_unknown_exception"));
    }

    @Test
    void aClaimOfAReleaseThatRecordedRevocationsIsJoined() {
        assertThatCode(() -> meetClaimOf(LogRecord.FIRST_RULES + 1)).doesNotThrowAnyException();
    }

    private void meetClaimOf(int rules) {
        Write claim = Write.of(Op.CLAIM, IdempotencyKey.INDEX, key.sha256(), new byte[0]);
        OwnerlessClaims.requireOwn(
                ClusterState.UNCREATED, key, key.ownerlessClaims().getFirst(), new LogRecord(0, 0, claim, rules));
    }
}
