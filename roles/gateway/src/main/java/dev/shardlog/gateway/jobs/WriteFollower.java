package dev.shardlog.gateway.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.jobs.Job;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.documents.writes.Provenance;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Logs the writes of a reload's source again for its target, each once and in order, so that they change the file's documents.
 * One whose sender was told that it changed nothing is left out, and the others' conditions are not asked again. Only
 * what a client has asked for is repeated; see {@link Provenance}.
 *
 * <p>An {@code add} must not be repeated, so a runner first reads what its forerunners have logged past the stored progress.
 */
final class WriteFollower extends Follower {
    /** The most that one round weighs. It has fewer writes than one request may. */
    private static final int ROUND_BYTES = 4 << 20;

    private static final int BYTES_PER_WRITE = 128;
    private static final int REQUESTS_AT_ONCE = 4;
    private static final int SHARDS_JUDGED_AT_ONCE = 64;

    /** The release that brought these rules was the first to note when an alias moves. */
    private static final int RULES_OF_DATED_MOVES = 6;

    /** The records of one index that a round has read, by shard. */
    private static final class Stretch {
        final Map<Integer, List<LogRecord>> records = new TreeMap<>();
        long bytes;

        void add(LogRecord record, int shard) {
            records.computeIfAbsent(shard, first -> new ArrayList<>()).add(record);
            Write write = record.write();
            bytes += BYTES_PER_WRITE + 2L * write.id().length() + write.doc().length + write.conditions().length;
        }

        boolean isFull() {
            return bytes >= ROUND_BYTES;
        }

        List<Integer> shards() {
            return List.copyOf(records.keySet());
        }

        List<LogRecord> of(int shard) {
            return records.getOrDefault(shard, List.of());
        }
    }

    private final String alias;
    private final String source;
    private final String loader;
    private final LoggedAlready logged;
    private final PastRefusals refusals;
    private final CompletableFuture<?> resumed;
    private long[] read;

    /** By shard, a position beyond every write to the target so far. */
    private final long[] written;

    WriteFollower(JobRun run, TargetWriter writer, String alias, Job.Reload from) {
        super(run, writer);
        this.alias = alias;
        this.source = Names.nameOf(run.order.source());
        this.loader = from.loader();
        this.read = from.read().clone();
        this.written = from.written().clone();
        this.logged = new LoggedAlready(source, read.length);
        this.refusals = new PastRefusals(run);
        this.resumed = run.persist(around::settledTails)
                .thenCompose(tails -> around.repeat(
                        () -> behind(written, tails).isEmpty() ? completedFuture(false) : countLogged(tails)));
        around.loop().detach(resumed);
    }

    private CompletableFuture<Boolean> countLogged(long[] tails) {
        return withRoom(() -> {
            Stretch found = new Stretch();
            return read(written, tails, found::isFull, (record, shard) -> {
                        if (record.write().index().equals(run.name)) {
                            logged.add(record.write());
                            found.add(record, shard);
                        }
                    })
                    .thenCompose(all -> around.forEach(
                            found.shards(), SHARDS_JUDGED_AT_ONCE, shard -> requireTaken(shard, found.of(shard))))
                    .thenApply(taken -> true);
        });
    }

    /** It waits for room, but never repeats the step. */
    private <T> CompletableFuture<T> withRoom(Supplier<CompletableFuture<T>> step) {
        return run.persist(() -> writer.memory.takeToCopy(ROUND_BYTES)).thenCompose(room -> room.during(step));
    }

    @Override
    long[] positions() {
        return read;
    }

    @Override
    CompletableFuture<Integer> round(long[] stops) {
        return resumed.thenCompose(ready -> withRoom(() -> {
            long[] next = read.clone();
            Stretch stretch = new Stretch();
            Map<Integer, List<Write>> byRequest = new TreeMap<>();
            return read(next, stops, stretch::isFull, (record, shard) -> {
                        run.replayed++;
                        if (isForSource(record)) {
                            stretch.add(record, shard);
                        }
                    })
                    .thenCompose(all -> around.forEach(
                            stretch.shards(),
                            SHARDS_JUDGED_AT_ONCE,
                            shard -> repeatsOf(shard, stretch.of(shard))
                                    .thenAccept(writes -> byRequest
                                            .computeIfAbsent(shard % REQUESTS_AT_ONCE, first -> new ArrayList<>())
                                            .addAll(writes))))
                    .thenCompose(judged -> stretch.shards().isEmpty() ? Done.now() : carryFields())
                    .thenCompose(
                            carried -> around.forEach(List.copyOf(byRequest.values()), REQUESTS_AT_ONCE, this::send))
                    .thenApply(sent -> {
                        advance(next, stops);
                        return byRequest.values().stream().mapToInt(List::size).sum();
                    });
        }));
    }

