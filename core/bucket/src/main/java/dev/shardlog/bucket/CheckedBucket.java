package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import dev.shardlog.runtime.TryBucket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bucket that is proved, at the start and from then on. Every user of a bucket goes through one.
 *
 * <p>No call reaches the store until its {@link BucketLabel} has been found, or after it has been missed. Each listing
 * looks for the label again, so an emptied bucket never passes for one that holds nothing. What a {@link BucketTrial}
 * finds stops no call, since a bucket that refuses deletes still serves reads. It is reported, and is the {@link #fault}.
 * But no data is put, or confirmed, unless the store's lifecycle rules are known to leave it alone.
 *
 * <p>A copy has the label too. So a run also starts only if its {@link ProvedEndpoints} and its {@link BucketSharers} see
 * the same objects, at one of the {@link BucketAddresses}. Its first put of data needs the latest of the {@link BucketMarks}, and renews the label.
 */
public final class CheckedBucket implements Bucket {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedBucket.class);
    private static final Duration LABEL_PERIOD = Duration.ofSeconds(10);
    private static final Duration UNPROVED_PERIOD = Duration.ofMillis(250);
    private static final Duration FAULTY_PERIOD = Duration.ofSeconds(1);

    /** A store that fails for less than this long is not worth a word. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Cleanup and compaction wait for listings, so a lag of this much is reported. */
    private static final Duration LISTING_PATIENCE = Duration.ofMinutes(1);

    private enum Standing {
        /** The label has been neither found nor missed. */
        UNKNOWN,
        PROVED,
        REFUSED
    }

    private final Loop loop;
    private final Bucket store;
    private final BucketLabel label;
    private final BucketTrial trial;
    private final ProvedEndpoints endpoints;
    private final BucketSharers sharers;
    private final BucketMarks marks;
    private final @Nullable BucketAddresses addresses;
    private final Awakening awakening;
    private final BucketUse use;
    private final Presence presence;

    /** The first question about lifecycle rules, for which a first put of data waits. Trials ask the later ones. */
    private final CompletableFuture<Done> rulesAsked;

    private Standing standing = Standing.UNKNOWN;
    private Condition reported = Condition.STARTING;

    /** Empty while all is well. */
    private String fault = "it has not been checked yet";

    /** The look for the label that is under way or was the last. Calls that come before the proof wait for it. */
    private CompletableFuture<String> look;

    /** Null while a round is under way. */
    private Loop.@Nullable Timer nextRound;

    /** Null until the first data is put. */
    private @Nullable CompletableFuture<Done> renewal;

    /** Whether this run has once found that it is on no mere copy. */
    private boolean compared;

    private long triedAtNs;
    private long failingSinceNs;
    private long listedAtNs;
    private boolean failing;
    private boolean labelMissed;
    private boolean hasYielded;

    public CheckedBucket(Loop loop, Network network, Bucket store, Presence presence, BucketUse use) {
        FreshObject fresh = new FreshObject(loop, store, presence.name());
        this.loop = loop;
        this.store = store;
        this.presence = presence;
        this.use = use;
        this.endpoints = new ProvedEndpoints(loop, store, fresh);
        this.sharers = new BucketSharers(loop, network, fresh, use.sharers());
        this.label = new BucketLabel(loop, store, use, endpoints);
        this.marks = new BucketMarks(loop, store, label, use, presence.name());
        this.addresses =
                use.addresses() == null ? null : new BucketAddresses(store, use.addresses(), label, endpoints, sharers);
        this.awakening = new Awakening(loop, use, sharers);
        this.trial = new BucketTrial(loop, store, presence.name());
        network.serve(
                BucketSharers.HasKey.class,
                asked -> endpoints.isAnyUsed()
                        ? store.get(asked.key())
                                .thenApply(found ->
                                        new BucketSharers.Sighting(found.isPresent(), standing == Standing.PROVED))
                        : failedFuture(unusable(fault)));
        network.serve(TryBucket.class, asked -> ifProved(this::requireLabel));
        this.listedAtNs = loop.nowNs();
        this.rulesAsked = store.learnRules();
        this.look = verifyLabel();
        finishRound();
    }

    /** The node, with what is wrong with the bucket added to each of its reports. */
    public Presence presence() {
        return presence.reportingTo(this::report);
    }

    /** Ends its checks and its reports. */
    void yieldTo(CheckedBucket successor) {
        hasYielded = true;
        marks.stop();
        successor.report(reported);
    }

    @Override
    public boolean isRefused() {
        return standing == Standing.REFUSED;
    }

    @Override
    public Optional<String> expiry() {
        return store.expiry();
    }

    @Override
    public Optional<String> unreadRules() {
        return store.unreadRules();
    }

    @Override
    public Optional<String> fault() {
        return Optional.of(fault).filter(words -> !words.isEmpty());
    }

    @Override
    public CompletableFuture<Done> put(String key, byte[] contents) {
        return putBy(key, () -> store.put(key, contents));
    }

    @Override
    public CompletableFuture<Done> putInReserve(String key, byte[] contents) {
        return putBy(key, () -> store.putInReserve(key, contents));
    }

    private CompletableFuture<Done> putBy(String key, Supplier<CompletableFuture<Done>> put) {
        return ifProved(() -> key.startsWith(use.dataPrefix())
                ? rulesAsked.thenCompose(asked -> putData(key, put))
                : orRetryLater(followLabel()).thenCompose(known -> put.get()));
    }

    private CompletableFuture<Done> putData(String key, Supplier<CompletableFuture<Done>> put) {
        return requireKept()
                .thenCompose(kept -> put.get()
                        .thenCombine(
                                orRetryLater(marks.requireLatest())
                                        .thenCombine(renewLabelOnce(), (found, waited) -> found),
                                (stored, allowed) -> stored))
                .thenCompose(stored -> awakening.requireNews(key))
                .thenCompose(stored -> orRetryLater(followLabel()))
                .thenCompose(stored -> ifProved(this::requireKept))
                .thenApply(stored -> {
                    marks.advance();
                    return stored;
                });
    }

    /** It is asked after a put too, whose own answer may name a rule. */
    private CompletableFuture<Done> requireKept() {
        Optional<String> problem = store.expiryProblem();
        problem.ifPresent(this::setFault);
        return problem.isEmpty() ? Done.now() : failedFuture(unusable(problem.get()));
    }

    /** Another node may have renewed the label in a copy while this one was paused or cut off. */
    private CompletableFuture<Done> followLabel() {
        return label.isKnown()
                .thenCompose(known -> known ? Done.now() : verifyLabel().thenApply(key -> Done.DONE));
    }

    /**
     * Of two nodes on different copies, the one that loses the renewal must have confirmed nothing. But slow metadata must
     * delay no write. So after a moment, it is enough that every other node is on this bucket, while the renewal goes on.
     */
    private CompletableFuture<Done> renewLabelOnce() {
        if (renewal == null) {
            CompletableFuture<Done> waited = new CompletableFuture<>();
            renewal = waited;
            CompletableFuture<Done> renewed = loop.retry(
                    FAULTY_PERIOD,
                    () -> !hasYielded,
                    () -> orRetryLater(label.renew(marks::requireLatest).thenCompose(own -> {
                        if (own) {
                            marks.advance();
                        }
                        return own ? Done.now() : verifyLabel().thenApply(key -> Done.DONE);
                    })));
            loop.when(renewed, waited::complete, waited::completeExceptionally);
            loop.schedule(loop.timings().metadataHedge(), () -> {
                if (!waited.isDone() && !use.isSharerDown().getAsBoolean()) {
                    loop.detach(label.next()
                            .thenCompose(sharers::allFind)
                            .thenApply(agreed -> agreed && waited.complete(Done.DONE)));
                }
            });
        }
        return renewal.isDone() ? renewal : loop.within(PATIENCE, "renewing the label", renewal);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return ifProved(() -> store.get(key).thenCompose(this::confirmed));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
        return ifProved(() -> store.get(key, offset, length).thenCompose(this::confirmed));
    }

    /** The metadata may name an object of the bucket that the cluster has moved to, which this one rightly lacks. */
    private CompletableFuture<Optional<byte[]>> confirmed(Optional<byte[]> found) {
        return (found.isPresent() ? Done.now() : orRetryLater(followLabel())).thenApply(known -> found);
    }

    @Override
    public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
        return ifProved(() ->
                store.page(prefix, startAfter, token).thenCombine(orRetryLater(requireLabel()), (page, found) -> page));
    }

    /** Another endpoint that has the label does not make up for one that has lost it, which may have been listed. */
    private CompletableFuture<Done> requireLabel() {
        return label.isPresent()
                .exceptionally(error -> {
                    if (Failure.of(error).isTransient()) {
                        throw Failure.of(error);
                    }
                    return false;
                })
                .thenCompose(found -> found
                        ? Done.now()
                        : verifyLabel()
                                .thenCompose(
                                        key -> failedFuture(Failure.retryable("it lacked its label for a moment"))));
    }

    @Override
    public CompletableFuture<Done> delete(List<String> keys) {
        return ifProved(() -> store.delete(keys));
    }

    private <T> CompletableFuture<T> ifProved(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> answer = switch (standing) {
            case PROVED ->
                endpoints.isAnyUsed()
                        ? Done.now().thenCompose(now -> call.get())
                        : failedFuture(unusable("no endpoint shows its label"));
            case UNKNOWN -> orRetryLater(look).thenCompose(found -> call.get());
            case REFUSED -> failedFuture(unusable(fault));
        };
        // A proxy's stray 404 would otherwise fail a job, or reach a client as a fault of its request.
        return answer.exceptionally(error -> {
            Failure failure = Failure.of(error);
            throw failure.kind() == Failure.Kind.INVALID ? Failure.unknown(failure.getMessage()) : failure;
        });
    }

    /** An operator can put the bucket right, so no caller may take its state for final. */
    private static <T> CompletableFuture<T> orRetryLater(CompletableFuture<T> look) {
        return look.exceptionally(error -> {
            throw unusable(Failure.of(error).getMessage());
        });
    }

    private static Failure unusable(String why) {
        return Failure.retryable("the bucket cannot be used: " + why);
    }

    private CompletableFuture<String> verifyLabel() {
        return label.verify()
                .thenCompose(key -> compareOnce(key).thenApply(same -> key))
                .whenComplete((key, error) -> {
                    labelMissed = error != null;
                    if (error == null) {
                        standing = Standing.PROVED;
                        loop.detach(label.prepare());
                        if (addresses != null) {
                            loop.detach(addresses.note());
                        }
                    } else if (!Failure.of(error).isTransient()) {
                        if (standing == Standing.PROVED && nextRound != null) {
                            // One stray refusal must not close the bucket for a whole period.
                            nextRound.cancel();
                            scheduleRound(UNPROVED_PERIOD);
                        }
                        standing = Standing.REFUSED;
                        setFault(Failure.of(error).getMessage());
                    }
                });
    }

    private CompletableFuture<?> compareOnce(String labelKey) {
        return compared || label.isFirst()
                ? Done.now()
                : endpoints
                        .requireOneBucket()
                        .thenCompose(one -> sharers.requireSameBucket(true))
                        .thenCompose(same -> addresses == null ? Done.now() : addresses.requireKnown(labelKey))
                        .thenRun(() -> compared = true);
    }

    private void finishRound() {
        loop.when(
                look.thenCompose(this::tryIfDue),
                done -> {
                    failing = false;
                    // A listing may have missed the label during the trial.
                    setFault(
                            isRefused()
                                    ? fault
                                    : endpoints
                                            .refusal()
                                            .map(Failure::getMessage)
                                            .orElse(""));
                    scheduleRound(
                            isRefused() ? UNPROVED_PERIOD : endpoints.areAllUsed() ? LABEL_PERIOD : FAULTY_PERIOD);
                },
                failure -> {
                    failingSinceNs = failing ? failingSinceNs : loop.nowNs();
                    failing = true;
                    if (!failure.isTransient() || loop.hasElapsed(failingSinceNs, PATIENCE)) {
                        setFault(failure.getMessage());
                    }
                    scheduleRound(standing == Standing.UNKNOWN ? UNPROVED_PERIOD : FAULTY_PERIOD);
                });
    }

    private void scheduleRound(Duration pause) {
        nextRound = loop.schedule(pause, () -> {
            nextRound = null;
            if (!hasYielded) {
                awakening.tend();
                look = verifyLabel();
                finishRound();
            }
        });
    }

    private CompletableFuture<Done> tryIfDue(String labelKey) {
        if (fault.isEmpty() && !failing && !loop.hasElapsed(triedAtNs, use.trialPeriod())) {
            return Done.now();
        }
        triedAtNs = loop.nowNs();
        return trial.run()
                .thenCompose(done -> marks.requireLatest())
                .thenCompose(done -> sharers.requireSameBucket(false))
                .thenCompose(done -> store.isListed(labelKey))
                .thenApply(listed -> {
                    if (listed) {
                        listedAtNs = loop.nowNs();
                    } else if (loop.hasElapsed(listedAtNs, LISTING_PATIENCE)) {
                        throw Failure.invalid("its listings leave out " + labelKey + ", which a get finds");
                    }
                    return Done.DONE;
                });
    }

    private void setFault(String now) {
        if (fault.isEmpty() && !now.isEmpty()) {
            LOG.warn("the bucket is unfit: {}", now);
        }
        if (!now.equals(fault)) {
            fault = now;
            report(reported);
        }
    }

    private void report(Condition condition) {
        if (hasYielded) {
            return;
        }
        reported = condition;
        Map<String, Long> figures = labelMissed
                ? Map.of(Condition.BUCKET_UNFIT, 1L, Condition.BUCKET_UNREADABLE, 1L)
                : Map.of(Condition.BUCKET_UNFIT, 1L);
        Condition own = store.litter()
                .map(words -> condition.with(Map.of(), List.of(words)))
                .orElse(condition);
        presence.report(fault.isEmpty() ? own : own.with(figures, List.of(Condition.BUCKET_PROBLEM + fault)));
    }
}
