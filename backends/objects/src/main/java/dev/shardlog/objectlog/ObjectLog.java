package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Fitness;
import dev.shardlog.loglet.LogCopy;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.objectlog.catalog.BucketScans;
import dev.shardlog.objectlog.catalog.BucketSurvey;
import dev.shardlog.objectlog.catalog.Fences;
import dev.shardlog.objectlog.catalog.PackFinder;
import dev.shardlog.objectlog.catalog.SealRelay;
import dev.shardlog.objectlog.catalog.Standby;
import dev.shardlog.objectlog.cleanup.Cleaner;
import dev.shardlog.objectlog.follow.Follower;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.read.DamageSurvey;
import dev.shardlog.objectlog.read.Fetcher;
import dev.shardlog.objectlog.read.LostObjects;
import dev.shardlog.objectlog.read.SegmentReader;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages;
import dev.shardlog.objectlog.service.ServiceMessages.AskFitness;
import dev.shardlog.objectlog.service.ServiceMessages.AwaitStored;
import dev.shardlog.objectlog.service.ServiceMessages.FindMissing;
import dev.shardlog.objectlog.service.ServiceMessages.KeepSpare;
import dev.shardlog.objectlog.service.ServiceMessages.ProbeUploader;
import dev.shardlog.objectlog.service.ServiceMessages.Progress;
import dev.shardlog.objectlog.service.ServiceMessages.Pulse;
import dev.shardlog.objectlog.service.ServiceMessages.ReadFollowed;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.objectlog.service.ServiceMessages.SealUploads;
import dev.shardlog.objectlog.service.ServiceMessages.Spared;
import dev.shardlog.objectlog.service.ServiceMessages.SurveySpares;
import dev.shardlog.objectlog.service.ServiceMessages.SurveyUploads;
import dev.shardlog.objectlog.service.ServiceMessages.Tail;
import dev.shardlog.objectlog.service.ServiceMessages.UploadBlocks;
import dev.shardlog.objectlog.service.ServiceMessages.UploadInReserve;
import dev.shardlog.objectlog.spare.MirrorPacks;
import dev.shardlog.objectlog.spare.SparePacker;
import dev.shardlog.objectlog.upload.UploadIntake;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The object-log service. It serves from when it is made until its loop stops. */
public final class ObjectLog {
    /** How often a service's {@link dev.shardlog.bucket.CheckedBucket} should try the store out. */
    public static final Duration TRIAL_PERIOD = Duration.ofSeconds(20);

    /** Starts the keys that hold blocks. */
    public static final String DATA_PREFIX = "log/";

    /** The figure for the bytes that are due to be packed. */
    static final String BACKLOG_FIGURE = "compaction_backlog_bytes";

    private static final Logger LOG = LoggerFactory.getLogger(ObjectLog.class);
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration SUSPICIOUS = Duration.ofSeconds(1);
    private static final String STALLED = "the object store to take an upload";

    /** Reads have their own queue, so that they leave connections for uploads. */
    private static final int PARALLEL_READS = 256;

    private final ServiceContext context;
    private final SealRelay relay;
    private final Fences fences;
    private final BucketScans surveys;
    private final Fetcher fetcher;
    private final LostObjects losses;

    private UploadIntake intake;
    private @Nullable SparePacker packer;
    private UnaryOperator<Condition> addition = UnaryOperator.identity();
    private CompletableFuture<Done> expiryRecorded = Done.now();

