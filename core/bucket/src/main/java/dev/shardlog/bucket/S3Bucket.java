package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.PeerHealth;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/**
 * A cluster's keys in a bucket of any store that speaks the S3 API. Call it on its loop. The SDK builds and signs
 * requests on a thread of its own, so the loop never waits for it.
 */
public final class S3Bucket implements Bucket, AutoCloseable {
    /** The largest object that the bundled store takes. */
    public static final int MAX_OBJECT_BYTES = 64 << 20;

    /** The name of the user metadata that marks a {@link #putInReserve}. Other stores just keep it. */
    public static final String RESERVE = "shardlog-reserve";

    /** For a call that moves little, or has stopped moving. */
    public static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The way to an endpoint, where a test cluster may lose calls. It is used on the loop. */
    public interface Route {
        Route DIRECT = new Route() {};

        default <T> CompletableFuture<T> carry(URI endpoint, Duration timeout, Supplier<CompletableFuture<T>> call) {
            return call.get();
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(S3Bucket.class);
    private static final int MAX_CALLS = 1024;

    /** Until then a get goes on unless its bytes only trickle. */
    private static final Duration LONGEST_GET = Duration.ofMinutes(20);

    private static final Duration PROBE_PERIOD = Duration.ofMillis(500);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(4);

    /** S3 closes a connection that has been idle for about 20 s, and the SDK's pool one idle for 5 s. */
    private static final Duration WARM_PERIOD = Duration.ofSeconds(4);

    /** Enough calls that the JVM has compiled the SDK's path, and the bundled store's. */
    private static final int REHEARSALS = 400;

    private static final String WARM_UP_KEY = "warm-up";

    private final Loop loop;
    private final BucketConfig config;
    private final String root;
    private final Duration timeout;
    private final Route route;
    private final EndpointSelector steering;
    private final PeerHealth<Integer> health;
    private final PutPatience patience;
    private final CallPool general;
    private volatile CallPool uploads;

    private final LifecycleRules rules;
    private final S3Versioning versioning;
    private String lastComplaint = "";
    private volatile boolean closed;

    /** Every key is stored under {@code cluster + "/"}, so that clusters can share a bucket. */
    public S3Bucket(Loop loop, BucketConfig config, String cluster) {
        this(loop, config, cluster, TIMEOUT);
    }

    public S3Bucket(Loop loop, BucketConfig config, String cluster, Duration timeout) {
        this(loop, config, cluster, timeout, Route.DIRECT);
    }

    public S3Bucket(Loop loop, BucketConfig config, String cluster, Duration timeout, Route route) {
        this.timeout = timeout;
        this.route = route;
        this.patience = new PutPatience(loop, timeout);
        this.loop = loop;
        this.config = config;
        this.root = cluster + "/";
        int endpoints = config.endpoints().size();
        this.health = new PeerHealth<>(
                loop,
                new PeerHealth.Policy(
                        loop.timings().endpointSilence(), 1, PROBE_PERIOD, PROBE_PERIOD, LONGEST_PROBATION),
                this::probe);
        this.steering = new EndpointSelector(endpoints, loop.random().nextInt(endpoints), health::standingOf);
        this.general = new CallPool("s3-calls", config, root, MAX_CALLS, timeout);
        this.uploads = general;
        this.versioning = new S3Versioning(config.name());
        this.rules = new LifecycleRules(loop, config.isLifecycleChecked(), key -> loop.detach(get(key, 0, 1)));
        loop.execute(() -> {
            // The SDK takes some hundreds of milliseconds to load what a first call needs.
            loop.detach(get(WARM_UP_KEY).thenCompose(any -> list(WARM_UP_KEY, "")));
        });
    }

    /**
     * For a node whose every PUT must be quick, the first too: gives PUTs a pool that no burst of reads holds up, stores
     * one small object, rehearses, and keeps about this many connections open. Any thread may call, once.
     */
    public void keepWarm(int connections) {
        uploads = new CallPool("s3-uploads", config, root, MAX_CALLS, timeout);
        Runnable touch = () -> {
            for (int connection = 0; connection < connections; connection++) {
                loop.detach(touchUploads());
            }
        };
        loop.execute(() -> {
            loop.detach(loop.retry(PROBE_PERIOD, () -> !closed, () -> put(WARM_UP_KEY, new byte[1]))
                    .thenRun(() -> rehearse(REHEARSALS)));
            touch.run();
            loop.every(WARM_PERIOD, touch);
        });
    }

    private void rehearse(int left) {
        if (left > 0) {
            loop.detach(touchUploads().thenRun(() -> rehearse(left - 1)));
        }
    }

    private CompletableFuture<Done> touchUploads() {
        return call(uploads, steering.choose(), this::headBucket);
    }

    /** The value of the header {@code x-amz-checksum-crc32c}. */
    public static String checksumHeader(int crc32c) {
        byte[] bytes = new byte[Integer.BYTES];
        Bytes.putInt(bytes, 0, crc32c);
        return Base64.getEncoder().encodeToString(bytes);
    }

    @Override
    public CompletableFuture<Done> put(String key, byte[] contents) {
        return putAt(steering.chooseForPut(root + key, loop.nowNs()), key, contents, Map.of());
    }

    @Override
    public CompletableFuture<Done> putInReserve(String key, byte[] contents) {
        return putAt(steering.chooseForPut(root + key, loop.nowNs()), key, contents, Map.of(RESERVE, "true"));
    }

    private CompletableFuture<Done> putAt(int endpoint, String key, byte[] contents, Map<String, String> metadata) {
        return patience.run(
                contents.length,
                allowed -> call(
                        uploads,
                        endpoint,
                        s3 -> s3.putObject(
                                        put -> put.overrideConfiguration(sdk -> sdk.apiCallTimeout(allowed))
                                                .bucket(config.name())
                                                .key(root + key)
                                                .metadata(metadata)
                                                .checksumCRC32C(
                                                        checksumHeader(Bytes.crc32c(contents, 0, contents.length))),
                                        AsyncRequestBody.fromBytesUnsafe(contents))
                                .thenApply(stored -> acknowledge(key, contents.length, stored))));
    }

    private Done acknowledge(String key, int bytes, PutObjectResponse stored) {
        S3Answers.requireStored(stored);
        versioning.notePut(stored.versionId());
        rules.note(key, bytes, stored.expiration());
        return Done.DONE;
    }

    @Override
    public Optional<String> expiry() {
        return rules.any();
    }

    @Override
    public CompletableFuture<Done> learnRules() {
        return rules.learn(new S3Lifecycle(new AtEndpoint(steering.choose()), config.name(), root).ask());
    }

    @Override
    public Optional<String> unreadRules() {
        return rules.unread();
    }

    @Override
    public Optional<String> litter() {
        return versioning.litter();
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return fetch(steering.choose(root + key), key, null, new WholeBody());
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
        return fetch(steering.choose(root + key), key, offset, length);
    }

    private CompletableFuture<Optional<byte[]>> fetch(int endpoint, String key, long offset, int length) {
        if (offset < 0 || length < 1) {
            // S3 ignores a malformed range, and would send the whole object.
            return failedFuture(Failure.invalid("cannot read " + length + " bytes at offset " + offset));
        }
        WholeBody body = new WholeBody();
        return fetch(endpoint, key, "bytes=" + offset + "-" + (offset + length - 1), body)
                .thenApply(found -> {
                    found.ifPresent(bytes -> S3Answers.requireRange(offset, length, body.contentRange(), bytes.length));
                    return found;
                });
    }

    private CompletableFuture<Optional<byte[]>> fetch(
            int endpoint, String key, @Nullable String range, WholeBody body) {
        body.watch(loop, timeout, () -> general.calls);
        return call(
                        general,
                        endpoint,
                        s3 -> body.failedWhenStalled(s3.getObject(
                                        get -> get.overrideConfiguration(sdk -> sdk.apiCallTimeout(LONGEST_GET))
                                                .bucket(config.name())
                                                .key(root + key)
                                                .range(range),
                                        body))
                                .thenApply(Optional::of)
                                .whenComplete((found, error) -> versioning.noteGet(error))
                                .exceptionallyCompose(error -> S3Errors.isAbsentKey(S3Errors.unwrap(error))
                                        ? CompletableFuture.completedFuture(Optional.empty())
                                        : failedFuture(error)))
                .whenComplete((found, error) -> {
                    body.unwatch();
                    if (error == null && !key.equals(WARM_UP_KEY)) {
                        found.ifPresentOrElse(
                                bytes -> rules.note(key, bytes.length, body.expiration()), () -> rules.noteAbsent(key));
                    }
                });
    }

    @Override
    public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
        return pageAt(steering.choose(), prefix, startAfter, token);
    }

