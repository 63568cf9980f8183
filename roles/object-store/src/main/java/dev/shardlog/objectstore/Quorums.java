package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.StoreMessages.NOBODY;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.objectstore.StoreMessages.Standing;
import dev.shardlog.objectstore.StoreMessages.StoreAdopt;
import dev.shardlog.objectstore.StoreMessages.StoreHello;
import dev.shardlog.objectstore.StoreMessages.StoreLookup;
import dev.shardlog.objectstore.StoreMessages.StoreWrite;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries out clients' requests, on any node and with no leader. Each key is a register in the manner of Attiya,
 * Bar-Noy and Dolev: a write takes a version above a quorum's clocks, and a read shows an entry only once it is on two
 * disks. A round asks the holders of its keys, and waits for all but one, so one slow node costs nothing.
 */
final class Quorums {
    /** Part of an object. */
    record Part(KeyVersion entry, int offset, byte[] bytes) {}

    /** Which bytes of an object to read. */
    record Range(int offset, int length) {}

    /** Live entries in key order. It is truncated only if it has some. */
    record Listing(List<KeyVersion> entries, boolean truncated) {}

    private record Read(List<Integer> nodes, Span span, Predicate<String> keys, boolean needsContents) {}

    private record Found(List<KeyVersion> live, @Nullable String resumeAfter) {}

    private record Put(byte[] contents, CompletableFuture<KeyVersion> stored) {
        boolean wrote(KeyVersion entry) {
            return stored.state() == Future.State.SUCCESS && stored.resultNow().equals(entry);
        }
    }

    private static final int ATTEMPTS = 3;
    private static final Duration LONGEST_QUEUE = Duration.ofSeconds(5);
    private static final int SMALL_READ_BYTES = 256 << 10;
    private static final int READING_BYTES = 32 << 20;

    private final Loop loop;
    private final StorePeers peers;
    private final Predicate<String> isHere;
    private final Map<String, Put> putting = new HashMap<>();
    private final MemoryQueue reading;
    private final long[] tokens;
    private long lastVersion;
    private CompletableFuture<Done> bulkTurn = Done.now();

    /** {@code isHere} is only a hint that a key may have an object. */
    Quorums(Loop loop, StorePeers peers, Predicate<String> isHere) {
        this.isHere = isHere;
        this.loop = loop;
        this.peers = peers;
        this.reading = new MemoryQueue(loop, READING_BYTES);
        this.tokens = new long[peers.count()];
    }

    /**
     * Clients send a PUT again to cut its wait. If the key already has these contents, finding that out is as good as
     * writing them, and spares three disks.
     */
    CompletableFuture<KeyVersion> put(String key, byte[] contents, int checksum) {
        return put(key, contents, checksum, false);
    }

    /** A {@code vital} object may use the disks' reserve. */
    CompletableFuture<KeyVersion> put(String key, byte[] contents, int checksum, boolean vital) {
        Put earlier = putting.get(key);
        if (earlier == null && !isHere.test(key)) {
            CompletableFuture<KeyVersion> first = write(key, contents, checksum, vital);
            putting.put(key, new Put(contents, first));
            return first.whenComplete((entry, error) -> putting.remove(key));
        }
        return (earlier == null ? Done.now() : earlier.stored().handle((entry, error) -> Done.DONE))
                // An object that cannot be read is healed by writing it.
                .thenCompose(ended -> find(key).exceptionally(this::asIfAbsent))
                .thenCompose(found -> found.filter(
                                held -> held.size() == contents.length && held.checksum() == checksum)
                        .map(held -> hasContents(held, contents, earlier)
                                .thenCompose(
                                        same -> same ? completedFuture(held) : write(key, contents, checksum, vital)))
                        .orElseGet(() -> write(key, contents, checksum, vital)));
    }

    private Optional<KeyVersion> asIfAbsent(Throwable error) {
        Failure failure = Failure.of(error);
        if (!failure.isTransient()) {
            throw failure;
        }
        return Optional.empty();
    }

