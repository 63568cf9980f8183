package dev.shardlog.testkit;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.Objects.requireNonNull;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.PutPatience;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One simulated object store. Its gets are linearizable. It can be slow, refuse, lose replies, act long after a timeout,
 * list late or out of order, send empty pages, and damage or lose objects.
 */
public final class SimBucket {
    /** How long a caller waits for an answer. For a large put, the S3 client's {@link PutPatience} adds to it. */
    public static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A token is one of these, and then the key to go on after. */
    private static final String AFTER_KEYS = "+";

    private static final String AFTER_NO_KEYS = "-";

    public enum Verb {
        PUT,
        GET,
        LIST,
        DELETE
    }

    /**
     * A request.
     *
     * @param key the key, the prefix of a listing, or the first key of a delete
     */
    public record Call(String node, Verb verb, String key, long bytes) {}

    /** A lognormal distribution. */
    public record Latency(double p50Ms, double p99Ms) {
        private static final double P99_SIGMAS = 2.3263;

        double drawMs(RandomGenerator random) {
            return p50Ms * StrictMath.pow(p99Ms / p50Ms, random.nextGaussian() / P99_SIGMAS);
        }
    }

    /** How long requests take. A delete takes as long as a put. */
    public record Speed(Latency put, Latency get, Latency list, double extraMsPerMib) {
        public static final Speed LOCAL = new Speed(new Latency(2, 10), new Latency(1, 5), new Latency(1, 5), 1);
        public static final Speed S3 = new Speed(new Latency(80, 250), new Latency(25, 120), new Latency(40, 200), 10);
    }

    /** Refuses or holds requests, or holds their replies. */
    public static final class Rule extends Interception<Call> {
        private Rule(List<Interception<Call>> stage, Predicate<Call> matches, boolean keeps) {
            super(stage, matches, keeps);
        }
    }

    private final World world;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final List<Interception<Call>> refusals = new ArrayList<>();
    private final List<Interception<Call>> requestHolds = new ArrayList<>();
    private final List<Interception<Call>> replyHolds = new ArrayList<>();
    private final long[] counts = new long[Verb.values().length];
    private final Set<String> damagedKeys = new HashSet<>();
    private final Map<String, Integer> paddings = new HashMap<>();
    private ToIntBiFunction<String, byte[]> padder = (key, contents) -> 0;
    private long putBytes;
    private long capacityBytes = Long.MAX_VALUE;
    private Predicate<String> isCapped = key -> true;
    private long quotaBytes = Long.MAX_VALUE;
    private long linkBytesPerSecond;
    private int putsOnLink;
    private Speed speed = Speed.LOCAL;
    private @Nullable String lifecycleRule;
    private final Set<String> blind = new HashSet<>();
    private @Nullable String silentRule;
    private int endpoints = 1;
    private String address = "";
    private Predicate<String> mayBeReplaced = key -> false;
    private final Set<Integer> downEndpoints = new HashSet<>();
    private Predicate<Call> isMisread = call -> false;
    private double errors;
    private double chaos;
    private int pageSize = 1000;
    private double emptyPages;
    private @Nullable Comparator<String> listingOrder;
    private Duration leastListingLag = Duration.ZERO;
    private Duration mostListingLag = Duration.ZERO;

    /** When listings will show a key that was put late, and until when they show one that was deleted. */
    private final Map<String, Long> listedFromNs = new HashMap<>();

    private final NavigableMap<String, Long> listedUntilNs = new TreeMap<>();

    private final Map<String, Long> storedAtNs = new HashMap<>();
    private double laggingSite;
    private Duration siteLag = Duration.ZERO;

    public SimBucket(World world) {
        this.world = world;
    }

    /** The store as one process sees it. */
    public Bucket view(SimNode node) {
        return view(node, "");
    }

    /** Like {@link #view(SimNode)}, for a cluster that keeps its keys under {@code root}. */
    public Bucket view(SimNode node, String root) {
        return new View(node, root);
    }

