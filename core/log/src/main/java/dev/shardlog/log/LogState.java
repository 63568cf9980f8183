package dev.shardlog.log;

import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.SegmentId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which segments a {@link ShardLog} writes to, and so when a write is durable. These are all of the transitions:
 *
 * <pre>
 * Linking   -> Open       the owner's first link commits
 * Linking   -> Announced  the chain has announced the segment, and its checkpoint, which names its start, is durable
 * Announced -> Open       the owner's first link commits
 * Open      -> Rolling    a roll
 * Open      -> Bridging   a cut
 * Rolling   -> Bridging   the old segment has made all before the end durable; or a cut replaces the roll
 * Bridging  -> Open       the link commits; or that of a cut never can, and the old segment goes on alone
 * any       -> Closed     the shard is given up
 * </pre>
 */
sealed interface LogState {
    /** A takeover has found the end, but a rival may still choose another. Nothing is taken, and nothing answered. */
    record Linking(Link link, OpenSegment next) implements LogState {}

    /** The first link has not committed, but every later takeover will find the same end in {@code next}. */
    record Announced(Link link, OpenSegment next) implements LogState {}

    record Open(OpenSegment segment) implements LogState {}

    /** Batches go to both segments. The link is not proposed yet, since its end lies above what is durable. */
    record Rolling(OpenSegment old, Link link, OpenSegment next) implements LogState {}

    /** Batches go to both segments, and the link may commit at any time. */
    record Bridging(OpenSegment old, Link link, OpenSegment next) implements LogState {}

    record Closed() implements LogState {}

    default boolean mayBecome(LogState then) {
        return then instanceof Closed
                || switch (this) {
                    case Linking _ -> then instanceof Open || then instanceof Announced;
                    case Announced _, Bridging _ -> then instanceof Open;
                    case Open _ -> then instanceof Rolling || then instanceof Bridging;
                    case Rolling _ -> then instanceof Bridging;
                    case Closed _ -> false;
                };
    }

    /** The segment that a takeover would now look in for new writes; null if none are taken. */
    default @Nullable OpenSegment current() {
        return switch (this) {
            case Open(OpenSegment segment) -> segment;
            case Rolling rolling -> rolling.old();
            case Bridging bridging -> bridging.old();
            case Announced announced -> announced.next();
            case Linking _, Closed _ -> null;
        };
    }

    /** The segment that takes a copy of each batch, and in which it must be durable too. */
    default @Nullable OpenSegment bridged() {
        return switch (this) {
            case Rolling rolling -> rolling.next();
            case Bridging bridging -> bridging.next();
            case Open _, Announced _, Linking _, Closed _ -> null;
        };
    }

    /** The link that has yet to commit. */
    default @Nullable Link link() {
        return null;
    }

    /** The segment that {@link #link} adds. */
    default @Nullable OpenSegment next() {
        return null;
    }

    /** The link, if it may commit now. Readers may read all of an ended segment, so that much must be witnessed. */
    default @Nullable Link proposal(long witnessed) {
        return this instanceof Rolling
                        || (this instanceof Bridging bridging
                                && witnessed < bridging.link().next().start())
                ? null
                : link();
    }

    /** All below this position is durable, whichever link wins. There must be a {@link #current} segment. */
    default long durableUntil() {
        OpenSegment bridged = bridged();
        long inCurrent = requireNonNull(current()).durableUntil();
        return bridged == null ? inCurrent : Math.min(inCurrent, bridged.durableUntil());
    }

    /** Witnesses may be told of all below this position. That overlaps the backend's last sync, unless a link is under way. */
    default long storedUntil() {
        return this instanceof Open(OpenSegment segment) ? segment.storedUntil() : durableUntil();
    }

    /** The extension of a batch that is sent now. */
    default byte[] extension() {
        Link link = link();
        return link != null && link.roll() ? RollNote.encode(link.next(), this instanceof Rolling) : Batch.NO_EXTENSION;
    }

    /** Call it before a cut. A takeover would still finish the roll if the old segment ended with one of its batches. */
    default void abandonRoll() {
        if (this instanceof Rolling(OpenSegment old, Link _, OpenSegment next)) {
            old.abandonRollTo(next);
        }
    }

    /** See {@link ShardLog#unlinkedAt}. */
    default @Nullable Segment unlinkedAt(long position) {
        Link link = link();
        if (link == null
                || !(link.roll() || this instanceof Announced)
                || requireNonNull(current()).unsettledFrom() < link.next().start()
                || position < link.first().next().start()) {
            return null;
        }
        return position >= link.next().start()
                ? link.next()
                : link.first().next().ended(link.end());
    }

    /** See {@link ShardLog#mark}. */
    default Mark markAt(long tail) {
        Link link = link();
        OpenSegment current = requireNonNull(current());
        long settled = Math.min(tail, current.unsettledFrom());
        return link == null
                ? new Mark(current.segment.id(), settled)
                : new Mark(
                        requireNonNull(link.first().last()),
                        Math.min(settled, link.first().next().start()));
    }

    /**
     * The chain's open segment, if its checkpoint is durable. Not if a link that leaves the checkpoint out may still commit,
     * since cleanup must then find the one before.
     */
    default @Nullable SegmentId certainCheckpoint() {
        OpenSegment current = current();
        if (current == null || this instanceof Announced || !current.hasDurableCheckpoint()) {
            return null;
        }
        Link link = link();
        return link != null && link.end().length() < current.segment.openingLength() ? null : current.segment.id();
    }

    /** See {@link ShardLog#unconfirmedOpening}. */
    default @Nullable OpenSegment unconfirmedOpening() {
        OpenSegment newest = next() == null ? current() : next();
        return newest == null || newest.hasDurableCheckpoint() ? null : newest;
    }

    default List<OpenSegment> segments() {
        return switch (this) {
            case Open(OpenSegment segment) -> List.of(segment);
            case Rolling rolling -> List.of(rolling.old(), rolling.next());
            case Bridging bridging -> List.of(bridging.old(), bridging.next());
            case Linking linking -> List.of(linking.next());
            case Announced announced -> List.of(announced.next());
            case Closed _ -> List.of();
        };
    }
}
