package dev.shardlog.gateway.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.FailedBases;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.ReplayMessages;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Has indexers replay the source up to a job's stops, and writes the documents that they find to the target. */
final class FirstCopy {
    private static final int REPLAYS_AT_ONCE = 4;

    /** For each replay. More would only queue before other feeds' writes. */
    private static final int PAGES_IN_FLIGHT = 4;

    /** A page ends with the document that fills it. */
    private static final int LARGEST_PAGE = ReplayMessages.PAGE_BYTES + Limits.DOCUMENT_BYTES;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration SILENCE = Duration.ofSeconds(15);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    private final JobRun run;
    private final JobContext around;
    private final TargetWriter writer;
    private final FailedBases failedBases = new FailedBases();
    private String whyUnusable = "";
    private int attempts;

    FirstCopy(JobRun run, TargetWriter writer) {
        this.run = run;
        this.around = run.around;
        this.writer = writer;
    }

    CompletableFuture<Done> run() {
        return around.repeat(() -> run.persist(this::attempt));
    }

    /** Gives each origin to an indexer once, and returns whether any shard is left. */
    private CompletableFuture<Boolean> attempt() {
        ClusterState state = around.state();
        List<Integer> left = state.shardNumbers().stream()
                .filter(shard -> !run.copied.contains(shard))
                .toList();
        if (left.isEmpty()) {
            return completedFuture(false);
        }
        List<Member> indexers = new ArrayList<>(
                state.members(Role.INDEXER).stream().filter(Member::up).toList());
        if (indexers.isEmpty()) {
            return failedFuture(Failure.retryable("no indexer is up"));
        }
        Collections.rotate(indexers, -attempts++);
        Deque<Member> idle = new ArrayDeque<>(indexers);
        int atOnce = Math.min(REPLAYS_AT_ONCE, idle.size());
        List<Origins.Origin> origins = origins(state, left);
        // One replay gives no documents while it applies the log, and would leave the target's indexers idle.
        List<Origins.Origin> parts = origins.stream()
                .flatMap(origin -> origin.split(Math.ceilDiv(atOnce, origins.size())))
                .toList();
        return around.forEach(parts, atOnce, origin -> {
                    Member indexer = idle.removeFirst();
                    return new Transfer(origin, indexer).run().whenComplete((done, error) -> idle.addLast(indexer));
                })
                .thenApply(all -> true);
    }

    private List<Origins.Origin> origins(ClusterState state, List<Integer> shards) {
        List<Base> sound = Bases.of(state).all().stream()
                .filter(base -> !failedBases.contains(base))
                .toList();
        try {
            return new Origins(state, sound).of(shards, run.order);
        } catch (Failure none) {
            if (failedBases.forgetUnreadable(Bases.of(state).all())) {
                return origins(state, shards);
            }
            throw Failure.invalid(none.getMessage() + whyUnusable);
        }
    }

    /** One replay's pages. Each has other documents, so their order does not matter. */
    private final class Transfer {
        private final ReplayMessages.Task task;
        private final Member indexer;
        private final Deque<CompletableFuture<Done>> inFlight = new ArrayDeque<>();

        /** Completes once every page so far is written and counted. */
        private CompletableFuture<Done> written = Done.now();

        private int page;
        private int shardsLeft;
        private long uncounted;

        Transfer(Origins.Origin origin, Member indexer) {
            this.task = new ReplayMessages.Task(
                    around.loop().random().nextLong(), run.name, run.order.source(), origin.base(), origin.stops());
            this.indexer = indexer;
            this.shardsLeft = origin.stops().size();
        }

        /** It fails only if the run has to end. Nothing of it is in flight afterwards, unless it fails. */
        CompletableFuture<Done> run() {
            return around.repeat(this::step).thenCompose(all -> written);
        }

        private CompletableFuture<Boolean> step() {
            return (inFlight.size() < PAGES_IN_FLIGHT ? Done.now() : inFlight.removeFirst())
                    .thenCompose(turn -> read().exceptionallyCompose(this::giveUp));
        }

        /** Completes once the next page is on its way to the target. Its memory stays taken until it is there. */
        private CompletableFuture<Boolean> takeNext() {
            CompletableFuture<Boolean> taken = new CompletableFuture<>();
            around.loop()
                    .when(
                            writer.memory.copying(
                                    LARGEST_PAGE,
                                    () -> around.network()
                                            .call(indexer.address(), new ReplayMessages.Read(task, page), CALL_TIMEOUT)
                                            .thenCompose(next -> {
                                                CompletableFuture<Done> writing = take(next);
                                                taken.complete(shardsLeft > 0);
                                                return writing;
                                            })),
                            done -> {},
                            taken::completeExceptionally);
            return taken;
        }

        /** Returns whether pages are left. */
        private CompletableFuture<Boolean> read() {
            long startNs = around.loop().nowNs();
            return run.persist(Done::now)
                    .thenCompose(owned -> around.loop()
                            .retry(
                                    RETRY_PAUSE,
                                    () -> isUp() && !around.loop().hasElapsed(startNs, SILENCE),
                                    this::takeNext));
        }

        private boolean isUp() {
            Member now = around.state().members().get(indexer.name());
            return now != null && now.up();
        }

        private CompletableFuture<Done> take(ReplayMessages.Page next) {
            if (!next.ready()) {
                return Done.now();
            }
            page++;
            shardsLeft -= next.finished().size();
            run.replayed += next.replayed();
            written = written.thenCombine(writer.write(writesOf(next)), (before, these) -> count(next));
            inFlight.add(written);
            return written;
        }

        /** A merged deletion removes no document, so it may come before or after one of its id. */
        private List<Write> writesOf(ReplayMessages.Page next) {
            boolean alike = run.analysesAlike();
            return Stream.concat(
                            next.documents().stream()
                                    .map(each -> Conditions.copying(
                                            Write.of(Op.UPSERT, run.name, each.id(), each.json()),
                                            each.version(),
                                            alike)),
                            next.deletions().stream()
                                    .map(each -> Conditions.carrying(
                                            Write.delete(run.name, each.id()),
                                            Conditions.Check.MERGED,
                                            each.version())))
                    .toList();
        }

        /** A shard that is not finished may be copied again, so only the documents of finished ones count. */
        private Done count(ReplayMessages.Page next) {
            String source = Names.nameOf(run.order.source());
            int unfinished = (int) next.documents().reversed().stream()
                    .takeWhile(document ->
                            !next.finished().contains(Write.shardOf(source, document.id(), run.needed.length)))
                    .count();
            if (!next.finished().isEmpty()) {
                run.documents += uncounted + next.documents().size() - unfinished;
                uncounted = 0;
            }
            uncounted += unfinished;
            for (int shard : next.finished()) {
                run.copied.add(shard);
                run.needed[shard] = run.order.stops()[shard];
            }
            return Done.DONE;
        }

        private CompletableFuture<Boolean> giveUp(Throwable error) {
            Failure failure = Failure.of(error);
            boolean gone = failure.kind() == Failure.Kind.GONE;
            Base base = task.base();
            if (failure.kind() == Failure.Kind.INVALID || (gone && base == null)) {
                throw Failure.invalid(failure.getMessage() + whyUnusable);
            }
            if (gone && base != null) {
                failedBases.add(base, !ReplayMessages.saysUnreadable(failure));
                whyUnusable = "; " + failure.getMessage();
            }
            run.note = failure.getMessage();
            return around.loop().sleep(PAUSE_AFTER_FAILURE).thenApply(rested -> false);
        }
    }
}