    /** Left to itself, the target would type a new field by whichever repeat it applies first. */
    private CompletableFuture<Done> carryFields() {
        return run.persist(() -> around.documents()
                .awaitApplied(List.of(source, run.name))
                .thenCompose(applied -> around.metadata().sync())
                .thenCompose(state -> run.laterFields(state)
                        .aheadOfWrites()
                        .map(command -> around.metadata()
                                .commit(command)
                                .exceptionally(Access::retryConflict)
                                .thenApply(after -> Done.DONE))
                        .orElseGet(Done::now)));
    }

    private boolean isForSource(LogRecord record) {
        Write write = record.write();
        if (record.rules() < RULES_OF_DATED_MOVES
                && AliasHistory.movedAtMicros(around.state(), alias) == AliasHistory.UNDATED) {
            throw Failure.invalid("that time is before the upgrade, and [" + alias
                    + "] may have stood for another index then; give a later one");
        }
        if (!write.index().equals(source)) {
            return false;
        }
        if (write.op() == Op.DROP) {
            throw Failure.invalid("an earlier index [" + source + "] was deleted after that time; give a later one");
        }
        return write.op().isForDocument()
                && Conditions.canApplyIn(record, run.order.source())
                && Provenance.of(record) != Provenance.REWRITE;
    }

    /** What is still to be sent for these records of one shard. */
    private CompletableFuture<List<Write>> repeatsOf(int shard, List<LogRecord> records) {
        return declinedAmong(shard, records).thenApply(declined -> {
            List<Write> writes = new ArrayList<>();
            for (LogRecord record : records) {
                if (!declined.containsKey(record.position())) {
                    if (Provenance.of(record) == Provenance.COPY) {
                        throw Failure.invalid("documents were copied into [" + source + "] at "
                                + JobPlanner.spell(record.timestamp())
                                + ", and may be older than the file's; use a file from after that copy has ended");
                    }
                    Write again = Conditions.granted(record).to(run.name);
                    if (!logged.take(again)) {
                        writes.add(again);
                    }
                }
            }
            return writes;
        });
    }

    private CompletableFuture<Map<Long, Outcome.Kind>> declinedAmong(int shard, List<LogRecord> records) {
        List<LogRecord> asking = records.stream()
                .filter(record -> !Conditions.asksNothing(record.write()))
                .toList();
        return asking.isEmpty() ? completedFuture(Map.of()) : refusals.among(shard, asking);
    }

    private CompletableFuture<?> send(List<Write> writes) {
        return writer.writeOnce(writes).thenCompose(sent -> {
            Stretch doubted = new Stretch();
            IntStream.range(0, writes.size()).forEach(place -> {
                Ack ack = sent.acks().get(place);
                Outcome outcome = sent.outcomes().get(place);
                written[ack.shard()] = Math.max(written[ack.shard()], ack.position() + 1);
                if (outcome.isRefusal() || !outcome.isKnown()) {
                    doubted.add(new LogRecord(ack.position(), ack.timestamp(), writes.get(place)), ack.shard());
                }
            });
            return around.forEach(doubted.shards(), 1, shard -> requireTaken(shard, doubted.of(shard)));
        });
    }

    /** The sender of a write that asks something was told that it fits. That its document is gone is only a rejection. */
    private CompletableFuture<Done> requireTaken(int shard, List<LogRecord> repeats) {
        return declinedAmong(shard, repeats).thenApply(declined -> {
            for (LogRecord record : repeats) {
                if (declined.getOrDefault(record.position(), Outcome.Kind.NOT_FOUND) != Outcome.Kind.NOT_FOUND) {
                    throw Failure.invalid("a later write to " + JobViews.placeOf(shard, record.position())
                            + " does not fit the file's document, or the mapping of [" + run.name + "]");
                }
            }
            return Done.DONE;
        });
    }

    /** The progress stands still while writes lie in the log that belong to positions beyond it. */
    private void advance(long[] next, long[] stops) {
        read = next;
        if (logged.isSettled()) {
            Arrays.setAll(written, shard -> Math.max(written[shard], next[shard]));
            run.reload = new Job.Reload(loader, next.clone(), written.clone());
        } else if (behind(next, stops).isEmpty()) {
            throw Failure.invalid("something else has written to [" + run.name + "] meanwhile");
        }
    }
}
