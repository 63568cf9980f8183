package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets calls take only the endpoints that lead to the cluster's bucket. The first is proved by the label. Each further
 * one must also show a {@link FreshObject} that was put through those in use. One that does not answer stays as it was.
 */
final class ProvedEndpoints {
    /** How long a start waits for the other endpoints, once one has answered. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private final Loop loop;
    private final FreshObject fresh;
    private final List<Way> ways;

    ProvedEndpoints(Loop loop, Bucket store, FreshObject fresh) {
        this.loop = loop;
        this.fresh = fresh;
        this.ways = store.endpoints().stream().map(Way::new).toList();
    }

    /** Looks for the label at every endpoint, and succeeds as soon as one is proved. */
    CompletableFuture<Done> find(String label) {
        CompletableFuture<Done> first = new CompletableFuture<>();
        List<CompletableFuture<Done>> looks = ways.stream()
                .map(way -> way.look(label).thenApply(proved -> {
                    first.complete(proved);
                    return proved;
                }))
                .toList();
        // An endpoint that is in use and has not answered may be right, whatever the others lack.
        loop.when(
                Futures.all(looks),
                all -> {},
                failure -> first.completeExceptionally(
                        isAnyUsed()
                                ? Failure.unknown(failure.getMessage())
                                : refusal().orElse(failure)));
        return first;
    }

    /** At a start nothing says which of two copies is the right one, so it fails if the endpoints lead to both. */
    CompletableFuture<Done> requireOneBucket() {
        CompletableFuture<Done> waited = new CompletableFuture<>();
        loop.after(
                loop.within(
                        PATIENCE,
                        "the endpoints",
                        Futures.all(ways.stream().map(way -> way.look).toList())),
                () -> waited.complete(Done.DONE));
        return waited.thenApply(done -> {
            for (Way way : ways) {
                if (way.isAnotherCopy && way.refusal != null) {
                    throw way.refusal;
                }
            }
            return done;
        });
    }

    boolean areAllUsed() {
        return ways.stream().allMatch(way -> way.used);
    }

    boolean isAnyUsed() {
        return ways.stream().anyMatch(way -> way.used);
    }

    List<String> addressesInUse() {
        return addressesOf(ways.stream().filter(way -> way.used));
    }

    List<String> unrefusedAddresses() {
        return addressesOf(ways.stream().filter(way -> way.refusal == null));
    }

    private static List<String> addressesOf(Stream<Way> some) {
        return some.map(way -> way.endpoint.address())
                .filter(address -> !address.isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    /** What is wrong with the first endpoint that has been refused. */
    Optional<Failure> refusal() {
        return ways.stream().flatMap(way -> Stream.ofNullable(way.refusal)).findFirst();
    }

    private final class Way {
        private final Bucket.Endpoint endpoint;
        private CompletableFuture<Done> look = Done.now();
        private String sought = "";
        private @Nullable Failure refusal;
        private boolean used;
        private boolean isAnotherCopy;

        Way(Bucket.Endpoint endpoint) {
            this.endpoint = endpoint;
            setUsed(false);
        }

        /** Looks do not pile up at an endpoint that is silent. */
        CompletableFuture<Done> look(String label) {
            if (look.isDone() || !label.equals(sought)) {
                sought = label;
                look = BucketLabel.exists(endpoint.alone(), label)
                        .thenCompose(found -> found ? compare() : refuse(BucketLabel.lacking(subject(), label)))
                        .whenComplete((proved, error) -> {
                            if (error == null || !Failure.of(error).isTransient()) {
                                refusal = error == null ? null : Failure.of(error);
                                setUsed(error == null);
                            }
                        });
            }
            return look;
        }

        private CompletableFuture<Done> compare() {
            CompletableFuture<Boolean> missed = used || !isAnyUsed()
                    ? completedFuture(isAnotherCopy)
                    : fresh.isMissedBy(key -> endpoint.alone().get(key).thenApply(Optional::isPresent), isAnotherCopy);
            return missed.thenCompose(differs -> {
                isAnotherCopy = differs;
                return differs
                        ? CompletableFuture.failedFuture(
                                Failure.conflict(
                                        subject()
                                                + " does not show what was just put through another, so one leads to a copy of the bucket"))
                        : Done.now();
            });
        }

        private CompletableFuture<Done> refuse(Failure why) {
            isAnotherCopy = false;
            return CompletableFuture.failedFuture(why);
        }

        private String subject() {
            return ways.size() == 1 ? "it" : "its endpoint " + endpoint.name();
        }

        private void setUsed(boolean now) {
            used = now;
            endpoint.use().accept(now);
        }
    }
}
