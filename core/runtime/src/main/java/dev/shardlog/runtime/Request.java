package dev.shardlog.runtime;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A message whose answer is an {@code R}. Requests are records that implement this interface directly, and they and
 * their answers are never changed once sent. Each has a {@link WireName}.
 */
@SuppressWarnings("UnusedTypeParameter") // Network and Wire read it.
public interface Request<R> {
    /**
     * Marks the requests that carry the log, or whose answers do. Only they are compressed between zones. Neither may hold a secret,
     * since the sizes of compressed messages tell what those have in common.
     */
    interface CarriesLog {}

    /** Marks the requests of gets and searches, whose bytes between zones are counted apart. */
    interface ServesQuery {}

    /** Marks the requests that go over a connection of their own to a node with a side loop, and so never wait for its main one. */
    interface ForSideLoop {}

    /** Marks the requests whose answers name indexes. */
    interface NamesIndexes<R> {
        /** What a token that is limited to indexes may see of an answer. */
        R shownTo(Principal limited, R answer);
    }

    /** A named producer in one of its epochs. */
    record Holder(long id, long epoch) {}

    /** Marks the requests that a client's token allows. All others need the nodes' secret. */
    interface FromClient {
        /** Whether the token needs the right to write. */
        default boolean writes() {
            return true;
        }

        /** Throws a {@link Failure} if it holds something that only a node may ask for. Not called when a node asks. */
        default void refuseWhatOnlyNodesMay() {}

        /** The named producers that it acts as. */
        default List<Holder> holders() {
            return List.of();
        }

        /** Whether it would log a write to one of these indexes. */
        default boolean writesTo(Predicate<String> indexes) {
            return false;
        }

        /**
         * What is served in its place if it writes to an index that its token may not use: a copy that logs nothing, and is denied
         * unless its sender has only to learn newer aliases. Null if it is denied at once.
         */
        default @Nullable FromClient barred() {
            return null;
        }
    }
}