    public void setSpeed(Speed speed) {
        this.speed = speed;
    }

    /** While it holds so much, it refuses every put but those for the reserve, as the bundled store does. */
    public void setCapacity(long bytes) {
        setCapacity(bytes, key -> true);
    }

    /** The same for some keys only. The bundled store refuses the log's uploads first. */
    public void setCapacity(long bytes, Predicate<String> keys) {
        capacityBytes = bytes;
        isCapped = keys;
    }

    /** While it holds so much, it refuses every put, as an outside bucket with a quota does. */
    public void setQuota(long bytes) {
        quotaBytes = bytes;
    }

    public long storedBytes() {
        return objects.values().stream().mapToLong(object -> object.length).sum();
    }

    /** Makes puts share a link equally. */
    public void setSharedLink(long bytesPerSecond) {
        linkBytesPerSecond = bytesPerSecond;
    }

    /** Sets the chance that a request is refused, and has no effect. */
    public void setErrors(double chance) {
        errors = chance;
    }

    /** Sets the chance that a reply is lost, and equally that a request fails at once but acts up to 17 s later. */
    public void setChaos(double chance) {
        chaos = chance;
    }

    /** Denies a node the sight of the store's lifecycle rules. */
    public void hideRulesFrom(String node) {
        blind.add(node);
    }

    /** Gives the store a lifecycle rule that it names, or for null removes that. Nothing is deleted. */
    public void setLifecycleRule(@Nullable String rule) {
        lifecycleRule = rule;
    }

    /** The same for a rule that no answer about an object names, so that a client knows it only once it has asked. */
    public void setSilentRule(@Nullable String rule) {
        silentRule = rule;
    }

    /** An object then travels as if it had so many bytes more. It evens out a size that the seed does not decide. */
    public void setPadding(ToIntBiFunction<String, byte[]> byKeyAndContents) {
        padder = byKeyAndContents;
    }

    /** Nodes that start from now on reach the store at this address. With none, nothing tells it from another. */
    public void setAddress(String address) {
        this.address = address;
    }

    /** Gives the store several endpoints, of which these refuse every request. */
    public void setEndpoints(int count, Set<Integer> down) {
        endpoints = count;
        downEndpoints.clear();
        downEndpoints.addAll(down);
    }

    /** Flips the middle bit in the answers to these gets of whole objects. What is stored stays sound. */
    public void setMisreads(Predicate<Call> matches) {
        isMisread = matches;
    }

    public void setPageSize(int keys) {
        pageSize = keys;
    }

    /** Makes listings follow this order, also where they start after a key. */
    public void setListingOrder(Comparator<String> order) {
        listingOrder = order;
    }

    /** Sets the chance that a page of a listing has no keys, only a token. At 1, every first page is so. */
    public void setEmptyPages(double chance) {
        emptyPages = chance;
    }

    /** From now on listings show each put and delete after a time drawn from this range, so in any order. */
    public void setListingLag(Duration least, Duration most) {
        leastListingLag = least;
        mostListingLag = most;
    }

    /** Sets the chance that a page comes from a site that lacks the newest keys, although others have listed them. */
    public void setLaggingSite(double chance, Duration lag) {
        laggingSite = chance;
        siteLag = lag;
    }

    /** Flips one bit of an object. A copy takes its place, since its uploader may still hold the array. */
    public void damage(String key, int at) {
        byte[] damaged = requireNonNull(objects.get(key)).clone();
        damaged[at] ^= 1;
        replace(key, damaged);
    }

    /** Gives an object other bytes, until it is put again. */
    public void replace(String key, byte[] damaged) {
        objects.put(key, damaged);
        damagedKeys.add(key);
    }

    /** Lets these keys be put with other contents, as when a faulty copy is mended. */
    public void allowReplacing(Predicate<String> keys) {
        mayBeReplaced = keys;
    }

    /** Loses an object without a trace. */
    public void lose(String key) {
        requireNonNull(objects.remove(key));
    }

