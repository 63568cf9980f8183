package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.StoreMessages.NOBODY;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.objectstore.Comparison.Row;
import dev.shardlog.objectstore.StoreMessages.Page;
import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.objectstore.StoreMessages.Standing;
import dev.shardlog.objectstore.StoreMessages.StoreScan;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node with all the others, over and over, and copies what it lacks. The first complete pass is the
 * catch-up that every start needs, since the disk may be old. Later ones restore third copies, raise the horizon and
 * remove tombstones. They leave out a node that has long been absent, so that tombstones do not pile up for it.
 */
final class AntiEntropy {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    /** Keeps the share of time spent comparing about level as the store grows. Tombstones do not count, since only passes remove them. */
    private static final Duration PAUSE_PER_KEY = Duration.ofNanos(50_000);

    private static final int PARALLEL_COPIES = 4;

    /** One object, or any number of tombstones, to be copied. */
    private record Batch(List<KeyVersion> entries, boolean vital) {}

    private final Loop loop;
    private final StorePeers peers;
    private final LocalObjects local;
    private final StoreReplica replica;
    private final StoreTuning tuning;
    private final PeerWatch watch;
    private final long run;
    private String waitingFor = "catching up with the other object stores";
    private long nextFloor;
    private boolean declaredNew;

    /** The node that passes have last left out, since the last complete one. */
    private int lastLeftOut = NOBODY;

    /** A node that is absent now may count on this one to take nothing up to here from the one that was absent before. */
    private long promised;

    AntiEntropy(Loop loop, StorePeers peers, LocalObjects local, StoreReplica replica, StoreTuning tuning) {
        this.loop = loop;
        this.peers = peers;
        this.local = local;
        this.replica = replica;
        this.tuning = tuning;
        this.watch = new PeerWatch(loop, peers);
        this.run = loop.random().nextLong() | 1;
        loop.execute(this::startPass);
    }

    /** Empty if this node has caught up, and its last pass left nothing to copy. */
    String waitingFor() {
        return waitingFor;
    }

    /** Lets this node catch up once although most disks are empty. */
    void declareNew() {
        declaredNew = local.isBlank();
    }

    List<String> problems() {
        return replica.isCaughtUp() ? watch.problems() : List.of();
    }

    /** Waits in steps, so that a node that has fallen behind need not wait out the long pause of a large store. */
    private void pause(Duration left) {
        boolean last = left.compareTo(tuning.passPause().multipliedBy(2)) < 0;
        loop.schedule(last ? left : tuning.passPause(), () -> {
            if (last || (watch.isBehind() && nodeToLeaveOut() == NOBODY)) {
                startPass();
            } else {
                pause(left.minus(tuning.passPause()));
            }
        });
    }

    private int nodeToLeaveOut() {
        int absent = watch.absentFor(tuning.absence());
        return replica.isCaughtUp() && peers.count() > peers.quorum() ? absent : NOBODY;
    }

    private void startPass() {
        loop.when(peers.placed(), placed -> runPass(), failure -> {
            waitingFor = "catching up: " + failure.getMessage();
            loop.schedule(RETRY_PAUSE, this::startPass);
        });
    }

    private void runPass() {
        Pass pass = new Pass();
        if (pass.without != NOBODY) {
            promised = lastLeftOut == NOBODY || lastLeftOut == pass.without ? promised : replica.bar();
            lastLeftOut = pass.without;
        }
        Runnable compared = watch.beginComparison();
        loop.when(
                pass.compareAfter("").thenCompose(done -> pass.finish()),
                done -> {
                    replica.setCaughtUp();
                    declaredNew = false;
                    if (pass.without == NOBODY) {
                        compared.run();
                        lastLeftOut = NOBODY;
                        promised = 0;
                    }
                    waitingFor = "";
                    replica.raiseFloor(nextFloor);
                    nextFloor = pass.clock;
                    replica.raiseClock(nextFloor);
                    pause(tuning.passPause().plus(PAUSE_PER_KEY.multipliedBy(local.objects())));
                },
                failure -> {
                    watch.failed();
                    if (pass.recovering || pass.copyFailure != null) {
                        waitingFor = (pass.recovering ? "catching up: " : "restoring copies: ") + failure.getMessage();
                    }
                    loop.schedule(pass.recovering ? RETRY_PAUSE : tuning.passPause(), this::startPass);
                });
    }

    private final class Pass {
        final boolean recovering = !replica.isCaughtUp();
        final Placement placement = peers.placement();

        /** Otherwise recent entries are left for a later pass, since most are on their way here. */
        final boolean copiesAll = recovering || watch.isBehind() || local.placement() != placement.digest();

