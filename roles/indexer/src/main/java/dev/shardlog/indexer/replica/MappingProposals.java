package dev.shardlog.indexer.replica;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.writes.Precedence;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the fields that a replica's writes wait for, once a {@link ClaimScan} has shown that they yield to no earlier write. Whether
 * its proposal or a rival's wins, the next round finds them decided.
 */
public final class MappingProposals {
    private static final Duration RETRY = Duration.ofMillis(20);
    private static final Duration RETRY_OF_READS = Duration.ofMillis(100);
    private static final Duration LONGEST_RETRY = Duration.ofMillis(250);

    /** Longer than an election, and shorter than a get's wait for a replica. */
    private static final Duration STALLED_AFTER = Duration.ofSeconds(1);

    /** A replica that overtakes proposes nothing, and others may be waiting for a write that it has skipped. So it then goes back. */
    private static final Duration LONGEST_YIELD = Duration.ofSeconds(3);

    /** Writes that yield ask again sooner than this. */
    private static final Duration YIELD_OVER = Duration.ofMillis(500);

    private static final Duration REPORTED_AFTER = Duration.ofSeconds(5);
    private static final Duration CLAIMS_KEPT = Duration.ofSeconds(10);

    private final Loop loop;
    private final Metadata metadata;
    private final Supplier<ClaimScan> scans;
    private final Runnable onEnd;
    private ClaimScan claims;
    private boolean underWay;
    private long begunAwakeNs;
    private long endedAwakeNs;
    private Loop.Timer forgetting = () -> {};

    /** Whether the last scan has brought no news, and since when none has. */
    private boolean yielding;

    private long yieldingAwakeNs;
    private boolean closed;

    MappingProposals(Loop loop, Metadata metadata, Supplier<ClaimScan> scans, Runnable onEnd) {
        this.loop = loop;
        this.metadata = metadata;
        this.scans = scans;
        this.claims = scans.get();
        this.onEnd = onEnd;
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** For the next round. Null if that is to propose nothing. */
    @Nullable
    Precedence precedence() {
        return underWay ? null : claims;
    }

    /** Whether other writes should no longer wait behind those. */
    boolean isStalled() {
        return underWay && loop.hasBeenAwake(begunAwakeNs, STALLED_AFTER);
    }

    /** Whether the time goes into reading a backlog of earlier writes. */
    boolean isReading() {
        return claims.isReading(STALLED_AFTER);
    }

    /** Why a write with a new field has long been waiting for others, if one has. */
    public Optional<String> problem() {
        return isYielding() && loop.hasBeenAwake(yieldingAwakeNs, REPORTED_AFTER)
                ? Optional.of("a write with a new field waits, since " + claims.reason())
                : Optional.empty();
    }

    private boolean isYielding() {
        return yielding && (underWay || !loop.hasBeenAwake(endedAwakeNs, YIELD_OVER));
    }

    /**
     * Does what a round has found necessary.
     *
     * @param version that of the state which the round had
     * @return whether its writes go on yielding to earlier ones
     */
    boolean follow(Command.@Nullable Put proposal, long version) {
        if (underWay) {
            return false;
        }
        boolean refused = claims.takeRefusal();
        if (proposal != null) {
            commit(proposal, version);
        } else if (refused) {
            if (!isYielding()) {
                yielding = false;
                yieldingAwakeNs = loop.awakeNs();
            }
            if (!yielding || loop.hasBeenAwake(begunAwakeNs, LONGEST_YIELD)) {
                begunAwakeNs = loop.awakeNs();
            }
            underWay = true;
            scan();
        }
        return refused && yielding;
    }

    /** It stays under way until it is answered, or the state is no longer the one that it was made from. */
    private void commit(Command.Put proposal, long version) {
        begunAwakeNs = loop.awakeNs();
        underWay = true;
        yielding = false;
        loop.when(
                loop.retry(
                        RETRY, () -> !closed && metadata.state().version() == version, () -> metadata.commit(proposal)),
                done -> end(),
                failure -> loop.schedule(RETRY, this::end));
    }

    private void scan() {
        loop.when(
                claims.scan(),
                news -> {
                    yielding = !news;
                    if (news) {
                        end();
                    } else {
                        loop.schedule(pauseAfter(RETRY), this::scanOrEnd);
                    }
                },
                failure -> {
                    yielding = true;
                    loop.schedule(pauseAfter(RETRY_OF_READS), this::scanOrEnd);
                });
    }

    /** Every replica may be waiting for the same write, so each asks the more seldom the longer it has waited. */
    private Duration pauseAfter(Duration least) {
        return Duration.ofNanos(
                Math.clamp((loop.awakeNs() - yieldingAwakeNs) / 8, least.toNanos(), LONGEST_RETRY.toNanos()));
    }

    /** Without the metadata there is nothing to go back for. */
    private void scanOrEnd() {
        if (!closed && isStalled() && (!loop.hasBeenAwake(begunAwakeNs, LONGEST_YIELD) || !metadata.reachable())) {
            scan();
        } else {
            end();
        }
    }

    void close() {
        closed = true;
        forgetting.cancel();
    }

    private void end() {
        underWay = false;
        endedAwakeNs = loop.awakeNs();
        forgetting.cancel();
        forgetting = loop.schedule(CLAIMS_KEPT, () -> claims = underWay ? claims : scans.get());
        onEnd.run();
    }
}