    /** The bucket must be this backend's alone. */
    public ObjectLog(
            Loop loop, Network network, Bucket bucket, Registry registry, Presence presence, ObjectTuning tuning) {
        context = new ServiceContext(loop, bucket, registry, presence, tuning);
        relay = new SealRelay(context, network);
        fences = new Fences(loop, bucket, registry);
        surveys = new BucketScans(context, fences);
        BucketQueue reads = new BucketQueue(
                loop, bucket, PARALLEL_READS, loop.timings().storeRead().dividedBy(2));
        fetcher = new Fetcher(context, reads);
        losses = new LostObjects(context);
        intake = newIntake();
        network.serveInParts(UploadBlocks.class, this::append);
        network.serve(
                UploadInReserve.class,
                request -> intakeOf(request.incarnation()).storeInReserve(request));
        network.serve(SealUploads.class, this::seal);
        network.serve(SurveyUploads.class, new BucketSurvey(context, surveys)::of);
        network.serve(
                SurveySpares.class,
                request -> packer == null ? completedFuture(new Survey(List.of(), List.of())) : packer.survey(request));
        network.serve(KeepSpare.class, this::keepSpare);
        SegmentReader reader = new SegmentReader(context, surveys, fetcher, new PackFinder(reads), losses);
        network.serve(ReadUploads.class, read -> watched(reader.read(read)));
        network.serve(FindMissing.class, new DamageSurvey(context, reader, reads)::of);
        network.serve(ReadFollowed.class, new Follower(context, network, surveys::servesTakeover)::read);
        network.serve(
                AwaitStored.class,
                asked -> intakeOf(asked.incarnation()).announcer().await(asked.heard()));
        network.serve(ProbeUploader.class, probe -> pulse());
        network.serve(AskFitness.class, asked -> completedFuture(opinionOf(bucket)));
        Cleaner cleaner = new Cleaner(
                context,
                surveys,
                fetcher,
                () -> intake.defersCompaction() || surveys.servesTakeover(),
                () -> intake.storedBytesPerS());
        cleaner.start();
        new Standby(context, surveys).start();

        presence.report(Condition.READY);
        loop.every(TICK, () -> {
            intake().tidy();
            recordExpiry(bucket);
            if (packer != null && !surveys.servesTakeover()) {
                packer.tick();
            }
            List<String> problems = bucket.isRefused()
                    ? List.of()
                    : Stream.concat(losses.problems().stream(), cleaner.problems().stream())
                            .toList();
            Condition own = new Condition(
                            intake().isStalled() ? STALLED : "",
                            Map.of(BACKLOG_FIGURE, cleaner.backlogBytes()),
                            problems)
                    .with(context.putPace().figures(), List.of())
                    .with(intake().figures(), List.of());
            own = addition.apply(own);
            presence.report(
                    packer == null
                            ? own
                            : own.with(packer.figures(), bucket.isRefused() ? List.of() : packer.problems()));
        });
    }

    /** From now on it takes its part in keeping a spare copy of that log, which is at most about a period behind. */
    public void keepSpareOf(ReleasedLog log, Duration period) {
        packer = new SparePacker(context, log, period);
    }

    /** Begins or takes up a copy of the log in a mirror. */
    public LogCopy copyIn(Bucket mirror) {
        return new MirrorPacks(context.in(mirror));
    }

    /** Lets another part of the node add to each of its reports. */
    public void reportThrough(UnaryOperator<Condition> more) {
        addition = more;
    }

    /** A service that cannot use the bucket misses objects too, and cannot read its rules, which says nothing of the bucket. */
    private Fitness.Opinion opinionOf(Bucket bucket) {
        Optional<String> harm = bucket.expiryProblem()
                .filter(problem -> bucket.expiry().isPresent())
                .or(() -> bucket.fault().isEmpty() ? losses.summary() : Optional.empty());
        return new Fitness.Opinion(bucket.fault().orElse(null), harm.orElse(null));
    }

    /** Sends shards and their history elsewhere. A service whose checks have yet to pass may not have met the rule. */
    private void recordExpiry(Bucket bucket) {
        boolean expires = bucket.expiry().isPresent();
        if (expiryRecorded.isDone() && (expires || bucket.fault().isEmpty())) {
            expiryRecorded = context.registry().recordExpiry(context.presence().name(), expires);
        }
    }

    private CompletableFuture<Spared> keepSpare(KeepSpare request) {
        if (packer == null) {
            throw Failure.retryable(context.presence().name() + " keeps no spare copies");
        }
        return packer.keep(request);
    }

