package dev.shardlog.documents.writes;

import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import org.jspecify.annotations.Nullable;

/** What can be wrong with a write by itself. Clients check all this, but a writer logs whatever a binary client sends. */
final class Flaws {
    private Flaws() {}

    /**
     * Null if there is none.
     *
     * @param validIndex whether its index's name is known to be valid
     */
    static @Nullable String of(Write write, boolean validIndex) {
        try {
            if (!validIndex) {
                WriteRules.checkIndex(write.index());
            }
            if (write.id().length() > Limits.ID_BYTES / 3) {
                WriteRules.checkId(write.id());
            }
            if (write.op() == Op.DROP) {
                var _ = Drops.generationOf(write);
            }
            return null;
        } catch (Failure refused) {
            return refused.getMessage();
        }
    }
}
