package dev.shardlog.reader;

import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A writer asks an indexer how far it has come in some shards, to pace their feeds. */
@Compact
@WireName("indexer.ask-progress")
public record AskProgress(List<Integer> shards) implements Request<AskProgress.Report> {
    /**
     * @param busy whether the copy has writes in hand to apply, and is not waiting for the log or the metadata
     * @param hasTextBacklog whether enough text waits to be indexed that a slower feed would make searches fresher
     * @param isShortOfRoom whether that text nearly fills its buffer. A full one would stop the applying, and so prices too
     * @param recovering whether it is catching up after a fault
     * @param passing null unless writes have overtaken the shard's position
     */
    public record Progress(
            int shard,
            long applied,
            long searchable,
            boolean busy,
            boolean hasTextBacklog,
            boolean isShortOfRoom,
            boolean recovering,
            @Since(value = 6, hint = true) @Nullable Passing passing) {
        public Progress ofPassingWrites() {
            return passing == null
                    ? this
                    : new Progress(
                            shard,
                            passing.applied(),
                            passing.searchable(),
                            busy,
                            hasTextBacklog,
                            isShortOfRoom,
                            recovering,
                            null);
        }
    }

    /** How far a copy has come in all indexes but those whose writes it has skipped. */
    @Compact
    public record Passing(long applied, long searchable, List<String> skipped) {}

    /** @param opening the shards whose copy is being fetched or opened, or is warming up, and so has no progress to tell yet */
    @Compact
    public record Report(
            List<Progress> shards,
            @Since(value = 6, hint = true) List<Integer> opening) {}
}