    /**
     * The prefixes of which one has a key in any bucket that holds these segments. Only open ones are asked for if there
     * are any, since a bucket without them would give their positions again.
     */
    public static List<String> tracesOf(List<Registry.Linked> stored) {
        List<Registry.Linked> open = stored.stream()
                .filter(segment -> segment.fate() instanceof Fate.Open)
                .toList();
        Stream<String> shared = (open.isEmpty() ? stored : open)
                .stream()
                        .map(segment -> segment.placement().holders().getFirst().incarnation())
                        .map(incarnation -> incarnation == Keys.SPARE ? Keys.SPARES : Keys.log(incarnation))
                        .distinct();
        return (stored.isEmpty() || !open.isEmpty() ? shared : Stream.concat(Stream.of(Keys.PACKS), shared)).toList();
    }

    /** A service with the wrong bucket looks dead to its clients, so that they neither write nor seal there. */
    private CompletableFuture<Pulse> pulse() {
        if (context.bucket().isRefused()) {
            throw Failure.retryable(context.presence().name() + " cannot use its bucket");
        }
        return completedFuture(new Pulse(intake().isStalled()));
    }

    /** The current incarnation's. The node also gets a new incarnation when an operator declares it lost. */
    private UploadIntake intake() {
        if (intake.incarnation() != context.presence().incarnation()) {
            intake.retire();
            intake = newIntake();
        }
        return intake;
    }

    private UploadIntake newIntake() {
        long incarnation = context.presence().incarnation();
        return new UploadIntake(context, surveys.of(incarnation).catalog(), fetcher, fences, () -> renew(incarnation));
    }

    private void renew(long fenced) {
        if (fenced == context.presence().incarnation()) {
            LOG.warn(
                    "{} was fenced while it was silent, and carries on as a new incarnation",
                    context.presence().name());
            context.presence().renew();
        }
    }

    private CompletableFuture<Progress> append(UploadBlocks request, Consumer<Progress> earlyParts) {
        return intakeOf(request.incarnation()).append(request, earlyParts);
    }

    private UploadIntake intakeOf(long incarnation) {
        if (incarnation != context.presence().incarnation()) {
            throw ServiceMessages.over();
        }
        return intake();
    }

    private CompletableFuture<Tail> seal(SealUploads request) {
        SegmentId segment = request.segment();
        boolean mine = request.incarnation() == context.presence().incarnation();
        long confirmed = mine ? intake().seal(segment) : 0;
        Optional<Tail> recorded = recordedTail(segment);
        if (mine || recorded.isPresent()) {
            return completedFuture(recorded.orElse(new Tail(confirmed)));
        }
        return relay.passOn(request).exceptionallyCompose(silence -> sealByFence(request));
    }

    private CompletableFuture<Tail> sealByFence(SealUploads request) {
        return watched(recover(request)).whenComplete((tail, error) -> {
            if (error != null) {
                losses.note(
                        request.segment(),
                        () -> recordedTail(request.segment()).isPresent() ? Done.now() : recover(request));
            }
        });
    }

    /** If a request that needs the store fails or is slow, the service tests the store, so that clients can turn to another. */
    private <T> CompletableFuture<T> watched(CompletableFuture<T> request) {
        context.loop()
                .when(
                        context.loop().within(SUSPICIOUS, "a request", request),
                        answer -> {},
                        failure -> intake().doubtStore());
        return request;
    }

    private CompletableFuture<Tail> recover(SealUploads request) {
        SegmentId segment = request.segment();
        // A segment that ends meanwhile may lose its shared objects, so its record takes precedence.
        return surveys.of(request.incarnation())
                .recoverTail(segment)
                .thenApply(tail -> recordedTail(segment).orElse(new Tail(tail)));
    }

    private Optional<Tail> recordedTail(SegmentId segment) {
        return switch (context.registry().fate(segment)) {
            case Fate.Open open -> Optional.empty();
            case Fate.Ended ended -> Optional.of(new Tail(ended.length()));
            case Fate.Dead dead -> Optional.of(Tail.DEAD);
        };
    }
}
