package dev.shardlog.indexer.segments;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.indexer.segments.SegmentMessages.Loan;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a folder hold a new checkpoint of another copy. Unlike a snapshot, that is seconds old. One from this zone also has the
 * segments that the zone's leader has, so the new copy inverts little and transfers nothing twice.
 */
public final class Borrowing {
    private static final Logger LOG = LoggerFactory.getLogger(Borrowing.class);

    /** After a round that took longer, another brings what has changed meanwhile, which is quicker than inverting it. */
    private static final Duration SHORT_ROUND = Duration.ofSeconds(3);

    private static final int MOST_ROUNDS = 4;

    private final SegmentExchange node;
    private final int partition;
    private final CheckedFolder folder;
    private final Worker worker;
    private final Predicate<String> lineages;

    /**
     * @param folder a staging one, since files that are unwanted or do not verify are deleted first
     * @param lineages those that the new copy may have
     */
    public Borrowing(
            SegmentExchange node, int partition, CheckedFolder folder, Worker worker, Predicate<String> lineages) {
        this.node = node;
        this.partition = partition;
        this.folder = folder;
        this.worker = worker;
        this.lineages = lineages;
    }

    /** The other copies in this zone that are up. The leader comes last, since it has the most to do. */
    public static List<Member> lenders(ClusterState state, int partition, String name) {
        return Leaders.rank(state, state.zoneOf(name)).getOrDefault(partition, List.of()).reversed().stream()
                .filter(copy -> copy.up() && !copy.name().equals(name))
                .toList();
    }

    /** The serving copies in other zones that are up. Their bytes cost money, and their segments are not this zone's. */
    public static List<Member> distantLenders(ClusterState state, int partition, String name) {
        return state.layout().find(partition).stream()
                .flatMap(found -> found.replicas().stream())
                .flatMap(copy -> Stream.ofNullable(state.members().get(copy)))
                .filter(copy -> copy.up() && !copy.zone().equals(state.zoneOf(name)))
                .toList();
    }

    /** Tries them in turn, and says whether one succeeded. Sound files that are in the folder already are not copied again. */
    public CompletableFuture<Boolean> from(List<Member> lenders) {
        if (lenders.isEmpty()) {
            return completedFuture(false);
        }
        Member lender = lenders.getFirst();
        return worker.run(this::soundFiles)
                .thenCompose(held -> round(lender, held, 1, Long.MAX_VALUE))
                .thenApply(done -> true)
                .exceptionallyCompose(error -> {
                    LOG.debug(
                            "{} lends no checkpoint: {}",
                            lender.name(),
                            Failure.of(error).getMessage());
                    return from(lenders.subList(1, lenders.size()));
                });
    }

    /** If a round is not much smaller than the one before, files are made as quickly as they are copied, and more rounds gain nothing. */
    private CompletableFuture<Done> round(Member lender, List<IndexFiles.Identity> held, int number, long lastBytes) {
        long beganNs = node.loop.nowNs();
        return node.network
                .call(
                        lender.address(),
                        new SegmentMessages.Borrow(partition, held),
                        node.loop.timings().checkpointLoan())
                .thenCompose(loan -> {
                    if (!lineages.test(loan.lineage())) {
                        throw new Failure(Failure.Kind.CONFLICT, "its files are of another lineage");
                    }
                    return worker.run(() -> number > 1 ? Done.DONE : keepOnly(held, loan))
                            .thenCompose(room -> copy(lender, loan))
                            .thenCompose(copied -> worker.run(() -> keepOnly(loan.files(), loan)))
                            .thenCompose(kept -> {
                                LOG.info(
                                        "partition {} has copied {} MiB from {} in {} ms",
                                        partition,
                                        loan.bytes() >> 20,
                                        lender.name(),
                                        Duration.ofNanos(node.loop.nowNs() - beganNs)
                                                .toMillis());
                                return number < MOST_ROUNDS
                                                && node.loop.hasElapsed(beganNs, SHORT_ROUND)
                                                && loan.bytes() < lastBytes / 2
                                        ? round(lender, loan.files(), number + 1, loan.bytes())
                                                .exceptionally(error -> kept)
                                        : Done.now();
                            });
                });
    }

    private CompletableFuture<Done> copy(Member lender, Loan loan) {
        SegmentMessages.Offer all = new SegmentMessages.Offer(loan.id(), loan.bytes(), 0, false, false);
        return new Transfer(node, partition, folder, worker, all, Transfer.Pace.LOAN, "")
                .run(lender::address)
                .whenComplete((done, error) -> node.counts.takenBytes += error == null ? loan.bytes() : 0);
    }

    private List<IndexFiles.Identity> soundFiles() throws IOException {
        List<IndexFiles.Identity> sound = new ArrayList<>();
        for (String name : folder.listAll()) {
            try {
                sound.add(new IndexFiles.Identity(name, folder.fileLength(name), folder.verify(name)));
            } catch (IOException damaged) {
                folder.deleteFile(name);
            }
        }
        return sound;
    }

    /** Keeps those of the files that the loan has, and moves any that are only in memory to the disk. */
    private Done keepOnly(List<IndexFiles.Identity> held, Loan loan) throws IOException {
        Set<IndexFiles.Identity> wanted = Set.copyOf(loan.files());
        List<String> names = held.stream()
                .filter(wanted::contains)
                .map(IndexFiles.Identity::name)
                .toList();
        folder.sync(names);
        IndexFiles.keepOnly(folder, Set.copyOf(names));
        return Done.DONE;
    }
}