    /** Some stores refuse {@code startAfter}, and some refuse it beside a token. */
    private CompletableFuture<Listing> pageAt(int endpoint, String prefix, String startAfter, @Nullable String token) {
        boolean skips = token == null && !startAfter.isEmpty();
        return call(
                        general,
                        endpoint,
                        s3 -> S3Errors.orElse(
                                s3.listObjectsV2(list -> list.bucket(config.name())
                                                .prefix(root + prefix)
                                                .startAfter(skips ? root + startAfter : null)
                                                .continuationToken(token))
                                        .thenApply(page -> Optional.of(S3Answers.listing(page, root, prefix, token))),
                                error -> skips && S3Errors.isFinal(error),
                                Optional.<Listing>empty()))
                .thenCompose(page -> page.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> pageAt(endpoint, prefix, "", null)));
    }

    @Override
    public CompletableFuture<Boolean> isVersioned(String unusedKey) {
        return versioning.isEnabled(new AtEndpoint(steering.choose()), root + unusedKey);
    }

    @Override
    public CompletableFuture<Done> delete(List<String> keys) {
        return new AtEndpoint(steering.choose()).delete(keys);
    }

    @Override
    public List<Endpoint> endpoints() {
        return IntStream.range(0, config.endpoints().size())
                .mapToObj(endpoint -> new Endpoint(
                        config.endpoints().get(endpoint).toString(),
                        config.isBundled()
                                ? "the bundled store"
                                : config.addresses().get(endpoint),
                        new AtEndpoint(endpoint),
                        used -> steering.setBarred(endpoint, !used)))
                .toList();
    }