    /** Equal checksums prove nothing, so it compares the bytes: those of the earlier PUT if they are at hand. */
    private CompletableFuture<Boolean> hasContents(KeyVersion held, byte[] contents, @Nullable Put earlier) {
        if (earlier != null && earlier.wrote(held)) {
            return completedFuture(Arrays.equals(earlier.contents(), contents));
        }
        return inTurn(held.size(), () -> peers.fetch(held, 0, held.size()))
                .handle((fetched, error) ->
                        error == null && fetched.newer() == null && Arrays.equals(fetched.bytes(), contents));
    }

    /** Bulk objects go one at a time, since a burst of them would take the network and the disks from the log. */
    private CompletableFuture<KeyVersion> write(String key, byte[] contents, int checksum, boolean vital) {
        if (!KeyVersion.isBulk(key, contents.length)) {
            return writeNow(key, contents, checksum, vital);
        }
        long queuedNs = loop.nowNs();
        CompletableFuture<KeyVersion> written = bulkTurn.thenComposeAsync(
                turn -> loop.hasElapsed(queuedNs, LONGEST_QUEUE)
                        ? failedFuture(new Failure(Failure.Kind.OVERLOADED, "too many large objects are waiting"))
                        : writeNow(key, contents, checksum, vital),
                loop);
        bulkTurn = written.handle((entry, error) -> Done.DONE);
        return written;
    }

    private CompletableFuture<KeyVersion> writeNow(String key, byte[] contents, int checksum, boolean vital) {
        return drawVersion(List.of(key)).thenCompose(version -> {
            KeyVersion entry = new KeyVersion(
                    key, version, contents.length, checksum, KeyVersion.crc32(contents), loop.wallMicros() / 1000);
            return spread(List.of(entry), (token, held) -> new StoreWrite(token, held, contents, vital))
                    .thenApply(done -> entry);
        });
    }

    CompletableFuture<Done> delete(List<String> keys) {
        return drawVersion(keys)
                .thenCompose(version -> spread(
                        keys.stream()
                                .map(key -> KeyVersion.tombstone(key, version))
                                .toList(),
                        (token, held) -> new StoreWrite(token, held, new byte[0], true)));
    }

    /** Reads the range that {@code choose} picks, given the object's size. */
    CompletableFuture<Optional<Part>> get(String key, IntFunction<Range> choose) {
        return get(key, choose, ATTEMPTS);
    }

    private CompletableFuture<Optional<Part>> get(String key, IntFunction<Range> choose, int attempts) {
        return find(key).thenCompose(found -> {
            if (found.isEmpty()) {
                return completedFuture(Optional.empty());
            }
            KeyVersion entry = found.get();
            Range range = choose.apply(entry.size());
            return inTurn(range.length(), () -> peers.fetch(entry, range.offset(), range.length()))
                    .thenCompose(fetched -> {
                        if (fetched.newer() == null) {
                            return completedFuture(Optional.of(new Part(entry, range.offset(), fetched.bytes())));
                        }
                        return attempts > 1
                                ? get(key, choose, attempts - 1)
                                : failedFuture(Failure.retryable("'" + key + "' keeps changing"));
                    });
        });
    }

    /** Large reads share a budget. Small ones, as those of a takeover are, do not wait behind them. */
    private <T> CompletableFuture<T> inTurn(int bytes, Supplier<CompletableFuture<T>> read) {
        long queuedNs = loop.nowNs();
        return reading.take(bytes - SMALL_READ_BYTES)
                .thenCompose(grant -> (loop.hasElapsed(queuedNs, LONGEST_QUEUE)
                                ? CompletableFuture.<T>failedFuture(
                                        new Failure(Failure.Kind.OVERLOADED, "too many large reads are waiting"))
                                : read.get())
                        .whenComplete((value, error) -> grant.release()));
    }