    /** Holds requests before they act. Their callers time out meanwhile. {@code call -> true} is a silent outage. */
    public Rule hold(Predicate<Call> matches) {
        return new Rule(requestHolds, matches, true);
    }

    /** Lets requests act, and holds their replies. */
    public Rule holdReplies(Predicate<Call> matches) {
        return new Rule(replyHolds, matches, true);
    }

    /** Throttles requests: they fail, and have no effect. */
    public Rule refuse(Predicate<Call> matches) {
        return new Rule(refusals, matches, false);
    }

    /** What is stored now. A test may change it, to lose or damage an object. */
    public NavigableMap<String, byte[]> objects() {
        return objects;
    }

    /** The stored keys that start with a prefix. */
    public List<String> keys(String prefix) {
        return objects.tailMap(prefix, true).keySet().stream()
                .takeWhile(key -> key.startsWith(prefix))
                .toList();
    }

    /** How many such requests have been sent, whatever became of them. */
    public long count(Verb verb) {
        return counts[ordinal(verb)];
    }

    /** The bytes of all puts that have been sent. */
    public long putBytes() {
        return putBytes;
    }

    @SuppressWarnings("EnumOrdinal")
    private static int ordinal(Verb verb) {
        return verb.ordinal();
    }

    private long drawListingTimeNs() {
        return world.nowNs() + world.random().nextLong(leastListingLag.toNanos(), mostListingLag.toNanos() + 1);
    }

    public boolean isListed(String key) {
        return listedFromNs.getOrDefault(key, Long.MIN_VALUE) <= world.nowNs();
    }

    private void remove(String key) {
        if (objects.remove(key) != null && isListed(key) && mostListingLag.isPositive()) {
            listedUntilNs.put(key, drawListingTimeNs());
        }
        listedFromNs.remove(key);
        storedAtNs.remove(key);
    }

    /** The first keys that a listing shows now. */
    private List<String> listed(String prefix, String after, int limit) {
        Comparator<String> order = listingOrder;
        return order == null
                ? listedInKeyOrder(prefix, after, limit)
                : listedInKeyOrder(prefix, "", Integer.MAX_VALUE).stream()
                        .filter(key -> after.compareTo(prefix) <= 0 || order.compare(key, after) > 0)
                        .sorted(order)
                        .limit(limit)
                        .toList();
    }

    private List<String> listedInKeyOrder(String prefix, String after, int limit) {
        listedUntilNs.values().removeIf(untilNs -> untilNs <= world.nowNs());
        long knownUpToNs = happens(laggingSite) ? world.nowNs() - siteLag.toNanos() : Long.MAX_VALUE;
        boolean fromStart = after.compareTo(prefix) < 0;
        return Stream.of(objects.navigableKeySet(), listedUntilNs.navigableKeySet())
                .flatMap(keys -> keys.tailSet(fromStart ? prefix : after, fromStart).stream()
                        .takeWhile(key -> key.startsWith(prefix))
                        .filter(key -> isListed(key) && storedAtNs.getOrDefault(key, Long.MIN_VALUE) <= knownUpToNs)
                        .limit(limit))
                .sorted()
                .limit(limit)
                .toList();
    }

    private boolean happens(double chance) {
        return chance > 0 && world.random().nextDouble() < chance;
    }

    /** Runs a step now, or when the rule that stops it is lifted. */
    private void pass(Call call, List<Interception<Call>> holds, Runnable step) {
        if (!Interception.stops(holds, call, () -> world.afterNs(0, step))) {
            step.run();
        }
    }

    private boolean refuses(Call call) {
        return Interception.stops(refusals, call, () -> {}) || happens(errors);
    }

    private final class View implements Bucket {
        private final SimNode node;
        private final String root;
        private final PutPatience patience;
        private final Set<Integer> barred = new HashSet<>();
        private @Nullable String learntRule;

