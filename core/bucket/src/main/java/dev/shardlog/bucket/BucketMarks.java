package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the bucket from a copy that has its label but lacks later data. After data has been put, a node stores the next numbered
 * mark, {@code _label/ID.NUMBER}, and then records it in the metadata. No write waits for that. A run confirms no data, and
 * renews no label, until it has found the recorded mark or a later one.
 *
 * <p>Marks sort before all data, so a copy that is made in the order of a listing has all that was put before its last mark.
 */
final class BucketMarks {
    /** A node stores one mark in this time on average, and up to {@link #BURST} in a row, so that rare writes are covered at once. */
    private static final Duration PERIOD = Duration.ofSeconds(1);

    private static final int BURST = 10;

    /** Of the marks that a listing shows. A node whose metadata is older finds a later mark only in a listing, which may be late. */
    private static final int KEPT = 2;

    private static final int MARKS_PER_SWEEP = 16;
    private static final int MOST_DELETED = 1000;

    private record Mark(String label, long number) {
        /** A mark of an earlier label counts for nothing, so each label starts at 0, which is not stored. */
        static Mark latest(String label, Optional<String> recorded) {
            return new Mark(
                    label,
                    recorded.map(value -> value.split(" ", -1))
                            .filter(fields -> fields[0].equals(label))
                            .map(fields -> Long.parseLong(fields[1]))
                            .orElse(0L));
        }

        Mark next() {
            return new Mark(label, number + 1);
        }

        String folder() {
            return BucketLabel.PREFIX + label + ".";
        }

        String key() {
            return folder() + HexFormat.of().toHexDigits(number);
        }
    }

    private final Loop loop;
    private final Bucket store;
    private final BucketLabel label;
    private final BucketUse use;
    private final String node;
    private Mark sought = new Mark("", 0);
    private CompletableFuture<Done> search = Done.now();
    private long paidUntilNs;
    private boolean holdsData;
    private boolean isDue;
    private boolean isBusy;
    private boolean isStopped;

    BucketMarks(Loop loop, Bucket store, BucketLabel label, BucketUse use, String node) {
        this.loop = loop;
        this.store = store;
        this.label = label;
        this.use = use;
        this.node = node;
        this.paidUntilNs = loop.nowNs();
    }

    /** Fails if the bucket is an old copy. It asks nothing once this run has put data there. */
    CompletableFuture<Done> requireLatest() {
        return holdsData
                ? Done.now()
                : use.record()
                        .read()
                        .thenCombine(use.marks().read(), (id, value) -> Mark.latest(id.orElse(""), value))
                        .thenCompose(mark -> {
                            if (!mark.equals(sought) || search.isCompletedExceptionally()) {
                                sought = mark;
                                search = mark.number() == 0 ? Done.now() : find(mark);
                            }
                            return search;
                        });
    }

    /** Metadata that was recovered from the archive names an earlier mark than the bucket has. */
    private CompletableFuture<Done> find(Mark mark) {
        return BucketLabel.exists(store, mark.key())
                .thenCompose(found -> found
                        ? completedFuture(true)
                        : store.listAll(BucketLabel.PREFIX, mark.key())
                                .thenApply(later -> later.stream()
                                        .anyMatch(item -> item.key().startsWith(mark.folder()))))
                .thenCompose(found -> found ? completedFuture(true) : BucketLabel.wasStoredByHand(store, mark.label()))
                .thenApply(found -> {
                    if (!found) {
                        throw Failure.conflict("it lacks the cluster's latest mark " + mark.key()
                                + ", so it is a copy that lacks later data");
                    }
                    return Done.DONE;
                });
    }

    /** Data has been put, or the label has been renewed, which voids the marks so far. */
    void advance() {
        holdsData = true;
        isDue = true;
        if (!isBusy && !isStopped) {
            isBusy = true;
            isDue = false;
            loop.when(storeNext(), won -> rest(!won), failure -> rest(true));
        }
    }

    void stop() {
        isStopped = true;
    }

    private void rest(boolean hasFailed) {
        long aheadNs = Math.max(0, paidUntilNs - loop.nowNs()) + PERIOD.toNanos();
        paidUntilNs = loop.nowNs() + aheadNs;
        long owedNs = aheadNs - BURST * PERIOD.toNanos();
        loop.schedule(hasFailed ? PERIOD : Duration.ofNanos(Math.max(0, owedNs)), () -> {
            isBusy = false;
            if (isDue || hasFailed) {
                advance();
            }
        });
    }

    /** Another node's mark of the same number may have been stored before this one's data, so only the own one counts. */
    private CompletableFuture<Boolean> storeNext() {
        return use.record()
                .read()
                .thenCompose(id -> use.marks().read().thenCompose(before -> {
                    Mark next = Mark.latest(id.orElse(""), before).next();
                    String value = next.label() + " " + next.number() + " " + node;
                    return requireOwn(id)
                            .thenCompose(own -> store.putInReserve(next.key(), new byte[1]))
                            .thenCompose(stored -> requireOwn(id))
                            .thenCompose(own -> use.marks().replace(before.orElse(null), value))
                            .thenApply(winner -> {
                                if (winner.equals(value) && next.number() % MARKS_PER_SWEEP == 0) {
                                    loop.detach(sweep(next));
                                }
                                return winner.equals(value);
                            });
                }));
    }

    private CompletableFuture<Done> sweep(Mark recorded) {
        return store.listAll(BucketLabel.PREFIX, "").thenCompose(items -> {
            List<String> listed = items.stream()
                    .map(Bucket.Item::key)
                    .filter(key -> key.startsWith(recorded.folder()) && key.compareTo(recorded.key()) <= 0)
                    .toList();
            int old = Math.min(listed.size() - KEPT, MOST_DELETED);
            return old > 0 ? store.delete(listed.subList(0, old)) : Done.now();
        });
    }

    /** A node whose bucket has been left must record no mark, since the cluster's bucket would lack it. */
    private CompletableFuture<Done> requireOwn(Optional<String> id) {
        return label.isKnown().thenCombine(use.record().read(), (known, now) -> {
            if (!known || now.isEmpty() || !now.equals(id)) {
                throw Failure.retryable("the label has changed");
            }
            return Done.DONE;
        });
    }
}
