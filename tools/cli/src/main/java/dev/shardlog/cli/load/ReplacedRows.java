package dev.shardlog.cli.load;

import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Provenance;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Tells whether another catalog has come over the rows of an interrupted load, by the last writes of a sample of those that differ.
 * Clients' later writes are no reason to start over, since they would have stayed had the load not been interrupted.
 */
final class ReplacedRows {
    private static final int SAMPLED_PER_BATCH = 16;

    private final IndexMapping target;

    /** The ids that a load has written last, with a document that no row so far has. */
    private final Set<String> loadedOver = new HashSet<>();

    ReplacedRows(IndexMapping target) {
        this.target = target;
    }

    /** Takes the file's next batch, with what the index holds for each row. Returns whether most of it has been replaced, by anyone. */
    boolean areMostOf(List<Write> rows, List<JsonNode> documents) {
        List<Integer> changed = IntStream.range(0, rows.size())
                .filter(row -> !Loader.creates(rows.get(row)) && !IndexMapping.holds(documents.get(row), rows.get(row)))
                .boxed()
                .toList();
        boolean anyIsWhole = false;
        for (int at = 0; at < changed.size(); at += Math.ceilDiv(changed.size(), SAMPLED_PER_BATCH)) {
            int row = changed.get(at);
            LogRecord last = target.lastWriteOf(documents.get(row)).orElse(null);
            if (last == null || last.write().op() == Op.UPSERT) {
                anyIsWhole = true;
                if (last == null || isLoaded(last)) {
                    loadedOver.add(rows.get(row).id());
                }
            }
        }
        // Of rows with the same id, the last has replaced the others.
        IntStream.range(0, rows.size())
                .filter(row -> loadedOver.contains(rows.get(row).id())
                        && IndexMapping.holds(documents.get(row), rows.get(row)))
                .forEach(row -> loadedOver.remove(rows.get(row).id()));
        return anyIsWhole && 2 * changed.size() > rows.size();
    }

    /** It is known only after the last batch. */
    boolean haveAnyFromAnotherLoad() {
        return !loadedOver.isEmpty();
    }

    private static boolean isLoaded(LogRecord upsert) {
        return Conditions.isConfined(upsert.write()) && Provenance.of(upsert) != Provenance.REWRITE;
    }
}