        View(SimNode node, String root) {
            this.node = node;
            this.root = root;
            this.patience = new PutPatience(node, TIMEOUT);
        }

        @Override
        public Optional<String> expiry() {
            return Optional.ofNullable(lifecycleRule == null ? learntRule : lifecycleRule);
        }

        @Override
        public CompletableFuture<Done> learnRules() {
            learntRule = silentRule;
            return Done.now();
        }

        @Override
        public List<Endpoint> endpoints() {
            return endpoints == 1
                    ? List.of(new Endpoint("the store", address, this, used -> {}))
                    : IntStream.range(0, endpoints).mapToObj(this::endpoint).toList();
        }

        private Endpoint endpoint(int number) {
            View alone = new View(node, root);
            IntStream.range(0, endpoints).filter(other -> other != number).forEach(alone.barred::add);
            return new Endpoint("endpoint " + number, address, alone, used -> {
                var _ = used ? barred.remove(number) : barred.add(number);
            });
        }

        /** As the real client does, it takes a barred endpoint only if all are. */
        private boolean hasNoWay() {
            return !downEndpoints.isEmpty()
                    && IntStream.range(0, endpoints)
                            .filter(number -> barred.size() == endpoints || !barred.contains(number))
                            .allMatch(downEndpoints::contains);
        }

        @Override
        public Optional<String> unreadRules() {
            return Optional.of("the store answered 403").filter(words -> blind.contains(node.name()));
        }

        @Override
        public CompletableFuture<Done> put(String key, byte[] contents) {
            return putWithin(isCapped.test(key) ? Math.min(capacityBytes, quotaBytes) : quotaBytes, key, contents);
        }

        @Override
        public CompletableFuture<Done> putInReserve(String key, byte[] contents) {
            return putWithin(quotaBytes, key, contents);
        }

        private CompletableFuture<Done> putWithin(long mostBytes, String key, byte[] contents) {
            if (mostBytes < Long.MAX_VALUE && storedBytes() + contents.length > mostBytes) {
                return node.sleep(Duration.ofMillis(2)).thenApply(woken -> {
                    throw new Failure(Failure.Kind.OVERLOADED, "the store is full");
                });
            }
            putBytes += contents.length;
            int padding = padder.applyAsInt(key, contents);
            if (padding > 0) {
                paddings.put(root + key, padding);
            }
            return patience.run(
                    contents.length + padding,
                    allowed -> send(Verb.PUT, key, speed.put(), contents.length + padding, allowed, () -> {
                        byte[] earlier = objects.put(root + key, contents);
                        storedAtNs.putIfAbsent(root + key, world.nowNs());
                        if (earlier == null
                                && listedUntilNs.remove(root + key) == null
                                && mostListingLag.isPositive()) {
                            listedFromNs.put(root + key, drawListingTimeNs());
                        }
                        if (!damagedKeys.remove(root + key)
                                && earlier != null
                                && !mayBeReplaced.test(key)
                                && !Arrays.equals(earlier, contents)) {
                            world.fail(node.name(), new IllegalStateException(key + " was put with two contents"));
                        }
                        return Done.DONE;
                    }));
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key) {
            return get(key, 0, Integer.MAX_VALUE)
                    .thenApply(found -> found.map(bytes -> {
                        if (!isMisread.test(new Call(node.name(), Verb.GET, key, bytes.length))) {
                            return bytes;
                        }
                        byte[] wrong = bytes.clone();
                        wrong[wrong.length / 2] ^= 1;
                        return wrong;
                    }));
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
            require(offset >= 0 && length > 0, "a range has bytes");
            byte[] now = objects.get(root + key);
            long bytes =
                    now == null ? 0 : Math.clamp(now.length + paddings.getOrDefault(root + key, 0) - offset, 0, length);
            return send(
                    Verb.GET,
                    key,
                    speed.get(),
                    bytes,
                    TIMEOUT,
                    () -> Optional.ofNullable(objects.get(root + key)).map(all -> {
                        require(
                                offset == 0 || offset < all.length || damagedKeys.contains(root + key),
                                "a range starts inside its object");
                        return slice(all, offset, length);
                    }));
        }

