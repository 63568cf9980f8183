package dev.shardlog.cli.load;

import dev.shardlog.client.api.Rejections;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Works out what became of the rows that an interrupted load had sent, which the indexers no longer tell. */
final class SkippedRows {
    private final IndexMapping target;
    private final DryRun judge;

    SkippedRows(IndexMapping target) {
        this.target = target;
        this.judge = new DryRun(target.mapping(), new PrintWriter(Writer.nullWriter()));
    }

    /**
     * A create counts if the index holds its row. It was refused if the index holds another document, which was never changed.
     * Otherwise a later write hides what became of it.
     */
    Rejections judge(List<Write> writes) {
        List<Rejections.Rejection> rejected =
                new ArrayList<>(judge.apply(writes).join().rejected());
        Set<Integer> unfit = rejected.stream().map(Rejections.Rejection::ack).collect(Collectors.toSet());
        List<Integer> creates = IntStream.range(0, writes.size())
                .filter(row -> Loader.creates(writes.get(row)) && !unfit.contains(row))
                .boxed()
                .toList();
        List<JsonNode> held;
        try {
            held = target.get(creates.stream().map(row -> writes.get(row).id()).toList());
        } catch (Failure refused) {
            if (refused.kind() != Failure.Kind.TOO_LARGE) {
                throw refused;
            }
            return new Rejections(rejected, creates.size());
        }
        long unknown = 0;
        for (int i = 0; i < creates.size(); i++) {
            Write create = writes.get(creates.get(i));
            if (IndexMapping.holds(held.get(i), create)) {
                continue;
            }
            if (held.get(i).path("_version").asLong(0) == 1) {
                rejected.add(
                        new Rejections.Rejection(creates.get(i), "[" + create.id() + "]: the document already exists"));
            } else {
                unknown++;
            }
        }
        rejected.sort(Comparator.comparingInt(Rejections.Rejection::ack));
        return new Rejections(rejected, unknown);
    }
}
