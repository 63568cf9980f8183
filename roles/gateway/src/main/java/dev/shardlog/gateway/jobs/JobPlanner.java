package dev.shardlog.gateway.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.WrongDates;
import dev.shardlog.documents.jobs.Job;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.HiddenFields;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.Retirement;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.Searching;
import dev.shardlog.query.model.HiddenCopy;
import dev.shardlog.query.names.IndexClient;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Periods;
import dev.shardlog.runtime.Principal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks the order for a restore or a reindex, and stores its {@link Job}. An order that is refused changes nothing. */
final class JobPlanner {
    /** Writers' clocks may be this far ahead of a gateway's. */
    private static final long TOLERATED_SKEW_MICROS = 5_000_000;

    private static final int MOST_RUNNING = 4;
    private static final int MOST_ENDED = 32;

    private final JobContext around;
    private final Searching searching;

    JobPlanner(JobContext around, Searching searching) {
        this.around = around;
        this.searching = searching;
    }

    /** Creates {@code target} in the commit that stores the job. The same order finds its job while that runs. */
    CompletableFuture<Job> restore(IndexClient indexes, String index, long atMicros, String target) {
        WriteRules.checkIndex(index);
        WriteRules.checkIndex(target);
        return around.documents().stateAfterWrites().thenCompose(state -> {
            Job known = running(state, target);
            if (known != null
                    && known.order().alias() == null
                    && known.order().atMicros() == atMicros
                    && Names.nameOf(known.order().source()).equals(index)) {
                return completedFuture(known);
            }
            long nowMicros = around.metadata().nowMicros();
            var _ = create(new NameChange(state), index, atMicros, target);
            // The target's mapping has to have the fields that these writes add.
            return around.settledTails()
                    .thenCompose(tails -> around.documents().awaitApplied().thenApply(applied -> tails))
                    .thenCompose(tails -> findStops(index, tails, atMicros, nowMicros)
                            .thenCompose(stops -> store(indexes, target, held -> Done.now(), change -> {
                                ClusterState before = change.before();
                                String source = create(change, index, atMicros, target);
                                requireKept(before, stops, atMicros);
                                if (Arrays.stream(stops).allMatch(stop -> stop == 0)) {
                                    throw Failure.invalid(
                                            "[" + index
                                                    + "] had no documents at that time, which is before the cluster's first write");
                                }
                                return new Job.Order(
                                        source, Names.presentScope(before, target), null, atMicros, stops, tails);
                            })));
        });
    }

    /** @param nowMicros the time before the tails were asked for */
    CompletableFuture<long[]> findStops(String index, long[] tails, long atMicros, long nowMicros) {
        FutureWrites future = new FutureWrites(around, tails);
        long aheadMicros = around.metadata().nowMicros() + TOLERATED_SKEW_MICROS;
        return future.latestBefore(tails).thenCompose(written -> {
            // A deletion is dated by the shard that is furthest ahead, so it can be later than every write.
            long deleted = Retirement.latestOf(around.state(), index);
            long latest = Math.max(written, deleted);
            boolean isAhead = latest > aheadMicros;
            if (atMicros > (isAhead ? latest : nowMicros)) {
                throw Failure.invalid("that time is in the future; the cluster's is " + spell(nowMicros));
            }
            List<WrongDates.Span> wrong = new ArrayList<>();
            // A time that has not come yet can only be meant as a timestamp.
            if (atMicros <= aheadMicros) {
                wrong.addAll(WrongDates.of(around.state()).spans());
                if (isAhead) {
                    wrong.add(new WrongDates.Span(aheadMicros, latest));
                }
            }
            return new InstantFinder(around, atMicros)
                    .find(tails)
                    .thenCompose(stops -> wrong.isEmpty()
                            ? completedFuture(stops)
                            : future.nextAfter(stops)
                                    .thenCompose(next -> future.latestBefore(stops)
                                            .thenApply(last -> {
                                                if (last != atMicros) {
                                                    wrong.forEach(span -> requireLater(span, next, written, deleted));
                                                }
                                                return stops;
                                            })));
        });
    }

