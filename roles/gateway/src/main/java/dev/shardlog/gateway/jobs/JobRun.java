package dev.shardlog.gateway.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.jobs.Job;
import dev.shardlog.documents.mapping.LaterFields;
import dev.shardlog.documents.mapping.Likeness;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.query.names.IndexClient;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's attempt to finish a {@link Job}. It claims the job by a change of names that fences the target, so nothing that an
 * earlier runner has sent can be logged after its own writes. It lives on the loop.
 *
 * <pre>
 * claim ─▶ copy ─┬─ restore ─▶ refresh ─▶ done
 *                └─ reindex ─▶ follow, until near the tails ─▶ hold the alias, follow to the end, refresh ─▶ swap and done
 * </pre>
 *
 * A reload is a reindex whose copy has been made by a client. Only a failure that is {@code INVALID} fails the job. Any other ends this run, and the next one claims it anew.
 */
final class JobRun {
    private static final Logger LOG = LoggerFactory.getLogger(JobRun.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    /** A round that has taken longer has left too much for the feed to wait for. */
    private static final Duration SHORT_ROUND = Duration.ofMillis(500);

    /** Rounds of so few documents get no shorter, however slow the backend. */
    private static final int FEW_DOCUMENTS = 1000;

    private static final Duration LONGEST_HOLD = Duration.ofSeconds(4);

    /** After a swap that took too long, the feed gets most of the time. */
    private static final Duration REST = Duration.ofSeconds(15);

    final JobContext around;
    final Job.Order order;
    final String name;

    /** As of the next {@link #tick}. */
    final Set<Integer> copied;

    final long[] needed;
    long documents;
    long replayed;
    String note = "";
    Job.@Nullable Reload reload;

    private final Job found;
    private final Job.Runner self;
    private final TargetWriter writer;
    private CompletableFuture<?> storing = Done.now();
    private boolean ending;
    private boolean stopped;
    private long ownedVersion;

    JobRun(JobContext around, Job found) {
        this.around = around;
        this.found = found;
        this.order = found.order();
        this.name = found.name();
        this.self = new Job.Runner(around.node(), around.loop().random().nextLong());
        this.copied = new TreeSet<>(found.progress().copied());
        this.needed = found.progress().needed().clone();
        this.documents = found.progress().documents();
        this.replayed = found.progress().replayed();
        this.reload = found.reload();
        this.writer = new TargetWriter(this, self);
    }

    /** Whether the target takes whatever the source holds. A reindex into other analysers is held to their limits. */
    boolean analysesAlike() {
        if (order.alias() == null) {
            return true;
        }
        Mappings mappings = around.documents().access.mappings;
        Mapping source = mappings.find(around.state(), order.source());
        Mapping target = mappings.find(around.state(), order.target());
        return source != null && target != null && new Likeness(source, target).analysesAlike();
    }

    JobRun start() {
        around.loop().when(claim().thenCompose(claimed -> work()), done -> stopped = true, this::giveUp);
        return this;
    }

    /** It changes nothing if the job has, since this node found it unattended. */
    private CompletableFuture<Done> claim() {
        long foundAt = around.state().versionOf(found.key());
        return around.indexes()
                .change(
                        change -> {
                            ClusterState state = change.before();
                            if (state.versionOf(found.key()) != foundAt) {
                                throw Failure.conflict("the job has a runner");
                            }
                            String obstacle = found.obstacle(state);
                            if (obstacle == null && found.stage() == Job.Stage.LOADING) {
                                obstacle = "nobody has finished loading its file";
                            }
                            change.fence(name);
                            change.include(
                                    (obstacle == null ? found.runBy(self) : found.failed(obstacle)).replacing(state));
                        },
                        positions -> Done.now());
    }

    private CompletableFuture<?> work() {
        return new FirstCopy(this, writer)
                .run()
                .thenCompose(all -> order.alias() == null ? finishRestore() : followAndSwap());
    }

    private CompletableFuture<Done> finishRestore() {
        return persist(() -> around.refresh(name))
                .thenCompose(searchable -> end(change -> {}, positions -> Done.now()));
    }

    private CompletableFuture<Done> followAndSwap() {
        Follower follower = reload == null
                ? new DocumentFollower(this, writer)
                : new WriteFollower(this, writer, requireNonNull(order.alias()), reload);
        return around.repeat(() -> {
            long startNs = around.loop().nowNs();
            return persist(around::tails).thenCompose(follower::reach).thenCompose(changed -> {
                if (changed > FEW_DOCUMENTS && around.loop().hasElapsed(startNs, SHORT_ROUND)) {
                    return completedFuture(true);
                }
                return persist(() -> around.refresh(name))
                        .thenCompose(warm -> persist(around::tails))
                        .thenCompose(follower::reach)
                        .thenCompose(near -> swap(follower));
            });
        });
    }

    /** Returns whether it has to be tried again. A search of the alias must find afterwards all that it could before. */
    private CompletableFuture<Boolean> swap(Follower follower) {
        Consumer<NameChange> plan = change -> {
            if (reload != null) {
                change.include(laterFields(change.before()).carryOver());
            }
            change.swapToCopy(Names.nameOf(order.source()), name);
        };
        IndexClient.HeldStep lastRound = positions -> around.loop()
                .within(
                        LONGEST_HOLD,
                        "copying the last writes",
                        follower.reach(JobContext.byShard(positions)).thenCompose(all -> around.refresh(name)))
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    // Trying again at once would keep the feed waiting.
                    throw failure.isTransient() ? Failure.conflict(failure.getMessage()) : failure;
                });
        return end(plan, lastRound).thenApply(swapped -> false).exceptionallyCompose(error -> {
            Failure failure = Failure.of(error);
            if (failure.kind() == Failure.Kind.INVALID || !isOwned()) {
                throw failure;
            }
            ending = false;
            note = "the swap will be tried again: " + failure.getMessage();
            return around.loop().sleep(REST).thenApply(rested -> true);
        });
    }

    /** A reload's target has the mapping from when it was ordered, so the swap alone would undo a later change. */
    LaterFields laterFields(ClusterState state) {
        Mappings mappings = around.documents().access.mappings;
        var _ = owned(state);
        return new LaterFields(
                state,
                requireNonNull(mappings.find(state, order.source())),
                requireNonNull(mappings.find(state, order.target())));
    }

    /** Stores that it is done, in one commit with a change of names. */
    private CompletableFuture<Done> end(Consumer<NameChange> plan, IndexClient.HeldStep step) {
        ending = true;
        return storing.thenCompose(stored -> around.indexes()
                .change(
                        change -> {
                            Job job = owned(change.before());
                            plan.accept(change);
                            change.include(job.at(Job.Stage.DONE, progress()).replacing(change.before()));
                        },
                        step));
    }

    private Job owned(ClusterState state) {
        Job job = Job.of(state, name);
        if (stopped || job == null || !job.runner().equals(self) || job.hasEnded() || job.obstacle(state) != null) {
            throw Failure.conflict("the job has ended, or has another runner");
        }
        return job;
    }

    /** By this node's state. */
    boolean isOwned() {
        ClusterState state = around.state();
        try {
            if (stopped || state.version() != ownedVersion) {
                var _ = owned(state);
                ownedVersion = state.version();
            }
            return true;
        } catch (Failure lost) {
            return false;
        }
    }

    /** Repeats an attempt while it fails transiently and the job is this run's. */
    <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> attempt) {
        return around.loop().retry(RETRY_PAUSE, this::isOwned, () -> {
            if (!isOwned()) {
                throw Failure.conflict("the job has ended, or has another runner");
            }
            return attempt.get().whenComplete((result, error) -> {
                if (error != null) {
                    note = Failure.of(error).getMessage();
                }
            });
        });
    }

    /** Stores its progress, and returns whether it goes on. */
    boolean tick() {
        if (!ending && storing.isDone() && isOwned()) {
            ClusterState state = around.state();
            Job.Stage stage =
                    copied.size() == needed.length && order.alias() != null ? Job.Stage.FOLLOWING : Job.Stage.COPYING;
            store(owned(state).at(stage, progress()).with(reload), state);
            note = "";
        }
        return !stopped;
    }

    private void store(Job job, ClusterState seen) {
        CompletableFuture<Done> settled = new CompletableFuture<>();
        around.loop().after(around.metadata().commit(job.replacing(seen)), () -> settled.complete(Done.DONE));
        storing = settled;
    }

    private Job.Progress progress() {
        return new Job.Progress(List.copyOf(copied), needed.clone(), documents, replayed, ending ? "" : note);
    }

    private void giveUp(Failure failure) {
        ending = true;
        around.loop().after(storing, () -> {
            if (isOwned()) {
                LOG.warn("the job that fills [{}] has stopped: {}", name, failure.getMessage());
                if (failure.kind() == Failure.Kind.INVALID) {
                    Job job = owned(around.state());
                    store(job.at(job.stage(), progress()).failed(failure.getMessage()), around.state());
                }
            }
            around.loop().after(storing, () -> stopped = true);
        });
    }
}
