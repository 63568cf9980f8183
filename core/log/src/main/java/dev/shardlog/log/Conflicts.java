package dev.shardlog.log;

import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a sender is told whose sequence the producer table has with other content. */
final class Conflicts {
    private Conflicts() {}

    /**
     * By later aliases, a numbered request may have brought other content under the same sequence, so its sender has to look
     * again. A pipeline's conflict can only be an entry whose receipt is gone, and {@code STALE} would deny that it is logged.
     * An entry that is not released proves no conflict: a later owner may have logged this one in its place.
     */
    static Verdict verdict(Entry entry, @Nullable Verdict refusal, BooleanSupplier isRivalPending) {
        if (entry.window() == 0
                && (refusal == Verdict.STALE || refusal == Verdict.OVERLOADED || refusal == Verdict.FENCED)) {
            return refusal;
        }
        return entry.window() == 0 && isRivalPending.getAsBoolean() ? Verdict.OUT_OF_ORDER : Verdict.CONFLICT;
    }
}
