package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.List;

/**
 * How to derive a structure that makes some searches of a segment cheaper, and changes no answer. Searches ask for it with
 * {@link SearchedSegment#derived}, and must be able to do without.
 *
 * <p>It is also the structure's key in the cache, for all segments. So it is a record, and refers to no segment or search.
 */
public interface Derivation<T extends Derivation.Structure> {
    /** What is derived. Many threads read it at once. */
    interface Structure {
        long bytes();

        /**
         * Takes in the present values of some rising documents, whose {@linkplain #liveFields live fields} have changed. One thread
         * calls it at a time, while others read. It may write only what depends on these documents, and must not grow much.
         *
         * @param newest as for {@link #build}
         */
        default void refresh(SearchedSegment newest, int[] docs, int count) throws IOException {}
    }

    /** The work of building it, in the unit in which searches tell what doing without costs them. */
    long price(SearchedSegment segment) throws IOException;

    /** Whether building it takes only about as long as a search, so that the search which finds it due does that itself. */
    default boolean isQuick(SearchedSegment segment) throws IOException {
        return segment.maxDoc() < 4096;
    }

    /** The heap that is counted for it while it is built. */
    long likelyBytes(SearchedSegment segment) throws IOException;

    /**
     * The fields whose columns it follows. A search gets it with at least the changes of its view, and perhaps with later ones, or
     * half of one. So after reading it, the search finds the documents that have changed since its view, by
     * {@code ColumnReader.forChanged}, and takes those from the columns.
     */
    default List<String> liveFields() {
        return List.of();
    }

    /**
     * It may run on another thread, after the search that asked has ended.
     *
     * @param newest has the present values of the live fields, and those that it was built with of all others. A value may be
     *     wrong if it is changing just then, and its document is then refreshed before any view has that change. Which documents
     *     are live means nothing, and neither do the columns of its other nested paths
     */
    T build(SearchedSegment newest) throws IOException;
}
