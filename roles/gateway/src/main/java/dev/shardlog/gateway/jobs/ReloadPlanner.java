package dev.shardlog.gateway.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.jobs.Job;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.query.names.IndexClient;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes a reload's two orders: one makes the index that a client is to fill, and the other says that it is filled. */
record ReloadPlanner(JobContext around, JobPlanner planner) {
    private static final int LONGEST_LOADER = 255;

    record Asked(String alias, long sinceMicros, String target, String loader) {
        Asked {
            WriteRules.checkIndex(alias);
            WriteRules.checkIndex(target);
            if (loader.length() > LONGEST_LOADER) {
                throw Failure.invalid("'loader' has at most " + LONGEST_LOADER + " characters");
            }
        }
    }

    /** The same order finds its job, also once that is done. While it is loading, the asker becomes its loader. */
    CompletableFuture<Job> begin(IndexClient indexes, Asked asked) {
        return around.documents().stateAfterWrites().thenCompose(state -> {
            Job known = known(state, asked);
            if (known != null) {
                return known.stage() != Job.Stage.LOADING
                        ? completedFuture(known)
                        : planner.commit(indexes, asked.target, change -> takeOver(change, asked));
            }
            long nowMicros = around.metadata().nowMicros();
            if (asked.sinceMicros
                    < nowMicros
                            - TimeUnit.MILLISECONDS.toMicros(state.settings().retentionMillis())) {
                throw JobPlanner.outsideRetention(state, "the cluster's time is " + JobPlanner.spell(nowMicros));
            }
            String source = create(new NameChange(state), asked);
            return around.settledTails()
                    .thenCompose(tails -> around.documents().awaitApplied().thenApply(applied -> tails))
                    .thenCompose(tails -> planner.findStops(Names.nameOf(source), tails, asked.sinceMicros, nowMicros))
                    .thenCompose(stops ->
                            planner.commit(indexes, asked.target, change -> add(change, asked, source, stops)));
        });
    }

    private void add(NameChange change, Asked asked, String source, long[] stops) {
        ClusterState state = change.before();
        if (!source.equals(create(change, asked))) {
            throw Failure.conflict("the alias [" + asked.alias + "] has just been changed");
        }
        planner.requireKept(state, stops, asked.sinceMicros);
        for (int shard : state.shardNumbers()) {
            if (Job.hasGapFrom(state.shard(shard), stops[shard])) {
                throw Failure.invalid("shard " + shard + " has a gap after that time, whose writes cannot be replayed");
            }
        }
        JobPlanner.requireNoJobOn(state, source);
        if (wasFilledSince(state, source, asked.sinceMicros, stops)) {
            throw Failure.invalid(
                    "a job has filled [" + Names.nameOf(source)
                            + "] after that time, from an index whose writes cannot be replayed; use a file from after that job");
        }
        String target = Names.presentScope(state, asked.target);
        planner.add(
                change,
                new Job.Order(source, target, asked.alias, asked.sinceMicros, stops, stops),
                new Job.Reload(asked.loader, stops, stops));
    }

    /** It spares the load of a file that the copies in the log would fail. Only this shows the rows of an earlier reload. */
    private static boolean wasFilledSince(ClusterState state, String scope, long sinceMicros, long[] stops) {
        Job job = Job.of(state, Names.nameOf(scope));
        return AliasHistory.filledAtMicros(state, scope) > sinceMicros
                || (job != null
                        && job.order().target().equals(scope)
                        && job.progress().documents() > 0
                        && IntStream.range(0, stops.length)
                                .allMatch(shard -> stops[shard] <= job.order().tails()[shard]));
    }

