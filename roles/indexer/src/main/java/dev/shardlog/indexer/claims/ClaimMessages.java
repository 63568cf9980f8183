package dev.shardlog.indexer.claims;

import dev.shardlog.documents.writes.FieldClaims;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What indexers ask each other before they propose a field. */
public final class ClaimMessages {
    static final int LEVEL = 6;

    private ClaimMessages() {}

    /**
     * What the asker wants to know of every partition.
     *
     * @param version of the metadata, at which all these scopes have the mappings that the asker has
     * @param untilMicros writes that are later in order do not matter
     * @param mostBytes how large a report may be. One that is cut says from where on it knows nothing
     */
    public record Subject(List<String> scopes, long version, long untilMicros, long mostBytes) {}

    /**
     * The same, of one partition.
     *
     * @param tails by shard of the partition, where the writes that matter end
     * @param applied by shard, what the asker's own copies have applied
     */
    public record Question(Subject subject, Map<Integer, Long> tails, Map<Integer, Long> applied) {}

    /** To any indexer, since the answer takes only the log and the metadata. */
    @Since(LEVEL)
    @WireName("indexer.ask-claims")
    public record Ask(Question question, long waitMillis) implements Request<Told> {}

    /**
     * @param report null if the log is still being read, and the question should be asked again
     * @param advanced whether a page was read during the wait
     */
    public record Told(FieldClaims.@Nullable Report report, boolean advanced) {}
}
