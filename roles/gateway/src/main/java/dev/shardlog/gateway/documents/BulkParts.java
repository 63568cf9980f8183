package dev.shardlog.gateway.documents;

import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/** Logs a bulk that is too large for one request to the log, a part at a time and in order. A swap of an alias does not split it. */
final class BulkParts {
    /** At least what a write's header, its conditions without an upsert, and a generated id take. */
    private static final int OVERHEAD_BYTES = 96;

    private static final int MOST_BYTES_OF_CHAR = 3;

    private BulkParts() {}

    /**
     * It fails only if the first part does, with nothing logged.
     *
     * @param hasTime whether another part may begin
     * @param staysAt the version of the aliases that the parts so far were sent by
     * @param log gives each item an ack or a failure, and returns that version anew. Or it fails without logging any
     */
    static CompletableFuture<Done> logInTurn(
            List<Item> items,
            BooleanSupplier hasTime,
            long staysAt,
            BiFunction<List<Item>, Long, CompletableFuture<Long>> log) {
        List<Item> part = items.subList(0, fitting(items));
        List<Item> rest = items.subList(part.size(), items.size());
        return Done.now().thenCompose(ready -> log.apply(part, staysAt)).thenCompose(version -> {
            if (rest.isEmpty()) {
                return Done.now();
            }
            // A later write must not overtake one that may still land, or that its sender will send again.
            if (!hasTime.getAsBoolean()
                    || part.stream().anyMatch(item -> item.failure != null && item.failure.isTransient())) {
                return CompletableFuture.completedFuture(refuse(
                        rest,
                        new Failure(
                                Failure.Kind.OVERLOADED,
                                "the write is not in the log: those before it took too long")));
            }
            return logInTurn(rest, hasTime, version, log).exceptionally(error -> refuse(rest, Failure.of(error)));
        });
    }

    private static Done refuse(List<Item> items, Failure refusal) {
        items.stream().filter(item -> item.failure == null).forEach(item -> item.failure = refusal);
        return Done.DONE;
    }

    private static int fitting(List<Item> items) {
        int most = Math.min(items.size(), Limits.REQUEST_WRITES);
        long bytes = 0;
        for (int count = 0; count < most; count++) {
            Item item = items.get(count);
            long chars = (long) item.action.name().length() + (item.id == null ? 0 : item.id.length());
            byte[] upsert = item.action.conditions().upsert();
            bytes += item.action.doc().length
                    + (upsert == null ? 0 : upsert.length)
                    + MOST_BYTES_OF_CHAR * chars
                    + OVERHEAD_BYTES;
            if (bytes > Limits.REQUEST_BYTES && count > 0) {
                return count;
            }
        }
        return most;
    }
}
