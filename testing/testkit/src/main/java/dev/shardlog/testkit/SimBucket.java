package dev.shardlog.testkit;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One simulated object store. It is linearizable, and can be slow, refuse, lose replies and act long after a timeout. */
public final class SimBucket {
    /** How long a caller waits for an answer. */
    public static final Duration TIMEOUT = Duration.ofSeconds(5);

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
    public record Call(String node, Verb verb, String key) {}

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
    private long putBytes;
    private Speed speed = Speed.LOCAL;
    private double errors;
    private double chaos;
    private int pageSize = 1000;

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

    /** Sets the chance that a request is refused, and has no effect. */
    public void setErrors(double chance) {
        errors = chance;
    }

    /** Sets the chance that a reply is lost, and equally that a request fails at once but acts up to 17 s later. */
    public void setChaos(double chance) {
        chaos = chance;
    }

    public void setPageSize(int keys) {
        pageSize = keys;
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

        View(SimNode node, String root) {
            this.node = node;
            this.root = root;
        }

        @Override
        public CompletableFuture<Done> put(String key, byte[] contents) {
            putBytes += contents.length;
            return send(Verb.PUT, key, speed.put(), contents.length, () -> {
                byte[] earlier = objects.put(root + key, contents);
                if (earlier != null && !Arrays.equals(earlier, contents)) {
                    world.fail(node.name(), new IllegalStateException(key + " was put with two contents"));
                }
                return Done.DONE;
            });
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key) {
            return get(key, 0, Integer.MAX_VALUE);
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
            require(offset >= 0 && length > 0, "a range has bytes");
            byte[] now = objects.get(root + key);
            long bytes = now == null ? 0 : Math.clamp(now.length - offset, 0, length);
            return send(
                    Verb.GET,
                    key,
                    speed.get(),
                    bytes,
                    () -> Optional.ofNullable(objects.get(root + key)).map(all -> slice(all, offset, length)));
        }

        @Override
        public CompletableFuture<Listing> list(String prefix, String startAfter) {
            return send(Verb.LIST, prefix, speed.list(), 0, () -> {
                boolean fromStart = startAfter.compareTo(prefix) < 0;
                List<Item> items =
                        objects.tailMap(root + (fromStart ? prefix : startAfter), fromStart).entrySet().stream()
                                .takeWhile(entry -> entry.getKey().startsWith(root + prefix))
                                .limit(pageSize + 1L)
                                .map(entry ->
                                        new Item(entry.getKey().substring(root.length()), entry.getValue().length))
                                .toList();
                return new Listing(items.subList(0, Math.min(pageSize, items.size())), items.size() > pageSize);
            });
        }

        @Override
        public CompletableFuture<Done> delete(List<String> keys) {
            require(!keys.isEmpty() && keys.size() <= 1000, "a delete names 1 to 1,000 keys");
            List<String> doomed = List.copyOf(keys);
            return send(Verb.DELETE, doomed.getFirst(), speed.put(), 0, () -> {
                doomed.forEach(key -> objects.remove(root + key));
                return Done.DONE;
            });
        }

        private static byte[] slice(byte[] all, long offset, int length) {
            require(offset == 0 || offset < all.length, "a range starts inside its object");
            return offset == 0 && length >= all.length
                    ? all
                    : Arrays.copyOfRange(all, (int) offset, (int) Math.min(all.length, offset + length));
        }

        private <T> CompletableFuture<T> send(Verb verb, String key, Latency latency, long bytes, Supplier<T> action) {
            counts[ordinal(verb)]++;
            Call call = new Call(node.name(), verb, key);
            CompletableFuture<T> result = new CompletableFuture<>();
            Loop.Timer timer = node.schedule(
                    TIMEOUT, () -> result.completeExceptionally(Failure.unknown("the store did not answer in time")));
            RandomGenerator random = world.random();
            long totalNs = (long) ((latency.drawMs(random) + speed.extraMsPerMib() * bytes / (1 << 20)) * 1e6);
            boolean refused = refuses(call);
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
            world.afterNs(
                    actsAtNs,
                    () -> pass(call, requestHolds, () -> {
                        T answer = action.get();
                        if (!replyLost) {
                            pass(
                                    call,
                                    replyHolds,
                                    () -> node.schedule(Duration.ofNanos(totalNs - actsAtNs), () -> {
                                        timer.cancel();
                                        result.complete(answer);
                                    }));
                        }
                    }));
            return result;
        }
    }
}
