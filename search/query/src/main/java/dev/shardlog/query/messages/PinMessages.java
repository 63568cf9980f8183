package dev.shardlog.query.messages;

import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.model.Key;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages about <b>pins</b>: the views that one replica of each partition keeps for a scroll or a point in time. The first
 * holder is the pin's <b>home</b>, and also keeps its {@link Memo}, so that any gateway can go on with it.
 * A pin belongs to the token that opened it. One that an indexer lacks is {@code NOT_FOUND}.
 */
public final class PinMessages {
    /** How an indexer refuses a pin past its limits. It is not transient, so that no hedge waits for room. */
    public static final Failure.Kind FULL = Failure.Kind.CONFLICT;

    private PinMessages() {}

    /**
     * @param keepMillis for how long from now the pin is wanted; 0 for as long as was last asked
     * @param opening whether this request has opened the pin, whose views are then no older for it than they were at first
     */
    public record Lease(String key, long keepMillis, boolean opening) {
        public Lease(String key, long keepMillis) {
            this(key, keepMillis, false);
        }
    }

    /** The pin ends soon unless a {@link Keep} follows, since another replica may have answered first. */
    @WireName("indexer.open-pin")
    public record Open(
            String token,
            String key,
            List<IndexerMessages.Target> targets,
            List<String> indexes,
            boolean evenIfLagging,
            long maxStalenessMillis)
            implements Request<Holder> {}

    public record Holder(String indexer, List<IndexerMessages.Target> targets) {}

    /**
     * @param names the list that it was opened by, as it was given
     * @param indexes their scopes
     * @param version of the metadata, which had every field of the views by then
     * @param analyses for each index, the checksum of its analysers when the pin was opened
     * @param search a scroll's, as JSON
     */
    public record Memo(
            String names,
            List<String> indexes,
            long version,
            List<Integer> analyses,
            List<Holder> holders,
            long createdMillis,
            byte[] search) {}

    /**
     * How far a scroll has come.
     *
     * @param pages rises by one when a page is reserved, and again when it is given or freed
     * @param attempt random, so that a repeated {@link Advance} is told from a rival one
     * @param summary the total and the best score of the first page, as JSON
     * @param reservedMicros when the attempt reserved the next page, which no other may take meanwhile; null if that is free
     * @param given null until the first page is given, and for a scroll that was opened below its level
     */
    public record Cursor(
            long pages,
            long attempt,
            List<Key> after,
            Paging.@Nullable Resume last,
            byte[] summary,
            @Nullable Long reservedMicros,
            @Since(Given.LEVEL) @Nullable Given given) {
        public static final Cursor START = new Cursor(0, 0, List.of(), null, new byte[0], null, null);

        public Cursor reservedBy(long by, long nowMicros) {
            return new Cursor(pages + 1, by, after, last, summary, nowMicros, given);
        }

        /** What follows a reservation whose page the client gets. */
        public Cursor movedTo(List<Key> keys, Paging.@Nullable Resume hit, byte[] ofFirstPage, @Nullable Given now) {
            return new Cursor(pages + 1, attempt, keys, hit, ofFirstPage, null, now);
        }

        /** What follows any other reservation. */
        public Cursor freed() {
            return movedTo(after, last, summary, given);
        }
    }

    /**
     * The pages that a scroll has given, so that a request for the last of them can be repeated.
     *
     * @param count of the pages. Empty ones after the first are left out
     * @param after and {@code last} are where the last of them began
     * @param connection the client's, on which that page went; 0 if that proves nothing
     */
    public record Given(long count, List<Key> after, Paging.@Nullable Resume last, Habit habit, long connection) {
        public static final int LEVEL = 6;
    }

    /** Which id a scroll's client sends. */
    public enum Habit {
        /** It has asked for one further page at most. */
        UNKNOWN,
        /** The newest. */
        FOLLOWS,
        /** Always the first, which works on OpenSearch. */
        KEEPS_FIRST,
        /** It has sent the first again, either by habit or because an answer was lost. */
        UNSURE
    }

    /** Renews a pin, and stores its memo if one is given. */
    @WireName("indexer.keep-pin")
    public record Keep(String token, Lease lease, @Nullable Memo memo) implements Request<Kept> {}

    public record Kept(@Nullable Memo memo, Cursor cursor) {}

    /** Fails as {@code CONFLICT} if another request has taken or reserved that page. */
    @WireName("indexer.advance-pin")
    public record Advance(String token, String key, Cursor cursor) implements Request<Done> {}

    /** Finds the pins whose keys start in one of these ways, and may close them. */
    @WireName("indexer.find-pins")
    public record Find(String token, List<String> prefixes, boolean close) implements Request<Listing> {}

    /** Only those whose home this is. */
    public record Listing(List<Listed> pins) {}

    public record Listed(String key, String home, long createdMillis, long keepMillis) {}

    public static Failure missing() {
        return missing("the scroll or point in time has expired, was closed, outgrew its limits,"
                + " or was on an indexer that has restarted or given up its partition");
    }

    public static Failure missing(String reason) {
        return new Failure(Failure.Kind.NOT_FOUND, "No search context found: " + reason)
                .as("search_context_missing_exception");
    }
}
