package dev.shardlog.objectstore;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the store's nodes say to each other. {@link StoreReplica} explains tokens, floors and horizons. */
final class StoreMessages {
    /** In place of a node's number. */
    static final int NOBODY = -1;

    private StoreMessages() {}

    /** Asks how a node stands. */
    @WireName("store.hello")
    record StoreHello() implements Request<Standing> {}

    /**
     * How a node stands.
     *
     * @param node its number. Every vote needs its token, so a vote counts only for this node
     * @param zones of each node on its list, or empty for one that it has not heard of. Nodes whose lists differ in length
     *     would put a key in different places
     * @param placement the digest of the {@link Placement} under which it last copied all that it should hold
     * @param stuck whether its disk has kept a write waiting for seconds, which holds its floor down
     * @param blank whether its disk has neither been created nor caught up
     * @param clock the highest version that it has heard of
     * @param leftOut the absent node that its passes now leave out, or {@link #NOBODY}
     * @param unidentified the versions of its damaged files that may hold an object of which it knows nothing
     */
    record Standing(
            int node,
            List<String> zones,
            int placement,
            long token,
            boolean caughtUp,
            boolean stuck,
            boolean blank,
            long clock,
            long horizon,
            int leftOut,
            List<Long> unidentified) {}

    /** Stores one new object, or any number of new tombstones, of one version. A {@code vital} one may use the reserve. */
    @WireName("store.write")
    record StoreWrite(long token, List<KeyVersion> entries, byte[] contents, boolean vital) implements Request<Done> {}

    /**
     * Makes a node hold these entries or newer ones, fetching the objects that it lacks.
     *
     * @param needsContents false if the entry alone will do for an object that has no sound copy, or no room
     */
    @WireName("store.adopt")
    record StoreAdopt(long token, List<KeyVersion> entries, boolean needsContents) implements Request<Done> {}

    /** Asks a node that is caught up for its entries, on behalf of a client. */
    @WireName("store.lookup")
    record StoreLookup(long token, Span span) implements Request<Page> {}

    /**
     * Asks a node in any state for its entries, on behalf of a peer that compares itself with it.
     *
     * @param recoveringRun names the asker's run if it is not caught up; otherwise 0
     * @param leftOut the node that the asker does not ask, or {@link #NOBODY}
     * @param placement the digest of the asker's, without which the answer could lack some of its keys
     * @param own narrows the answer to the asker's keys in a stretch; null from the first release
     */
    @WireName("store.scan")
    record StoreScan(
            long recoveringRun,
            int leftOut,
            int placement,
            Span span,
            @Nullable Summary own) implements Request<Page> {}

    /** The first {@code limit} keys that start with {@code prefix} and sort after {@code after}. */
    record Span(String prefix, String after, int limit) {}

    /**
     * A span's entries. Only a scan tells the floor.
     *
     * @param hollow the keys among them of whose objects the node has no file
     * @param same whether the entries are left out because the asker's {@link Summary} is true of them
     */
    record Page(
            Standing standing,
            long floor,
            List<KeyVersion> entries,
            List<String> hollow,
            boolean truncated,
            boolean same) {}

    /** Reads part of one version of an object. */
    @WireName("store.fetch")
    record StoreFetch(KeyVersion entry, int offset, int length) implements Request<Fetched> {}

    /**
     * The bytes asked for, or else what has replaced the object.
     *
     * @param bytes empty if there is a {@code newer} entry
     */
    record Fetched(byte[] bytes, @Nullable KeyVersion newer) {}

    /** Asks for whatever is left of whole chunks of an object, sound or not. */
    @WireName("store.salvage")
    record StoreSalvage(KeyVersion entry, int offset, int length) implements Request<Remains> {}

    /**
     * What a node has left of an object.
     *
     * @param held its entry for the key, if any
     * @param bytes unchecked, with zeros for what cannot be read
     * @param bodyAt where the object starts in its file; 0 if there is no file
     * @param chunkChecksums of the whole object; empty if the file's header is damaged
     * @param ofAnotherPut whether they are of an entry that only resembles the one asked for
     */
    record Remains(@Nullable KeyVersion held, byte[] bytes, int bodyAt, int[] chunkChecksums, boolean ofAnotherPut) {
        static Remains none(@Nullable KeyVersion held) {
            return new Remains(held, new byte[0], 0, new int[0], false);
        }

        Remains from(@Nullable KeyVersion held, boolean ofAnotherPut) {
            return new Remains(held, bytes, bodyAt, chunkChecksums, ofAnotherPut);
        }
    }
}