    private CompletableFuture<Optional<KeyVersion>> find(String key) {
        return peers.placed()
                .thenCompose(placed ->
                        read(new Read(peers.holders(List.of(key)), new Span(key, "", 1), key::equals, true), NOBODY))
                .thenApply(found -> found.live().stream().findFirst());
    }

    CompletableFuture<Listing> list(Span span) {
        return peers.placed()
                .thenCompose(placed -> read(new Read(peers.all(), span, key -> true, false), NOBODY))
                .thenCompose(found -> {
                    List<KeyVersion> live = found.live();
                    String resumeAfter = found.resumeAfter();
                    if (live.isEmpty() && resumeAfter != null) {
                        return list(new Span(span.prefix(), resumeAfter, span.limit()));
                    }
                    return completedFuture(
                            live.size() > span.limit()
                                    ? new Listing(live.subList(0, span.limit()), true)
                                    : new Listing(live, resumeAfter != null));
                });
    }

    /** Succeeds if enough nodes are caught up to serve requests. It also learns their tokens. */
    CompletableFuture<Map<Integer, Standing>> greet() {
        return greet(peers.all());
    }

    private CompletableFuture<Map<Integer, Standing>> greet(List<Integer> nodes) {
        return gather(
                nodes,
                node -> peers.call(node, new StoreHello()).thenApply(standing -> {
                    tokens[node] = standing.token();
                    if (!standing.caughtUp()) {
                        throw Failure.retryable(peers.address(node) + " is catching up");
                    }
                    return standing;
                }));
    }

    private CompletableFuture<Long> drawVersion(List<String> keys) {
        return peers.placed().thenCompose(placed -> greet(peers.holders(keys))).thenApply(standings -> {
            standings.values().forEach(standing -> lastVersion = Math.max(lastVersion, standing.clock()));
            return ++lastVersion;
        });
    }

    /** Any quorum may answer. So if what one node alone has cannot be copied, it asks once more, without that node. */
    private CompletableFuture<Found> read(Read read, int without) {
        return lookUp(read, without).thenCompose(found -> {
            List<Comparison.Row> rows = found.rows().stream()
                    .filter(row -> read.keys().test(row.newest().key()) && !row.isRevenant())
                    .toList();
            return settle(rows, read.needsContents())
                    .thenApply(live -> new Found(live, found.resumeAfter()))
                    .exceptionallyCompose(error -> {
                        Failure failure = Failure.of(error);
                        int lone = without == NOBODY ? loneHolder(rows) : NOBODY;
                        return lone == NOBODY
                                ? failedFuture(failure)
                                : read(read, lone).exceptionallyCompose(again -> {
                                    var _ = Failure.of(again);
                                    if (read.needsContents() || rows.stream().noneMatch(this::isUndecided)) {
                                        throw failure;
                                    }
                                    return listUndecided(rows).thenApply(live -> new Found(live, found.resumeAfter()));
                                });
                    });
        });
    }

    /** Whether only the node that has not answered can say which of two objects the key has. */
    private boolean isUndecided(Comparison.Row row) {
        return row.kept() != null && row.copies() < peers.quorum();
    }

    /** Such a key is listed with its older object, since a confirmed delete of that would have come before the horizon. */
    private CompletableFuture<List<KeyVersion>> listUndecided(List<Comparison.Row> rows) {
        return settle(rows.stream().filter(row -> !isUndecided(row)).toList(), false)
                .thenApply(others -> rows.stream()
                        .map(row -> isUndecided(row) ? requireNonNull(row.kept()) : row.newest())
                        .filter(KeyVersion::live)
                        .toList());
    }

    /** The node that alone has the oldest such entry, since a new one is on its way to the others. */
    private static int loneHolder(List<Comparison.Row> rows) {
        return rows.stream()
                .filter(row -> row.copies() == 1)
                .min(Comparator.comparingLong(row -> row.newest().version()))
                .flatMap(row ->
                        row.byNode().keySet().stream().filter(row::hasNewest).findFirst())
                .orElse(NOBODY);
    }

