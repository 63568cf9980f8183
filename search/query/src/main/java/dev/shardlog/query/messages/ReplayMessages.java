package dev.shardlog.query.messages;

import dev.shardlog.cluster.Base;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** How an indexer is asked for an index's documents as they were at some positions of the log. */
public final class ReplayMessages {
    /** The label of a {@code GONE} that says only that the bucket failed to serve a base, which may yet be sound. */
    public static final String UNREADABLE = "unreadable";

    /** A page takes no more documents once it has this much. */
    public static final int PAGE_BYTES = 256 << 10;

    private static final String MAY_BE_SOUND = " (that base may yet be sound)";

    private ReplayMessages() {}

    /** A label does not cross the network, so an indexer puts {@link #UNREADABLE} into the words of its answer. */
    public static Failure asAnswer(Failure failure) {
        return failure.label().equals(UNREADABLE)
                ? new Failure(failure.kind(), failure.getMessage() + MAY_BE_SOUND)
                : failure;
    }

    public static boolean saysUnreadable(Failure answer) {
        return answer.getMessage().endsWith(MAY_BE_SOUND);
    }

    /**
     * @param id new for each attempt, since two replays give their documents in different orders
     * @param job what it is for. An indexer runs one replay at a time, and a later one of the same job takes its place
     * @param base what to start from; null for the start of the log
     * @param stops by shard, the first position that is left out
     */
    public record Task(
            long id, String job, String scope, @Nullable Base base, NavigableMap<Integer, Long> stops) {}

    /**
     * Asks for the pages in turn, from 0, and for each as often as it takes. It fails with {@code GONE} if the base or the log
     * after it cannot be used, with {@code NOT_FOUND} if the replay has to start over, and with {@code INVALID} if none can succeed.
     */
    @WireName("indexer.read-replay")
    public record Read(Task task, int page) implements Request<Page> {}

    public record Source(String id, long version, byte[] json) {}

    /** A deletion whose version the index remembered. The id may have a document again. */
    public record Deleted(String id, long version) {}

    /**
     * @param ready whether it is the page that was asked for. If not, it is empty
     * @param finished the shards whose last document is in this page or an earlier one, and that no earlier one has named
     * @param replayed how many records of the log it took
     */
    public record Page(
            boolean ready, List<Source> documents, List<Deleted> deletions, List<Integer> finished, long replayed) {
        public static final Page PENDING = new Page(false, List.of(), List.of(), List.of(), 0);
    }
}
