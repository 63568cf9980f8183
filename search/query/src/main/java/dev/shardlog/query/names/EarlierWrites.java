package dev.shardlog.query.names;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.PossibleFields;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;

/**
 * Waits for what acknowledged writes do to one index's mapping, so that no later declaration overtakes them. While the indexers are
 * away or behind, a short log can show that there are no such writes. It lives on a loop.
 */
final class EarlierWrites {
    /** Among paths, it stands for all. */
    static final String ANY_FIELD = "";

    private static final Duration BEFORE_READING = Duration.ofSeconds(1);
    private static final long MOST_RECORDS = 200_000;

    /** A page is at least one block, which may have 16 MiB. */
    private static final int PAGES_AT_ONCE = 2;

    private record Page(int records, boolean written) {}

    private final MemoryQueue reads;
    private final Access access;
    private final DocumentClient documents;
    private final IndexClient.Log log;

    EarlierWrites(DocumentClient documents, IndexClient.Log log) {
        this.access = documents.access;
        this.documents = documents;
        this.reads = new MemoryQueue(access.loop, PAGES_AT_ONCE);
        this.log = log;
    }

    /**
     * Completes once the writes that were acknowledged before the call have been applied somewhere, if they could make or widen one of
     * these fields, or need their room.
     */
    CompletableFuture<Done> awaitFields(Mapping mapping, Set<String> paths) {
        Set<String> all = new HashSet<>(mapping.fields().keySet());
        all.addAll(paths);
        return await(mapping.name(), record -> {
            Set<String> made;
            try {
                made = PossibleFields.of(mapping, record).stream()
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet());
            } catch (Failure | JacksonException misfit) {
                // Only a replica can tell.
                return true;
            }
            all.addAll(made);
            return (all.size() > Mapping.MAX_FIELDS || paths.contains(ANY_FIELD))
                    ? !made.isEmpty()
                    : !Collections.disjoint(paths, made);
        });
    }

    private CompletableFuture<Done> await(String index, Predicate<LogRecord> matters) {
        CompletableFuture<Done> result = new CompletableFuture<>();
        Loop.Timer reading = access.loop.schedule(
                BEFORE_READING,
                () -> access.loop.detach(access.tailsOf(access.metadata.state().shardNumbers())
                        .thenCompose(tails -> new Scan(index, matters, tails, result).start())));
        access.loop.when(documents.awaitApplied(List.of(index)), result::complete, result::completeExceptionally);
        access.loop.after(result, reading::cancel);
        return result;
    }

    /** Reads what no snapshot covers, one page at a time, and completes the result if that has no write that matters. */
    private final class Scan {
        private final ClusterState state = access.metadata.state();
        private final String index;
        private final Predicate<LogRecord> matters;
        private final Map<Integer, Long> tails;
        private final CompletableFuture<Done> result;

        Scan(String index, Predicate<LogRecord> matters, Map<Integer, Long> tails, CompletableFuture<Done> result) {
            this.matters = matters;
            this.index = index;
            this.tails = tails;
            this.result = result;
        }

        CompletableFuture<Boolean> start() {
            long records = state.shardNumbers().stream()
                    .mapToLong(shard -> Math.max(0, Access.tailIn(tails, shard) - covered(shard)))
                    .sum();
            return records > MOST_RECORDS ? completedFuture(false) : read(0, covered(0));
        }

        private long covered(int shard) {
            return Subscription.indexed(state, shard);
        }

        private CompletableFuture<Boolean> read(int shard, long from) {
            if (result.isDone()) {
                return completedFuture(false);
            }
            if (from < Access.tailIn(tails, shard)) {
                return reads.take(1)
                        .thenCompose(turn -> Done.now()
                                .thenCompose(ready ->
                                        result.isDone() ? completedFuture(List.<LogRecord>of()) : log.read(shard, from))
                                .thenApply(page -> new Page(page.size(), isWritten(page)))
                                .whenComplete((page, error) -> turn.release()))
                        .thenComposeAsync(
                                page -> page.written() ? completedFuture(false) : read(shard, from + page.records()),
                                access.loop);
            }
            if (shard + 1 == state.shards().size()) {
                return completedFuture(result.complete(Done.DONE));
            }
            return completedFuture(shard + 1).thenComposeAsync(next -> read(next, covered(next)), access.loop);
        }

        private boolean isWritten(List<LogRecord> page) {
            return page.stream().anyMatch(record -> record.write().index().equals(index) && matters.test(record));
        }
    }
}