        final int without = nodeToLeaveOut();
        long clock;

        @Nullable
        Failure copyFailure;

        /** What this pass will have covered. It is fixed by the first pages, before anything is compared. */
        private long reach = -1;

        private final BooleanSupplier isUndisputed = replica.beginPass(without);

        /** Whether every node that is asked leaves out the same one. */
        private boolean unanimous = true;

        private List<Standing> atStart = List.of();

        CompletableFuture<Done> compareAfter(String after) {
            Span span = new Span("", after, tuning.pageEntries());
            return peers.call(
                            peers.self(), new StoreScan(recovering ? run : 0, without, placement.digest(), span, null))
                    .thenCompose(own -> Futures.all(IntStream.range(0, peers.count())
                            .filter(node -> node != without)
                            .mapToObj(node -> node == peers.self() ? completedFuture(own) : scan(node, span, own))
                            .toList()))
                    .thenComposeAsync(this::compare, loop);
        }

        /** A peer's entries for this node's keys, as far as {@code own} reaches. Only a page that differs is sent. */
        private CompletableFuture<Page> scan(int node, Span span, Page own) {
            List<KeyVersion> shared = own.entries().stream()
                    .filter(entry -> peers.holds(node, entry.key()))
                    .toList();
            String through = own.truncated() ? own.entries().getLast().key() : null;
            Summary summary = new Summary(peers.self(), through, Summary.digest(shared));
            return peers.call(node, new StoreScan(recovering ? run : 0, without, placement.digest(), span, summary))
                    .thenApply(page -> page.same()
                            ? new Page(page.standing(), page.floor(), shared, page.hollow(), false, true)
                            : page)
                    .exceptionallyCompose(error -> failedFuture(
                            StorePeers.isMislisted(Failure.of(error))
                                    ? Failure.of(error)
                                    : Failure.retryable("waiting for the object store at " + peers.address(node))));
        }

        private CompletableFuture<Done> compare(List<Page> pages) {
            List<Standing> standings = pages.stream().map(Page::standing).toList();
            checkCanProceed(standings);
            unanimous &= standings.stream().allMatch(each -> each.leftOut() == without);
            if (reach < 0) {
                atStart = standings;
                clock = standings.stream().mapToLong(Standing::clock).max().orElseThrow();
                reach = Math.max(
                        standings.stream().mapToLong(Standing::horizon).max().orElseThrow(),
                        recovering
                                ? 0
                                : pages.stream().mapToLong(Page::floor).min().orElseThrow());
                if (recovering) {
                    replica.raiseFloor(clock); // An earlier run may have promised a floor this high.
                }
            }
            Map<Integer, Page> byNode = new TreeMap<>();
            pages.forEach(page -> byNode.put(page.standing().node(), page));
            Page own = requireNonNull(byNode.get(peers.self()));
            if (!recovering && without == NOBODY && standings.stream().allMatch(this::hasAllItsKeys)) {
                own.entries().stream()
                        .filter(entry -> !peers.holds(peers.self(), entry.key()))
                        .forEach(local::drop);
            }
            if (pages.stream().filter(Page::same).count() == pages.size() - 1
                    && own.entries().stream().allMatch(KeyVersion::live)) {
                return own.truncated() ? compareAfter(own.entries().getLast().key()) : Done.now();
            }
            Comparison comparison = Comparison.of(peers, byNode);
            Deque<Batch> batches = plan(comparison.rows());
            String resumeAfter = comparison.resumeAfter();
            return Futures.all(IntStream.range(0, PARALLEL_COPIES)
                            .mapToObj(worker -> copyAll(batches))
                            .toList())
                    .thenCompose(copied -> resumeAfter == null ? Done.now() : compareAfter(resumeAfter));
        }

        private boolean hasAllItsKeys(Standing standing) {
            return standing.placement() == placement.digest();
        }

        /** A whole zone's disks hold no last copy, once all the others have copied what they are guests for. */
        private boolean mayHaveLostObjects(List<Standing> standings) {
            List<Integer> blank = standings.stream()
                    .filter(Standing::blank)
                    .map(Standing::node)
                    .toList();
            return blank.size() >= peers.quorum()
                    && (placement.zonesOf(blank) >= peers.quorum()
                            || !standings.stream().allMatch(each -> each.blank() || hasAllItsKeys(each)));
        }

        private void checkPlacementStands() {
            if (peers.placement().digest() != placement.digest()) {
                throw Failure.retryable("an object store has changed its zone");
            }
        }

