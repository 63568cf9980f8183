package dev.shardlog.archive.mirror;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketCopy;
import dev.shardlog.bucket.SecondBucket;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.MirrorProgress;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.loglet.LogCopy;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One service's part in keeping the mirror. It tries the buckets that operators name, and takes the claim when its holder is down or
 * gets nowhere. It does nothing until a mirror is ordered, and no write waits for it.
 */
public final class MirrorKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(MirrorKeeper.class);
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration PAUSE = Duration.ofMillis(500);

    /** Besides a period, how long the holder may go without a commit. */
    private static final Duration PATIENCE = Duration.ofSeconds(12);

    /**
     * The bucket of one order.
     *
     * @param packer stores packs for another service's run
     */
    private record Opened(
            long since,
            Mirror mirror,
            byte[] description,
            MirrorAccess.Folder folder,
            LogCopy packer,
            MirrorWatch watch) {}

    private final MirrorContext context;
    private final Loop loop;
    private final Metadata metadata;
    private final MirrorAccess access;
    private final Presence presence;

    private @Nullable Worker worker;
    private @Nullable Opened opened;
    private @Nullable MirrorRun run;
    private long runId;
    private boolean ticking;
    private long seenProgress;
    private long seenAwakeNs;
    private String trouble = "";
    private long troubleSinceNs;

    public MirrorKeeper(MirrorContext context, Presence presence) {
        this.context = context;
        this.loop = context.loop();
        this.metadata = context.metadata();
        this.access = context.access();
        this.presence = presence;
        context.network().serve(Mirror.Try.class, asked -> tryOut(asked.description()));
        context.network().serve(PackCrew.Pack.class, this::pack);
        metadata.onChange(this::wake);
        wake();
    }

    /** Adds what it knows to one of the node's reports. */
    public Condition describe(Condition condition) {
        Map<String, Long> figures = new TreeMap<>();
        if (run != null) {
            figures.put(Condition.MIRROR_COPIED_BYTES, run.copiedBytes());
            run.lag().ifPresent(lag -> figures.put(Condition.MIRROR_LAG_MILLIS, lag.toMillis()));
        }
        Optional<String> problem =
                Optional.of(trouble).filter(words -> !words.isEmpty() && loop.hasElapsed(troubleSinceNs, PATIENCE));
        Optional<String> fault =
                Optional.ofNullable(opened).flatMap(bucket -> bucket.watch().fault());
        return condition.with(
                figures,
                fault
                        .map(words -> "the mirror's bucket is unfit: " + words)
                        .or(() -> problem.map(words -> "the mirror waits: " + words))
                        .stream()
                        .toList());
    }

    /** The same bucket is taken up where it was left, unless it has been promoted. Its fence may have been deleted since. */
    private CompletableFuture<Mirror.Tried> tryOut(byte[] description) {
        MirrorAccess.Place place = access.placeOf(description);
        return in(
                        access.openClusters(description),
                        clusters -> MirrorWatch.isOwnBucket(context, clusters, presence.name()))
                .thenCompose(isOwn -> {
                    if (isOwn) {
                        throw MirrorAccess.ownBucket();
                    }
                    return metadata.sync();
                })
                .thenCompose(state -> Mirror.lastOf(state)
                        .filter(last -> !MirrorProgress.of(state).promoted())
                        .filter(last -> !Collections.disjoint(last.addresses(), place.addresses()))
                        .map(last -> in(
                                        description,
                                        last.folder(),
                                        folder -> SecondBucket.atAnyEndpoint(
                                                loop, folder, new MirrorMarks(loop, folder)::isPromoted))
                                .thenApply(fenced -> fenced ? newFolder() : last.folder()))
                        .orElseGet(() -> completedFuture(newFolder())))
                .thenCompose(name -> in(description, name, this::prove)
                        .thenCompose(fit -> enter(description, name))
                        .thenApply(fit -> new Mirror.Tried(
                                new Mirror(name, place.bucket(), place.addresses()), access.seal(description))))
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    throw failure.isTransient() ? failure : Failure.invalid(failure.getMessage());
                });
    }

    private CompletableFuture<LogCopy.Packed> pack(PackCrew.Pack asked) {
        return metadata.sync().thenCompose(synced -> {
            ClusterState state = metadata.state();
            if (asked.since() != Mirror.since(state)
                    || MirrorProgress.of(state).promoted()
                    || (opened != null && opened.since() != asked.since())) {
                throw Failure.retryable("the mirror has changed");
            }
            return PackCrew.serve(context, state, open(state).packer(), asked);
        });
    }

    private String newFolder() {
        return HexFormat.of().toHexDigits(loop.random().nextLong());
    }

    private CompletableFuture<Done> prove(Bucket folder) {
        BucketCopy copy = new BucketCopy(loop, context.source(), folder, 1);
        return copy.tryTarget(presence.name())
                .thenCompose(fit -> copy.proveTarget())
                .thenApply(one -> Done.DONE);
    }

    private <T> CompletableFuture<T> in(byte[] description, String name, Function<Bucket, CompletableFuture<T>> work) {
        return in(access.open(description, name), work);
    }

    private CompletableFuture<Done> enter(byte[] description, String name) {
        return in(
                description,
                MirrorMarks.DIRECTORY,
                directory -> SecondBucket.atAnyEndpoint(loop, directory, () -> MirrorMarks.enter(directory, name)));
    }

    private static <T> CompletableFuture<T> in(
            MirrorAccess.Folder folder, Function<Bucket, CompletableFuture<T>> work) {
        return work.apply(folder.bucket())
                .whenComplete((result, error) -> folder.close().run());
    }

    private void wake() {
        if (!ticking && Mirror.since(metadata.state()) > 0) {
            ticking = true;
            loop.execute(this::tick);
        }
    }

    private void tick() {
        ClusterState state = metadata.state();
        if (opened != null && opened.since() != Mirror.since(state)) {
            close(opened);
        }
        if (Mirror.since(state) == 0) {
            trouble = "";
            ticking = false;
            return;
        }
        loop.when(
                Done.now().thenCompose(now -> {
                    CompletableFuture<?> step = nextStep(state);
                    return step == null ? loop.sleep(TICK) : step.thenApply(done -> Done.DONE);
                }),
                done -> loop.execute(this::tick),
                failure -> loop.after(giveUpIfDue(failure).thenCompose(done -> loop.sleep(PAUSE)), this::tick));
    }

    private void close(Opened old) {
        stopRun();
        old.watch().stop();
        old.folder().close().run();
        opened = null;
    }

    private void stopRun() {
        if (run != null) {
            run.stop();
            run = null;
        }
    }

    private @Nullable CompletableFuture<?> nextStep(ClusterState state) {
        MirrorProgress progress = MirrorProgress.of(state);
        if (seenProgress != MirrorProgress.versionIn(state)) {
            seenProgress = MirrorProgress.versionIn(state);
            seenAwakeNs = loop.awakeNs();
            trouble = run == null ? "" : trouble;
        }
        if (run != null
                && run.lag()
                        .filter(lag -> lag.compareTo(PATIENCE.plus(Mirror.period(state))) < 0)
                        .isPresent()) {
            trouble = "";
        }
        if (progress.promoted() || progress.claim().run() != runId) {
            stopRun();
        }
        if (opened == null && MirrorWatch.isLookout(state, presence.name())) {
            var _ = open(state);
        }
        if (progress.promoted()) {
            trouble = "";
            return null;
        }
        if (run == null) {
            return isTurn(state, progress.claim()) ? claim(state, progress) : null;
        }
        requireNonNull(opened).watch().requireSecondBucket();
        byte[] sealed = Mirror.access(state);
        return access.isCurrent(sealed)
                ? run.nextStep(state, progress)
                : metadata.commit(
                        Mirror.reseal(state, access.seal(requireNonNull(opened).description())));
    }

    /** The keepers follow each other by name, so that two do not take the claim from each other in turn. */
    private boolean isTurn(ClusterState state, MirrorProgress.Claim claim) {
        List<String> keepers = Mirror.keepers(state).stream().map(Member::name).toList();
        int own = keepers.indexOf(presence.name());
        int holder = keepers.indexOf(claim.node());
        if (own < 0 || own == holder) {
            return own >= 0;
        }
        Duration wait = PAUSE.multipliedBy(2L * Math.floorMod(own - holder - 1, keepers.size()));
        return loop.hasBeenAwake(
                seenAwakeNs, holder < 0 ? wait : wait.plus(PATIENCE).plus(Mirror.period(state)));
    }

    private CompletableFuture<?> claim(ClusterState state, MirrorProgress progress) {
        Opened bucket = open(state);
        Bucket folder = bucket.folder().bucket();
        int timeline = TimelineJump.timelineOf(state.version());
        long last = timeline == progress.claim().timeline() ? progress.claim().number() : 0;
        runId = loop.random().nextLong();
        MirrorProgress claimed =
                progress.claimedBy(new MirrorProgress.Claim(timeline, last + 1, presence.name(), runId));
        worker = worker == null ? loop.worker("mirror") : worker;
        MirrorRun next = new MirrorRun(context, worker, folder, bucket.since(), claimed.claim());
        return new MirrorMarks(loop, folder)
                .takeOver(timeline, last)
                .thenCompose(open -> bucket.watch().test())
                .thenCompose(fit -> enter(bucket.description(), bucket.mirror().folder()))
                .thenCompose(entered -> metadata.commit(claimed.replacing(state)))
                .thenCompose(committed -> next.resume(progress))
                .thenRun(() -> run = next);
    }

    private Opened open(ClusterState state) {
        if (opened == null) {
            Mirror mirror = Mirror.of(state).orElseThrow();
            byte[] description = access.unseal(Mirror.access(state));
            MirrorAccess.Folder folder = access.open(description, mirror.folder());
            opened = new Opened(
                    Mirror.since(state),
                    mirror,
                    description,
                    folder,
                    context.logCopies().apply(folder.bucket()),
                    new MirrorWatch(context, presence.name(), Mirror.since(state), description, folder.bucket()));
        }
        return opened;
    }

    private CompletableFuture<?> giveUpIfDue(Failure failure) {
        LOG.debug("the mirror waits: {}", failure.getMessage());
        troubleSinceNs = trouble.isEmpty() ? loop.nowNs() : troubleSinceNs;
        trouble = failure.getMessage();
        ClusterState state = metadata.state();
        boolean isPromoted = failure.label().equals(MirrorMarks.PROMOTED);
        if (opened == null
                || opened.since() != Mirror.since(state)
                || !(isPromoted || failure.label().equals(MirrorMarks.LOST))) {
            return Done.now();
        }
        MirrorProgress progress = MirrorProgress.of(state);
        if (!isPromoted && run == null && progress.wholeAsOfMicros() == 0) {
            return Done.now();
        }
        LOG.warn("the mirror in bucket {} cannot go on: {}", opened.mirror().bucket(), trouble);
        // A run that has lost its bucket's marks must not go on before the lag says so.
        return metadata.commit((isPromoted ? progress.fenced() : progress.noLongerWhole()).replacing(state))
                .thenRun(this::stopRun)
                .exceptionally(error -> {
                    var _ = Failure.of(error);
                    return null;
                });
    }
}
