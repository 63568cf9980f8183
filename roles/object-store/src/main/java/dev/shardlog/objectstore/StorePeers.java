package dev.shardlog.objectstore;

import static dev.shardlog.bucket.Holders.COPIES;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.bucket.PutPatience;
import dev.shardlog.objectstore.StoreMessages.Fetched;
import dev.shardlog.objectstore.StoreMessages.Page;
import dev.shardlog.objectstore.StoreMessages.Standing;
import dev.shardlog.objectstore.StoreMessages.StoreFetch;
import dev.shardlog.objectstore.StoreMessages.StoreHello;
import dev.shardlog.objectstore.StoreMessages.StoreSalvage;
import dev.shardlog.objectstore.StoreMessages.StoreWrite;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The store's nodes, by number and including this one: which of them hold a key, and how to call them. */
final class StorePeers {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final String MISLISTED = "mislisted";

    private final Loop loop;
    private final Network network;
    private final Network bulk;
    private final List<Address> addresses;
    private final int self;
    private final List<PutPatience> patiences;
    private final Map<Class<?>, Function<Request<?>, CompletableFuture<?>>> handlers = new HashMap<>();

    /** Empty for a node that has not been heard of. */
    private List<String> zones;

    private @Nullable Placement placement;

    /** Large objects travel on the connections of {@code bulk}, so that nothing else waits behind them. */
    StorePeers(Loop loop, Network network, Network bulk, List<Address> addresses, int self, String zone) {
        this.loop = loop;
        this.network = network;
        this.bulk = bulk;
        this.addresses = addresses;
        this.self = self;
        this.patiences = addresses.stream()
                .map(address -> new PutPatience(loop, TIMEOUT))
                .toList();
        this.zones = all().stream().map(node -> node == self ? zone : "").toList();
        this.placement = count() <= COPIES ? new Placement(zones) : null;
    }

    List<String> zones() {
        return zones;
    }

    /** It is known once {@link #placed} has succeeded, and changes when a node returns in another zone. */
    Placement placement() {
        if (placement == null) {
            throw Failure.retryable("waiting for the object store at " + address(zones.indexOf("")));
        }
        return placement;
    }

    /** Succeeds once every node's zone is known. Any one peer that has been running can tell them all. */
    CompletableFuture<Done> placed() {
        if (placement != null) {
            return Done.now();
        }
        CompletableFuture<Done> result = new CompletableFuture<>();
        List<CompletableFuture<Done>> greetings = all().stream()
                .map(node -> call(node, new StoreHello()).handle((standing, error) -> {
                    if (placement != null) {
                        result.complete(Done.DONE);
                    } else if (error != null && isMislisted(Failure.of(error))) {
                        result.completeExceptionally(error);
                    }
                    return Done.DONE;
                }))
                .toList();
        loop.when(
                Futures.all(greetings).thenApply(ended -> placement()),
                known -> result.complete(Done.DONE),
                result::completeExceptionally);
        return result;
    }

    /** A node has the last word on its own zone. */
    private void learnZones(Standing told) {
        List<String> known = all().stream()
                .map(node -> (node == told.node() || zones.get(node).isEmpty() ? told.zones() : zones).get(node))
                .toList();
        if (!known.equals(zones)) {
            zones = known;
            placement = known.contains("") ? placement : new Placement(known);
        }
    }

    int count() {
        return addresses.size();
    }

    int self() {
        return self;
    }

    Address address(int node) {
        return addresses.get(node);
    }

    /** How many disks make an entry durable. */
    int quorum() {
        return Math.min(2, count());
    }

    boolean holds(int node, String key) {
        return placement().holders(key).contains(node);
    }

    List<Integer> all() {
        return IntStream.range(0, count()).boxed().toList();
    }

    /** The holders of any of these keys, from this node on. */
    List<Integer> holders(List<String> keys) {
        return IntStream.range(self, self + count())
                .mapToObj(node -> node % count())
                .filter(node -> keys.stream().anyMatch(key -> holds(node, key)))
                .toList();
    }

    <Q extends Request<R>, R> void serve(Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        network.serve(type, handler);
        handlers.put(type, request -> handler.apply(type.cast(request)));
    }

    /** Like {@link Network#call}, but a call to this node is not encoded, and may complete at once. */
    @SuppressWarnings("unchecked") // serve() pairs each type of request with its type of answer.
    <R> CompletableFuture<R> call(int node, Request<R> request) {
        var handler = handlers.get(request.getClass());
        if (node != self || handler == null) {
            PutPatience patience = patiences.get(node);
            return patience.run(
                            bytesOf(request),
                            allowed -> (isBulk(request) ? bulk : network).call(addresses.get(node), request, allowed))
                    .thenApply(answer -> {
                        patience.answered();
                        return requireFrom(node, answer);
                    });
        }
        try {
            return (CompletableFuture<R>) handler.apply(request);
        } catch (Failure refusal) {
            return failedFuture(refusal);
        }
    }

    /** Two addresses on the list may lead to one node, whose word must count once. */
    private <R> R requireFrom(int node, R answer) {
        Object proof = answer instanceof Page page ? page.standing() : answer;
        if (proof instanceof Standing standing && standing.node() != node) {
            throw Failure.unknown("another object store answers at " + address(node));
        }
        if (proof instanceof Standing standing && standing.zones().size() != count()) {
            throw Failure.unknown("the object store at " + address(node) + " lists "
                            + standing.zones().size() + " processes, and this one " + count())
                    .as(MISLISTED);
        }
        if (proof instanceof Standing standing) {
            learnZones(standing);
        }
        return answer;
    }

    /** Whether a peer's answer was refused because its list of processes is another. */
    static boolean isMislisted(Failure failure) {
        return failure.label().equals(MISLISTED);
    }

    private static int bytesOf(Request<?> request) {
        return switch (request) {
            case StoreWrite write -> write.contents().length;
            case StoreFetch fetch -> fetch.length();
            case StoreSalvage salvage -> salvage.length();
            default -> 0;
        };
    }

    private static boolean isBulk(Request<?> request) {
        return switch (request) {
            case StoreWrite write -> write.entries().getFirst().bulk();
            case StoreFetch fetch -> KeyVersion.isBulk(fetch.entry().key(), fetch.length());
            case StoreSalvage salvage -> KeyVersion.isBulk(salvage.entry().key(), salvage.length());
            default -> false;
        };
    }

    /** Reads part of an object from whichever holders have it sound. */
    CompletableFuture<Fetched> fetch(KeyVersion entry, int offset, int length) {
        return ObjectRead.start(loop, this, new StoreFetch(entry, offset, length));
    }
}
