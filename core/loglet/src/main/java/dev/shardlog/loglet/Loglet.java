package dev.shardlog.loglet;

import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One segment on one backend, seen from any node.
 *
 * <p>A segment is a run of {@link Block}s whose offsets are dense from 0. It has one appender for life, so all copies
 * of an offset are equal. It needs no creating: it exists once something is appended to it or it is sealed. A block is
 * <em>durable</em> when it survives power loss on every machine plus the loss of any one disk.
 *
 * <p><b>Trim</b> is not a call, since a call can be lost, or arrive late. A backend frees a segment when its
 * {@link Registry} says {@link Fate.Dead}, and from then on confirms no append to it.
 */
public interface Loglet {
    /** How long {@link #findTail} waits for a server's answer. A caller that suspects a loss calls again meanwhile. */
    Duration SEAL_TIMEOUT = Duration.ofSeconds(16);

    /** How long {@link #readNearby} waits for blocks that are on their way. */
    Duration NEARBY_PATIENCE = Duration.ofMillis(150);

    /** Labels a failure to find a log's end although every server has been heard: writes may be gone. */
    String SHORTFALL = "shortfall";

    /** Hears of an appender's progress, on the loop, never from inside {@link Appender#append}. */
    interface Listener {
        /** Everything below {@code tail} is durable, and no {@link #findTail} will ever return less. Tails rise. */
        void durable(long tail);

        /**
         * Everything below {@code tail} is synced on enough disks, but damage there might not be noticed yet. So witnesses may be told,
         * and nothing may be released. It is optional, and its tails rise.
         */
        default void stored(long tail) {}

        /** Nothing more will be confirmed, because the segment is sealed or its holders are gone. Said once. */
        void broken(Failure cause);
    }

    /** The writing end. It batches with the node's other segments, and resends until it is confirmed or broken. */
    interface Appender {
        /** Takes the block at the next offset. The caller bounds what is unconfirmed. */
        void append(Block block);

        /** Whether the backend would like the segment to end soon. It still takes appends. */
        default boolean isFull() {
            return false;
        }

        /** Whether it has given up on one of its servers, so that its blocks get a copy less than its placement says. */
        default boolean lacksCopy() {
            return false;
        }

        /**
         * When the servers that have to confirm this segment last got on with this node's appends, to any segment, by
         * the loop's clock; {@link Long#MIN_VALUE} if that is not known. It tells a long queue from a dead backend.
         */
        default long progressNs() {
            return Long.MIN_VALUE;
        }

        /** Whether its blocks wait behind others, so that a long wait is a sign of load rather than of a fault. */
        default boolean isQueued() {
            return false;
        }

        /** Whether its servers seem unable to confirm more, so that the segment had better end at once. */
        default boolean isFailing() {
            return false;
        }

        /** Whether its servers are late, and others of the same backend have been found to be quick. */
        default boolean isOvertaken() {
            return false;
        }

        /** How long bad luck alone could keep a block waiting, by its servers' recent answers. Zero if there are none, or most were slow. */
        default Duration unluckyWait() {
            return Duration.ZERO;
        }

        /** Stops resending and reporting, and offers the backend a seal without waiting for its answer. */
        void close();
    }

    /** Called at most once for a segment, anywhere. */
    Appender open(Listener listener);

    /**
     * Seals the segment, and returns an offset at the edge of a block such that every block that was or ever will be
     * confirmed lies below it, whoever restarts with whatever disk. Every block below it is durable, by repair if need
     * be. Anyone may call it, any number of times and while earlier calls are open, even before the first append. Two
     * calls may differ on unconfirmed blocks. While it cannot tell, it fails transiently and says what it waits for.
     */
    CompletableFuture<Long> findTail();

    /**
     * Returns consecutive blocks, starting with the one that covers {@code offset}: at least one, none that starts at
     * or after {@code limit}, and little more than {@code maxBytes}. The caller knows that all below {@code limit} is
     * durable, so a missing or damaged block is a transient failure, or {@code GONE} if the segment is dead.
     */
    CompletableFuture<List<Block>> read(long offset, long limit, int maxBytes);

    /** Whether the segment is written in another zone, and {@link #readNearby} is worth trying. */
    default boolean hasNearbyCopy() {
        return false;
    }

    /**
     * Like {@link #read}, for the newest blocks, and without bytes between zones. It gives none if they are not at hand within
     * {@link #NEARBY_PATIENCE}, which says nothing of the segment.
     */
    default CompletableFuture<List<Block>> readNearby(long offset, long limit, int maxBytes) {
        return CompletableFuture.completedFuture(List.of());
    }
}