    /** Returns the source's scope. */
    private String create(NameChange change, Asked asked) {
        ClusterState state = change.before();
        String source = JobPlanner.indexOf(state, asked.alias);
        long movedMicros = AliasHistory.movedAtMicros(state, asked.alias);
        if (movedMicros > asked.sinceMicros) {
            throw Failure.invalid("[" + asked.alias + "] stood for another index until " + JobPlanner.spell(movedMicros)
                    + ", whose writes cannot be replayed; use a file from after that");
        }
        Mappings mappings = around.documents().access.mappings;
        Mapping original = requireNonNull(mappings.find(state, source));
        change.create(mappings, asked.target, Declaration.ofCopy(original));
        // A change before this commit would be neither in the copy nor later than it.
        change.include(new Command.Put(Map.of(Mappings.INDEXES + source, original.version()), Map.of(), List.of()));
        return source;
    }

    private static void takeOver(NameChange change, Asked asked) {
        Job job = found(change.before(), asked);
        if (job.stage() == Job.Stage.LOADING) {
            long[] stops = job.order().stops();
            change.include(job.with(new Job.Reload(asked.loader, stops, stops)).replacing(change.before()));
        }
    }

    /** Every row of the file must have been acknowledged. The same order finds its job. */
    CompletableFuture<Job> finishLoad(IndexClient indexes, Asked asked) {
        return around.documents().access.read(state -> found(state, asked)).thenCompose(known -> {
            if (known.stage() != Job.Stage.LOADING) {
                return completedFuture(known);
            }
            return planner.count(asked.target)
                    .thenCompose(documents -> around.tails()
                            .thenCompose(tails -> planner.commit(
                                    indexes, asked.target, change -> follow(change, asked, documents, tails))));
        });
    }

    private static void follow(NameChange change, Asked asked, long documents, long[] tails) {
        ClusterState state = change.before();
        Job job = found(state, asked);
        if (job.stage() != Job.Stage.LOADING) {
            return;
        }
        if (!requireNonNull(job.reload()).loader().equals(asked.loader)) {
            throw Failure.conflict("a later run is loading [" + asked.target + "]");
        }
        if (documents == 0) {
            throw Failure.invalid("[" + asked.target + "] has no documents");
        }
        Job.Progress loaded =
                new Job.Progress(state.shardNumbers(), job.progress().needed(), documents, 0, "");
        change.fence(asked.target);
        change.include(job.at(Job.Stage.FOLLOWING, loaded)
                .with(new Job.Reload(asked.loader, job.order().stops(), tails))
                .replacing(state));
    }

    /** Deletes the index of a reload that is still loading. Unlike a plain deletion, it cannot hit one that has got the alias. */
    CompletableFuture<Job> cancel(IndexClient indexes, String target) {
        WriteRules.checkIndex(target);
        return planner.commit(indexes, target, change -> {
            ClusterState state = change.before();
            Job job = Job.of(state, target);
            if (job == null || (job.stage() != Job.Stage.LOADING && job.stage() != Job.Stage.FAILED)) {
                throw Failure.conflict("no reload is loading [" + target + "]");
            }
            if (job.stage() == Job.Stage.LOADING) {
                if (Names.presentScope(state, target).equals(job.order().target())) {
                    change.delete(target);
                }
                change.include(job.failed("it was cancelled").replacing(state));
            }
        });
    }

    private static Job found(ClusterState state, Asked asked) {
        Job job = known(state, asked);
        if (job == null) {
            Job ended = Job.of(state, asked.target);
            String why = ended == null ? null : ended.hasEnded() ? ended.failure() : ended.obstacle(state);
            throw Failure.conflict("no such reload is filling [" + asked.target + "]"
                    + (why == null || why.isEmpty() ? "" : ": " + why));
        }
        return job;
    }

    /** The job of this order, if it runs, or if it is done and the alias is still where it put it. */
    private static @Nullable Job known(ClusterState state, Asked asked) {
        Job job = Job.of(state, asked.target);
        if (job == null
                || job.reload() == null
                || !asked.alias.equals(job.order().alias())
                || job.order().atMicros() != asked.sinceMicros) {
            return null;
        }
        boolean stands =
                job.stage() == Job.Stage.DONE && job.order().target().equals(Job.onlyScopeOf(state, asked.alias));
        return stands ? job : JobPlanner.running(state, asked.target);
    }
}