    /**
     * Refuses to leave out writes with wrong dates, unless one that is dated before them all is left out too.
     *
     * @param next the timestamps of each shard's first write that would be left out
     */
    private static void requireLater(WrongDates.Span wrong, NavigableSet<Long> next, long written, long deleted) {
        if (!next.isEmpty() && wrong.contains(next.first())) {
            throw Failure.invalid("the date was once ahead, so writes since then are dated up to "
                    + spell(Math.min(written, wrong.untilMicros()))
                    + ", and may have come before that time. Give that date for all of them, or a record's exact timestamp"
                    + (wrong.contains(deleted)
                            ? ". The index was deleted as of " + spell(deleted)
                                    + "; an earlier date gives that index, and this one its successor"
                            : ""));
        }
    }

    /** Returns the source's scope. */
    private String create(NameChange change, String index, long atMicros, String target) {
        ClusterState state = change.before();
        Mappings mappings = around.documents().access.mappings;
        String scope = Retirement.scopeAt(state, index, atMicros);
        if (scope == null) {
            throw Names.isAlias(state, index)
                    ? Failure.invalid("[" + index + "] is an alias; name the index that it stood for at that time")
                    : Names.noSuchIndex(index);
        }
        Mapping source = requireNonNull(mappings.find(state, scope));
        change.create(mappings, target, Declaration.ofCopy(source));
        return scope;
    }

    void requireKept(ClusterState state, long[] stops, long atMicros) {
        Origins origins = Origins.withSnapshots(state, around.metadata().nowMicros());
        if (state.shardNumbers().stream().anyMatch(shard -> origins.mayHavePassed(shard, stops[shard], atMicros))) {
            throw outsideRetention(state, "cleanup has passed it");
        }
        try {
            var _ = origins.of(state.shardNumbers(), stops, atMicros);
        } catch (Failure lacking) {
            throw outsideRetention(state, lacking.getMessage());
        }
    }

    static Failure outsideRetention(ClusterState state, String why) {
        return Failure.invalid("that time is outside the retention of "
                + Periods.spell(state.settings().retentionMillis()) + ": " + why
                + (Bases.areKept(state)
                        ? ""
                        : ". Under a retention below " + Periods.spell(Bases.LEAST_RETENTION.toMillis())
                                + ", no earlier snapshots are kept"));
    }

    /** The same order finds its job while that runs. */
    CompletableFuture<Job> reindex(IndexClient indexes, String alias, String target, Principal caller) {
        WriteRules.checkIndex(alias);
        WriteRules.checkIndex(target);
        return around.documents().stateAfterWrites().thenCompose(state -> {
            Job known = running(state, target);
            if (known != null && alias.equals(known.order().alias())) {
                return completedFuture(known);
            }
            String source = sourceOf(state, alias, target);
            requireAllowed(state, source, target, caller);
            // It is counted again once no write can follow. The first count spares writers that wait.
            return requireEmpty(target)
                    .thenCompose(empty -> around.tails())
                    .thenCompose(tails -> store(indexes, target, held -> requireEmpty(target), change -> {
                        ClusterState before = change.before();
                        if (!source.equals(sourceOf(before, alias, target))) {
                            throw Failure.conflict("the alias [" + alias + "] has just been changed");
                        }
                        if (!Names.presentScope(before, target).equals(Names.presentScope(state, target))) {
                            throw Failure.conflict("[" + target + "] has just been deleted");
                        }
                        requireAllowed(before, source, target, caller);
                        change.include(HiddenFields.unchanged(before, source));
                        return new Job.Order(
                                source,
                                Names.presentScope(before, target),
                                alias,
                                around.metadata().nowMicros(),
                                pastSnapshots(before, tails),
                                tails);
                    }));
        });
    }

    /** A restore and a reload need no such check, since they copy the mapping. */
    private void requireAllowed(ClusterState state, String source, String target, Principal caller) {
        Mappings mappings = around.documents().access.mappings;
        new HiddenCopy(
                        requireNonNull(mappings.find(state, source)),
                        mappings.find(state, Names.presentScope(state, target)))
                .requireAllowed(caller);
    }

    /** Any later instant will do for a reindex, and a snapshot may have been taken since the tails were. */
    private static long[] pastSnapshots(ClusterState state, long[] tails) {
        return state.shardNumbers().stream()
                .mapToLong(shard -> Math.max(
                        tails[shard],
                        SnapshotPointers.positionOf(
                                state, state.layout().partitionOf(shard).id(), shard)))
                .toArray();
    }

