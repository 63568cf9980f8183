package dev.shardlog.cluster.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.GrowingTimeout;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends what may be too large for one message. The first piece answers the request, and the receiver asks for the rest
 * one at a time, so a transfer has one piece in flight however large it is, and however slow its receiver.
 */
public final class Transfers {
    /** What a piece should hold. One row may be larger. */
    public static final int PIECE_BYTES = 256 << 10;

    private static final int MAX_OPEN = 64;
    private static final Duration IDLE_LIMIT = Duration.ofSeconds(10);
    private static final int ATTEMPTS = 3;

    /** One of the {@code count} pieces of a transfer. */
    public record Piece(long transfer, int count, byte[] bytes) {}

    /** Asks for a piece after the first. */
    @WireName("metadata.fetch-piece")
    public record FetchPiece(long transfer, int index) implements Request<Piece> {}

    /** The node that offers a transfer. */
    public interface Source {
        CompletableFuture<Piece> ask(Request<Piece> request);

        static Source at(Network network, Address node, GrowingTimeout timeout) {
            return request -> timeout.call(allowed -> network.call(node, request, allowed));
        }
    }

    private record Open(List<Supplier<byte[]>> pieces, long usedNs) {}

    private final Loop loop;
    private final Map<Long, Open> open = new HashMap<>();

    public Transfers(Loop loop, Network network) {
        this.loop = loop;
        network.serve(FetchPiece.class, request -> completedFuture(piece(request)));
        loop.every(
                Duration.ofSeconds(1),
                () -> open.values().removeIf(each -> loop.hasElapsed(each.usedNs(), IDLE_LIMIT)));
    }

    /** Begins a transfer of pieces that do not change, and returns the first. */
    public Piece offer(List<Supplier<byte[]>> pieces) {
        long transfer = 0;
        if (pieces.size() > 1) {
            if (open.size() >= MAX_OPEN) {
                throw new Failure(Failure.Kind.OVERLOADED, "too many nodes are fetching the metadata");
            }
            transfer = loop.random().nextLong();
            open.put(transfer, new Open(pieces, loop.nowNs()));
        }
        return new Piece(transfer, pieces.size(), pieces.getFirst().get());
    }

    /** Gives the receiver every piece in order, from {@code first} on. */
    public static CompletableFuture<Done> fetch(Source source, Piece first, Consumer<byte[]> receiver) {
        CompletableFuture<Done> fetched = completedFuture(first.bytes()).thenApply(bytes -> take(receiver, bytes));
        for (int index = 1; index < first.count(); index++) {
            FetchPiece request = new FetchPiece(first.transfer(), index);
            fetched = fetched.thenCompose(done -> insist(source, request, ATTEMPTS))
                    .thenApply(piece -> take(receiver, piece.bytes()));
        }
        return fetched;
    }

    private static Done take(Consumer<byte[]> receiver, byte[] bytes) {
        receiver.accept(bytes);
        return Done.DONE;
    }

    private static CompletableFuture<Piece> insist(Source source, FetchPiece request, int attempts) {
        return source.ask(request)
                .exceptionallyCompose(error -> attempts > 1 && Failure.of(error).isTransient()
                        ? insist(source, request, attempts - 1)
                        : failedFuture(error));
    }

    private Piece piece(FetchPiece request) {
        Open transfer = open.remove(request.transfer());
        if (transfer == null
                || request.index() < 0
                || request.index() >= transfer.pieces().size()) {
            throw Failure.retryable("the transfer has ended");
        }
        List<Supplier<byte[]>> pieces = transfer.pieces();
        if (request.index() < pieces.size() - 1) {
            open.put(request.transfer(), new Open(pieces, loop.nowNs()));
        }
        return new Piece(
                request.transfer(), pieces.size(), pieces.get(request.index()).get());
    }
}
