package dev.shardlog.cli.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.NamedProducer;
import dev.shardlog.client.api.Rejections;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a file as far as an interrupted load got, finishes that load's last request, and checks that the index still has its rows. */
final class EarlierRun {
    /** The {@link Failure#label} for an earlier run that a load cannot build on. */
    static final String UNUSABLE = "unusable";

    /** The label that ends the reading. */
    private static final String CAUGHT_UP = "caught-up";

    private static final int MOST_REJECTIONS = 100_000;

    private final IndexMapping target;
    private final DryRun judge;
    private final ReplacedRows replaced;
    private final StallWatch stalls = new StallWatch(Loader.PATIENCE, System::nanoTime);
    private final ResumedAppend batches;

    /** The batches of the unfinished request wait here until it is whole. */
    private final List<List<Write>> unchecked = new ArrayList<>();

    private @Nullable Set<String> onRecord;

    private EarlierRun(NamedProducer producer, IndexMapping target) {
        this.target = target;
        this.judge = new DryRun(target.mapping(), new PrintWriter(Writer.nullWriter()));
        this.replaced = new ReplacedRows(target);
        this.batches = ResumedAppend.to(producer, stalls);
    }

    /** Returns the file as the earlier run read it. */
    static Rows finish(NamedProducer producer, IndexMapping target, String index, Rows file) {
        for (Rows reading : file.earlierReadings()) {
            EarlierRun run = new EarlierRun(producer, target);
            try {
                new Loader(run::add, index, reading, Loader.Listener.NONE).run();
            } catch (Failure stopped) {
                if (stopped.label().equals(CAUGHT_UP)) {
                    return reading;
                }
                if (!stopped.label().equals(ResumedAppend.DIFFERS)) {
                    throw stopped;
                }
            }
        }
        throw ResumedAppend.differs().as(UNUSABLE);
    }

    private CompletableFuture<Rejections> add(List<Write> writes) {
        var sent = batches.add(target.confine(writes));
        unchecked.add(writes);
        if (sent.isEmpty() || batches.hasCaughtUp()) {
            sent.ifPresent(stalls::await);
            unchecked.forEach(this::requireHeld);
            unchecked.clear();
        }
        if (batches.hasCaughtUp()) {
            throw replaced.haveAnyFromAnotherLoad()
                    ? lacksRows()
                    : Failure.conflict("the earlier run ends here").as(CAUGHT_UP);
        }
        return completedFuture(Rejections.NONE);
    }

    private void requireHeld(List<Write> writes) {
        Set<Integer> rejected = judge.apply(writes).join().rejected().stream()
                .map(Rejections.Rejection::ack)
                .collect(Collectors.toSet());
        List<Write> rows = IntStream.range(0, writes.size())
                .filter(row -> writes.get(row).op() == Op.UPSERT && !rejected.contains(row))
                .mapToObj(writes::get)
                .toList();
        List<String> ids = rows.stream().map(Write::id).toList();
        boolean held;
        try {
            // A rejected row may have left an older document of its id.
            onRecord = onRecord != null ? onRecord : target.rejectedIds(MOST_REJECTIONS);
            List<JsonNode> documents = target.get(ids);
            held = ids.stream().noneMatch(onRecord::contains)
                    && documents.stream()
                            .allMatch(document -> document.path("found").asBoolean(false))
                    && !replaced.areMostOf(rows, documents);
        } catch (Failure refused) {
            throw refused.isTransient()
                    ? refused
                    : Failure.conflict("the rows of the earlier run cannot be read (" + refused.getMessage() + ")")
                            .as(UNUSABLE);
        }
        if (!held) {
            throw lacksRows();
        }
    }

    private static Failure lacksRows() {
        return Failure.conflict("the index may lack rows that the earlier run had sent")
                .as(UNUSABLE);
    }
}