    private static String sourceOf(ClusterState state, String alias, String target) {
        String source = indexOf(state, alias);
        if (!Names.isIndex(state, target)) {
            throw Names.isAlias(state, target)
                    ? Failure.invalid("[" + target + "] is an alias, and a reindex needs an index to fill")
                    : Failure.invalid("there is no index [" + target + "]; create it first, with the new mapping");
        }
        if (Names.nameOf(source).equals(target)) {
            throw Failure.invalid("[" + alias + "] stands for [" + target + "] already");
        }
        requireNoJobOn(state, source);
        return source;
    }

    /** Its scope. */
    static String indexOf(ClusterState state, String alias) {
        String source = Job.onlyScopeOf(state, alias);
        if (source == null) {
            throw Failure.invalid("[" + alias + "] is not an alias of one index that takes its writes");
        }
        return source;
    }

    static void requireNoJobOn(ClusterState state, String source) {
        for (Job other : Job.all(state).values()) {
            if (running(state, other.name()) != null
                    && ((other.order().alias() != null && other.order().source().equals(source))
                            || other.order().target().equals(source))) {
                throw Failure.conflict("the job that fills [" + other.name() + "] has to end first");
            }
        }
    }

    private CompletableFuture<?> requireEmpty(String target) {
        return count(target).thenAccept(documents -> {
            if (documents > 0) {
                throw Failure.invalid("[" + target + "] has documents; a reindex needs an empty index");
            }
        });
    }

    CompletableFuture<Long> count(String index) {
        return around.refresh(index)
                .thenCompose(fresh ->
                        searching.count(index, new SearchParameters(Map.of(), Principal.CLUSTER.name()), new byte[0]))
                .thenApply(reply -> Json.read(reply.json()).required("count").asLong());
    }

    static @Nullable Job running(ClusterState state, String target) {
        Job job = Job.of(state, target);
        return job == null || job.hasEnded() || job.obstacle(state) != null ? null : job;
    }

    /** From its commit on, no client's write to the target is logged. */
    private CompletableFuture<Job> store(
            IndexClient indexes, String target, IndexClient.HeldStep step, Function<NameChange, Job.Order> plan) {
        return commit(indexes, target, step, change -> {
            add(change, plan.apply(change), null);
            change.fence(target);
        });
    }

    CompletableFuture<Job> commit(IndexClient indexes, String target, Consumer<NameChange> plan) {
        return commit(indexes, target, held -> Done.now(), plan);
    }

    private CompletableFuture<Job> commit(
            IndexClient indexes, String target, IndexClient.HeldStep step, Consumer<NameChange> plan) {
        return indexes.change(plan, step).thenApply(stored -> requireNonNull(Job.of(around.state(), target)));
    }

    void add(NameChange change, Job.Order order, Job.@Nullable Reload reload) {
        ClusterState state = change.before();
        Map<String, Long> expected = new TreeMap<>();
        Map<String, byte[]> writes = new TreeMap<>();
        long[] needed = new long[order.stops().length];
        Origins origins = Origins.withSnapshots(state, around.metadata().nowMicros());
        for (Origins.Origin origin : origins.of(state.shardNumbers(), order)) {
            origin.stops().keySet().forEach(shard -> needed[shard] = origin.positionOf(shard));
            if (origin.base() != null) {
                origin.base().pin(state, expected, writes);
            }
        }
        Job job = new Job(
                order,
                Job.Runner.NONE,
                new Job.Progress(List.of(), needed, 0, 0, ""),
                reload == null ? Job.Stage.COPYING : Job.Stage.LOADING,
                "",
                reload);
        List<Job> others = Job.all(state).values().stream()
                .filter(other -> !other.name().equals(job.name()))
                .sorted(Comparator.comparingLong(other -> -state.versionOf(other.key())))
                .toList();
        if (running(state, job.name()) != null) {
            throw Failure.conflict("another job is filling [" + job.name() + "]");
        }
        if (others.stream().filter(other -> !other.hasEnded()).count() >= MOST_RUNNING) {
            throw Failure.conflict(MOST_RUNNING + " restores, reindexes and reloads are running, which is the limit");
        }
        List<String> forgotten = others.stream()
                .filter(Job::hasEnded)
                .skip(MOST_ENDED)
                .map(Job::key)
                .toList();
        change.include(new Command.Put(expected, writes, forgotten));
        change.include(job.replacing(state));
    }

    static String spell(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }
}
