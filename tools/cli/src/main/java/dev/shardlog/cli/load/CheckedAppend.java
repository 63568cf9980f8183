package dev.shardlog.cli.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.Rejections;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Appends a batch, and then asks the indexers which rows they refused. A load goes on without them if it has to. */
public final class CheckedAppend implements Function<List<Write>, CompletableFuture<Rejections>> {
    private static final int PATIENCE_SECONDS = 30;

    private final Function<List<Write>, CompletableFuture<List<Ack>>> append;
    private final Function<List<Ack>, CompletableFuture<Rejections>> ask;
    /** Why an earlier question got no answer. Waiting again for each batch would slow the load to a crawl. */
    private volatile @Nullable Failure unanswered;

    public CheckedAppend(
            Function<List<Write>, CompletableFuture<List<Ack>>> append,
            Function<List<Ack>, CompletableFuture<Rejections>> ask) {
        this.append = append;
        this.ask = ask;
    }

    @Override
    public CompletableFuture<Rejections> apply(List<Write> writes) {
        return append.apply(writes).thenCompose(acks -> {
            Failure earlier = unanswered;
            return earlier != null
                    ? completedFuture(unchecked(acks, earlier))
                    : ask.apply(acks)
                            .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                            .exceptionally(error -> {
                                Failure failure = error instanceof TimeoutException
                                        ? Failure.unknown("no answer in time")
                                        : Failure.of(error);
                                unanswered = failure;
                                return unchecked(acks, failure);
                            });
        });
    }

    /** A plain log refuses the question as invalid, and has no mapping that a row could fail to fit. */
    private static Rejections unchecked(List<Ack> acks, Failure cause) {
        return cause.kind() == Failure.Kind.INVALID ? Rejections.NONE : new Rejections(List.of(), acks.size());
    }
}