        private void checkCanProceed(List<Standing> standings) {
            checkPlacementStands();
            if (!declaredNew && mayHaveLostObjects(standings)) {
                throw Failure.retryable("too many object stores have an empty disk, so the bucket was never created or"
                        + " has lost objects; restore a disk");
            }
            if (!recovering && !standings.stream().allMatch(Standing::caughtUp)) {
                throw Failure.retryable("a peer is catching up");
            }
        }

        /** Drops what is needless here, and returns what is lacking: each object alone, and the tombstones together. */
        private Deque<Batch> plan(List<Row> rows) {
            Deque<Batch> batches = new ArrayDeque<>();
            List<KeyVersion> tombstones = new ArrayList<>();
            for (Row row : rows) {
                KeyVersion newest = row.newest();
                if (!peers.holds(peers.self(), newest.key())) {
                    continue;
                }
                if (row.isRevenant() || isSpent(row)) {
                    KeyVersion own = row.byNode().get(peers.self());
                    if (own != null && own.live() == newest.live()) {
                        local.drop(own);
                    }
                } else if (newest.newerThan(local.get(newest.key())) && (copiesAll || newest.version() <= reach)) {
                    if (newest.live() && without != NOBODY && newest.version() <= promised) {
                        throw Failure.retryable("only the object store at " + peers.address(without)
                                + " can say whether '" + newest.key() + "' counts");
                    } else if (newest.live()) {
                        batches.add(new Batch(List.of(newest), row.files() < peers.quorum()));
                    } else {
                        tombstones.add(newest);
                    }
                }
            }
            if (!batches.isEmpty() && !recovering) {
                waitingFor = "restoring copies";
            }
            if (!tombstones.isEmpty()) {
                batches.add(new Batch(tombstones, true));
            }
            return batches;
        }

        /** Whether a tombstone has done its work: no holder but one that is left out has an older object, or will take one. */
        private boolean isSpent(Row row) {
            int excused = without != NOBODY && peers.holds(without, row.newest().key()) ? 1 : 0;
            return !row.newest().live()
                    && row.newest().version() <= local.horizon()
                    && row.byNode().values().stream().noneMatch(KeyVersion::live)
                    && row.copies() + row.witnesses() + excused
                            == placement.holders(row.newest().key()).size();
        }

        /** One copy that cannot be made does not hold up the others. */
        private CompletableFuture<Done> copyAll(Deque<Batch> batches) {
            Batch batch = batches.poll();
            if (batch == null) {
                return Done.now();
            }
            return replica.learn(batch.entries(), batch.vital())
                    .exceptionally(error -> {
                        copyFailure = Failure.of(error);
                        return Done.DONE;
                    })
                    .thenComposeAsync(tried -> copyAll(batches), loop);
        }

        /** No key can be called absent while a damaged file may hold what was acknowledged. */
        private void checkNoWriteIsUnknown() {
            List<String> own = replica.reviewUnidentified(reach);
            List<Standing> standings = new ArrayList<>(atStart);
            standings.set(peers.self(), replica.standing());
            if (peers.count() == 1 ? !own.isEmpty() : mayHideAnObject(standings)) {
                throw Failure.retryable(
                        "there is no sound copy of the damaged files " + (own.isEmpty() ? "of a peer" : own)
                                + "; restore them, or delete them to accept their loss, and restart their node");
            }
        }

        /**
         * A file that no known entry explains is an unacknowledged put, unless a second node has restarted, whose disk may be old.
         * Where horizons have been lost it may as well be of a deleted object, but nothing shows that.
         */
        private boolean mayHideAnObject(List<Standing> standings) {
            return standings.stream().anyMatch(each -> !each.unidentified().isEmpty())
                    && standings.stream().filter(each -> !each.caughtUp()).count() >= peers.quorum();
        }

        CompletableFuture<Done> finish() {
            checkPlacementStands();
            if (recovering) {
                checkNoWriteIsUnknown();
            }
            if (copyFailure != null) {
                return failedFuture(copyFailure);
            }
            return replica.raiseHorizon(
                    without == NOBODY || (unanimous && isUndisputed.getAsBoolean()) ? reach : peersHorizon(),
                    placementCovered());
        }

        /**
         * Only a whole pass vouches for new guests' keys. Any other raises the horizon past keys that this node was a guest
         * for under the recorded placement, and has not been sent. Zones can change back, so that record must go.
         */
        private int placementCovered() {
            return without == NOBODY || local.placement() == placement.digest()
                    ? placement.digest()
                    : Placement.ZONELESS;
        }

        /** Each key here has another holder that was compared, and that one has all there is below its horizon. */
        private long peersHorizon() {
            return atStart.stream()
                    .filter(each -> each.node() != peers.self())
                    .mapToLong(Standing::horizon)
                    .min()
                    .orElseThrow();
        }
    }
}
