package dev.shardlog.cluster;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Finds the metadata member that will serve a request, starting with the one that last did.
 *
 * <p>A refusal moves on to the next member. So does silence, but the silent attempt stays open and may still win. A
 * paused member therefore costs little, and a slow one is not asked over and over.
 */
final class MemberSeeker {
    /** How long a request is tried before it fails as {@code UNKNOWN}. */
    static final Duration LIMIT = Duration.ofSeconds(2);

    private static final Duration PAUSE = Duration.ofMillis(15);

    private final Loop loop;
    private final Network network;
    private final Supplier<List<Address>> known;
    private final Duration patience;
    private Address favourite;

    /** Silence for {@code patience} moves a request on. */
    MemberSeeker(Loop loop, Network network, Supplier<List<Address>> known, Duration patience) {
        this.loop = loop;
        this.network = network;
        this.known = known;
        this.patience = patience;
        this.favourite = known.get().get(loop.random().nextInt(known.get().size()));
    }

    /** The member that served last. */
    Address favourite() {
        return favourite;
    }

    <R> CompletableFuture<R> call(Request<R> request) {
        return call(request, LIMIT);
    }

    <R> CompletableFuture<R> call(Request<R> request, Duration limit) {
        Search<R> search = new Search<>(request, limit);
        search.ask(Math.max(0, search.members.indexOf(favourite)));
        return search.result;
    }

    private final class Search<R> {
        final CompletableFuture<R> result = new CompletableFuture<>();
        final List<Address> members = known.get();
        private final Request<R> request;
        private final Duration limit;
        private final long startNs = loop.nowNs();
        private final int[] unanswered = new int[members.size()];
        private final long[] askedNs = new long[members.size()];
        private Loop.Timer next = () -> {};
        private int attempts;
        private String lastRefusal = "";

        Search(Request<R> request, Duration limit) {
            this.limit = limit;
            this.request = request;
        }

        void ask(int member) {
            if (loop.hasElapsed(startNs, limit)) {
                result.completeExceptionally(Failure.unknown("the metadata store did not answer" + lastRefusal));
                return;
            }
            if (unanswered[member] > 0
                    && !loop.hasElapsed(askedNs[member], patience.multipliedBy(1L << unanswered[member]))) {
                moveOn(member, PAUSE);
                return;
            }
            int attempt = ++attempts;
            unanswered[member]++;
            askedNs[member] = loop.nowNs();
            moveOn(member, patience);
            loop.when(
                    network.call(members.get(member), request, LIMIT),
                    answer -> served(member, answer),
                    failure -> refused(member, attempt, failure));
        }

        private void served(int member, R answer) {
            if (!result.isDone()) {
                next.cancel();
                favourite = members.get(member);
                result.complete(answer);
            }
        }

        private void refused(int member, int attempt, Failure failure) {
            unanswered[member]--;
            lastRefusal = ": " + failure.getMessage();
            if (!failure.isTransient()) {
                next.cancel();
                result.completeExceptionally(failure);
            } else if (attempt == attempts && !result.isDone()) {
                moveOn(member, attempts < members.size() ? Duration.ZERO : PAUSE);
            }
        }

        private void moveOn(int from, Duration delay) {
            next.cancel();
            next = loop.schedule(delay, () -> ask((from + 1) % members.size()));
        }
    }
}