    private CompletableFuture<Done> headBucket(S3AsyncClient s3) {
        return s3.headBucket(head -> head.bucket(config.name())).thenApply(found -> Done.DONE);
    }

    /** The call itself tells {@link #health} if the endpoint is to blame for a failure. */
    private CompletableFuture<?> probe(int endpoint) {
        if (closed) {
            health.forget(endpoint);
        }
        return call(general, endpoint, this::headBucket).handle((done, error) -> {
            if (health.standingOf(endpoint) == PeerHealth.Standing.SUSPECT) {
                throw Failure.unknown(health.reasonOf(endpoint));
            }
            return Done.DONE;
        });
    }

    private <T> CompletableFuture<T> call(
            CallPool pool, int endpoint, Function<S3AsyncClient, CompletableFuture<T>> request) {
        if (closed) {
            return failedFuture(Failure.retryable("the bucket's client is closed"));
        }
        if (pool.calls == MAX_CALLS) {
            return failedFuture(new Failure(Failure.Kind.OVERLOADED, MAX_CALLS + " calls wait for the object store"));
        }
        pool.calls++;
        steering.began(endpoint);
        CompletableFuture<Done> verdict = new CompletableFuture<>();
        if (config.endpoints().size() > 1) {
            loop.detach(health.watch(endpoint, verdict));
        }
        return route.carry(config.endpoints().get(endpoint), timeout, () -> pool.call(endpoint, request))
                .handleAsync((value, error) -> finish(pool, endpoint, verdict, value, error), loop);
    }

    private <T> T finish(
            CallPool pool, int endpoint, CompletableFuture<Done> verdict, T value, @Nullable Throwable error) {
        pool.calls--;
        Throwable cause = error == null ? null : S3Errors.unwrap(error);
        boolean healthy = cause == null || !S3Errors.blamesEndpoint(cause);
        steering.ended(endpoint, healthy);
        if (healthy) {
            verdict.complete(Done.DONE);
            patience.answered();
        } else {
            verdict.completeExceptionally(Failure.unknown(String.valueOf(cause)));
        }
        if (cause == null) {
            return value;
        }
        Failure failure = S3Errors.classify(
                "bucket " + config.name() + " at " + config.endpoints().get(endpoint), cause);
        if (!failure.isTransient() && !failure.kind().name().equals(lastComplaint)) {
            lastComplaint = failure.kind().name();
            LOG.error("{}", failure.getMessage());
        }
        throw failure;
    }

    /** Any thread may call. It returns at once, and calls under way fail. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            closePools();
        }
    }

    /** For a loop that goes on: refuses further calls, and closes once those under way have ended. Call it on the loop. */
    public void closeWhenIdle() {
        closed = true;
        loop.schedule(PROBE_PERIOD, () -> {
            if (general.calls + uploads.calls > 0) {
                closeWhenIdle();
            } else {
                // The SDK puts a connection back after it has answered.
                loop.schedule(PROBE_PERIOD, this::closePools);
            }
        });
    }

    private void closePools() {
        Stream.of(general, uploads).distinct().forEach(CallPool::close);
    }

    private final class AtEndpoint implements Bucket, S3Calls {
        private final int endpoint;

        AtEndpoint(int endpoint) {
            this.endpoint = endpoint;
        }

        @Override
        public CompletableFuture<Done> put(String key, byte[] contents) {
            return putAt(endpoint, key, contents, Map.of());
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key) {
            return fetch(endpoint, key, null, new WholeBody());
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
            return fetch(endpoint, key, offset, length);
        }

        @Override
        public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
            return pageAt(endpoint, prefix, startAfter, token);
        }

        @Override
        public CompletableFuture<Done> delete(List<String> keys) {
            return versioning.delete(this, keys.stream().map(root::concat).toList());
        }

        @Override
        public <T> CompletableFuture<T> call(Function<S3AsyncClient, CompletableFuture<T>> request) {
            return S3Bucket.this.call(general, endpoint, request);
        }
    }
}