    private CompletableFuture<Comparison> lookUp(Read read, int without) {
        return vote(
                        read.nodes(),
                        ATTEMPTS,
                        (node, token) -> node == without
                                ? failedFuture(Failure.retryable(peers.address(node) + " is not asked"))
                                : peers.call(node, new StoreLookup(token, read.span())))
                .thenApply(pages -> Comparison.of(peers, pages));
    }

    /**
     * Returns the rows' live entries, once two nodes have every row's newest. A listing needs no contents, so neither a
     * lost object nor a full disk stops it. What is read may be built on, so it must be on two disks.
     */
    private CompletableFuture<List<KeyVersion>> settle(List<Comparison.Row> rows, boolean needsContents) {
        List<KeyVersion> lone = rows.stream()
                .filter(row -> (needsContents ? row.files() : row.copies()) < peers.quorum())
                .map(Comparison.Row::newest)
                .toList();
        return spread(lone, (token, held) -> new StoreAdopt(token, held, needsContents))
                .thenApply(done -> rows.stream()
                        .map(Comparison.Row::newest)
                        .filter(KeyVersion::live)
                        .toList());
    }

    /** Sends each node the entries that it should hold. A retry keeps their version, so nothing takes effect twice. */
    private CompletableFuture<Done> spread(
            List<KeyVersion> entries, BiFunction<Long, List<KeyVersion>, Request<Done>> request) {
        if (entries.isEmpty()) {
            return Done.now();
        }
        return vote(peers.holders(entries.stream().map(KeyVersion::key).toList()), ATTEMPTS, (node, token) -> {
                    List<KeyVersion> held = entries.stream()
                            .filter(entry -> peers.holds(node, entry.key()))
                            .toList();
                    return peers.call(node, request.apply(token, held));
                })
                .thenApply(votes -> Done.DONE);
    }

    /** A round with the tokens known now. One stale token starts the next attempt, since another node may hang. */
    private <R> CompletableFuture<Map<Integer, R>> vote(
            List<Integer> nodes, int attempts, BiFunction<Integer, Long, CompletableFuture<R>> ask) {
        long[] known = tokens.clone();
        CompletableFuture<Map<Integer, R>> result = new CompletableFuture<>();
        CompletableFuture<Done> stale = new CompletableFuture<>();
        loop.when(
                stale.thenCompose(seen -> greet(nodes))
                        .thenCompose(fresh -> result.isDone() ? result : vote(nodes, attempts - 1, ask)),
                result::complete,
                result::completeExceptionally);
        loop.when(
                gather(
                        nodes,
                        node -> ask.apply(node, known[node]).whenComplete((answer, error) -> {
                            if (error != null
                                    && attempts > 1
                                    && Failure.of(error).kind() == Failure.Kind.CONFLICT) {
                                stale.complete(Done.DONE);
                            }
                        })),
                result::complete,
                failure -> {
                    if (!stale.isDone()) {
                        result.completeExceptionally(
                                failure.isTransient() ? failure : Failure.unknown(failure.getMessage()));
                    }
                });
        return result;
    }

    /** Asks these nodes, and completes as soon as the answers include a quorum of each key's holders, or cannot. */
    private <R> CompletableFuture<Map<Integer, R>> gather(List<Integer> nodes, IntFunction<CompletableFuture<R>> ask) {
        CompletableFuture<Map<Integer, R>> result = new CompletableFuture<>();
        Map<Integer, R> answers = new TreeMap<>();
        Map<Integer, Failure> failures = new TreeMap<>();
        int enough = Math.max(peers.quorum(), nodes.size() - 1);
        for (int node : nodes) {
            loop.when(
                    ask.apply(node),
                    answer -> {
                        answers.put(node, answer);
                        if (answers.size() == enough) {
                            result.complete(new TreeMap<>(answers));
                        }
                    },
                    failure -> {
                        failures.put(node, failure);
                        if (failures.size() > nodes.size() - enough) {
                            result.completeExceptionally(failure);
                        }
                    });
        }
        return result;
    }
}
