package dev.shardlog.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.Rejections;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.TrialWrite;
import dev.shardlog.index.store.AnalysisLimits;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.core.JacksonException;

/** Stands in for the cluster: it judges each document by the indexers' own rules, and prints those that pass. */
final class DryRun implements Function<List<Write>, CompletableFuture<Rejections>> {
    private final PrintWriter out;
    private Mapping mapping;

    DryRun(Mapping mapping, PrintWriter out) {
        this.mapping = mapping;
        this.out = out;
    }

    @Override
    public CompletableFuture<Rejections> apply(List<Write> writes) {
        List<Rejections.Rejection> rejected = new ArrayList<>();
        for (int row = 0; row < writes.size(); row++) {
            Write write = writes.get(row);
            if (write.op() == Op.DELETE) {
                continue;
            }
            try {
                mapping = TrialWrite.check(mapping, write, AnalysisLimits::check);
            } catch (Failure | JacksonException refused) {
                rejected.add(new Rejections.Rejection(
                        row,
                        refused instanceof JacksonException malformed
                                ? malformed.getOriginalMessage()
                                : Failure.of(refused).getMessage()));
                continue;
            }
            String id = new String(ApiJson.encode(write.id()), UTF_8);
            String fields = new String(write.doc(), UTF_8).strip().substring(1).stripLeading();
            out.append("{\"_id\":" + id + (fields.equals("}") ? "" : ",") + fields + "\n");
        }
        out.flush();
        return completedFuture(new Rejections(rejected, 0));
    }
}