        @Override
        public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
            return send(Verb.LIST, prefix, speed.list(), 0, TIMEOUT, () -> {
                String after = token == null ? root + startAfter : token.substring(1);
                if ((token == null || token.startsWith(AFTER_KEYS)) && happens(emptyPages)) {
                    return new Listing(List.of(), AFTER_NO_KEYS + after);
                }
                List<String> keys = listed(root + prefix, after, pageSize + 1);
                return new Listing(
                        keys.stream()
                                .limit(pageSize)
                                .map(key -> new Item(
                                        key.substring(root.length()), objects.getOrDefault(key, new byte[0]).length))
                                .toList(),
                        keys.size() > pageSize ? AFTER_KEYS + keys.get(pageSize - 1) : null);
            });
        }

        @Override
        public CompletableFuture<Done> delete(List<String> keys) {
            require(!keys.isEmpty() && keys.size() <= 1000, "a delete names 1 to 1,000 keys");
            List<String> doomed = List.copyOf(keys);
            return send(Verb.DELETE, doomed.getFirst(), speed.put(), 0, TIMEOUT, () -> {
                doomed.forEach(key -> remove(root + key));
                return Done.DONE;
            });
        }

        private static byte[] slice(byte[] all, long offset, int length) {
            return offset == 0 && length >= all.length
                    ? all
                    : Arrays.copyOfRange(
                            all, (int) Math.min(all.length, offset), (int) Math.min(all.length, offset + length));
        }

        private <T> CompletableFuture<T> send(
                Verb verb, String key, Latency latency, long bytes, Duration timeout, Supplier<T> action) {
            counts[ordinal(verb)]++;
            node.cpu().chargeBucketCall(bytes);
            Call call = new Call(node.name(), verb, key, bytes);
            CompletableFuture<T> result = new CompletableFuture<>();
            Loop.Timer timer = node.schedule(
                    timeout, () -> result.completeExceptionally(Failure.unknown("the store did not answer in time")));
            RandomGenerator random = world.random();
            long totalNs = (long) ((latency.drawMs(random) + speed.extraMsPerMib() * bytes / (1 << 20)) * 1e6);
            boolean refused = refuses(call) || hasNoWay();
            if (refused || happens(chaos)) {
                node.schedule(Duration.ofNanos(totalNs), () -> {
                    timer.cancel();
                    result.completeExceptionally(Failure.unknown("the store failed a request"));
                });
                if (!refused) {
                    world.afterNs(random.nextLong(1L << random.nextInt(24, 35)), () -> {
                        var _ = action.get();
                    });
                }
                return result;
            }
            long actsAtNs = random.nextLong(totalNs + 1);
            boolean replyLost = happens(chaos);
            long linkBytes = verb == Verb.PUT && linkBytesPerSecond > 0 ? bytes : 0;
            world.afterNs(
                    actsAtNs,
                    () -> carry(
                            linkBytes,
                            result,
                            () -> pass(call, requestHolds, () -> {
                                T answer = action.get();
                                if (!replyLost) {
                                    pass(
                                            call,
                                            replyHolds,
                                            () -> node.schedule(Duration.ofNanos(totalNs - actsAtNs), () -> {
                                                timer.cancel();
                                                patience.answered();
                                                result.complete(answer);
                                            }));
                                }
                            })));
            return result;
        }

        /** Moves bytes over the shared link, until they have arrived or their caller has given up. */
        private void carry(long left, CompletableFuture<?> call, Runnable arrived) {
            if (left <= 0) {
                arrived.run();
            } else if (!call.isDone()) {
                putsOnLink++;
                world.after(
                        Duration.ofMillis(10),
                        () -> carry(left - linkBytesPerSecond / 100 / putsOnLink--, call, arrived));
            }
        }
    }
}
