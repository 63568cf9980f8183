package dev.shardlog.documents.writes;

import dev.shardlog.runtime.Failure;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** The line between what is a record's fault and what is a replica's. Only what passes through here rejects a write. */
final class Verdicts {
    private static final Logger LOG = LoggerFactory.getLogger(Verdicts.class);

    private Verdicts() {}

    /**
     * Runs a step that reads nothing but a record, a document and a mapping, and so ends alike on every replica. Whatever
     * exception it throws becomes a {@link Failure}: stopping would only meet the same record again. An error, such as a
     * full heap, is the replica's own and passes.
     */
    static <T extends @Nullable Object> T ofRecord(Supplier<T> step) {
        try {
            return step.get();
        } catch (Failure refused) {
            throw refused;
        } catch (JacksonException malformed) {
            throw Failure.invalid(malformed.getOriginalMessage().replaceFirst(", from `.*`", ""));
        } catch (RuntimeException bug) {
            LOG.error("a write is rejected because of a bug", bug);
            throw Failure.invalid("an internal error: " + bug.getClass().getName());
        }
    }
}
