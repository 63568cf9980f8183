package dev.shardlog.cli.nodes;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cli.common.TextTable;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.recovery.FoundMirror;
import dev.shardlog.recovery.MirrorPromotion;
import dev.shardlog.recovery.MirrorPromotion.Intent;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code promote} and {@code init --promote} share. */
final class PromoteOptions {
    @Option(
            names = "--mirror",
            paramLabel = "NAME",
            description = "Which mirror to promote, if the bucket has several.")
    private @Nullable String name;

    @Option(names = "--accept-loss", description = "Promote a mirror although its bucket has lost part of it.")
    private boolean acceptsLoss;

    @Option(names = "--drill", description = "Let the mirrored cluster go on taking writes.")
    private boolean isDrill;

    @Option(names = "--stop-old", description = "Take the mirrored cluster's place although it may be running.")
    private boolean stopsOld;

    /** The cluster's nodes, and what they begin with. */
    record Promoted(Blueprint blueprint, Blueprint.Inherited inherited) {}

    /** Draws up the new cluster, and fails if it could not be made. The mirror is untouched until then. */
    interface Planner {
        Blueprint plan(MirrorMark mark) throws IOException;
    }

    boolean isAnyGiven() {
        return name != null || acceptsLoss || isDrill || stopsOld;
    }

    private Intent intent() {
        if (isDrill && stopsOld) {
            throw Failure.invalid("--drill and --stop-old exclude each other");
        }
        return isDrill ? Intent.DRILL : stopsOld ? Intent.STOP_OLD : Intent.FAIL_OVER;
    }

    Promoted promote(OutsideBucket bucket, Planner planner, PrintWriter out) throws IOException {
        Intent intent = intent();
        try (FoundMirror mirrors = new FoundMirror(bucket)) {
            String folder = name == null ? mirrors.onlyFolder() : name;
            Blueprint blueprint = planner.plan(mirrors.look(folder)).in(bucket, folder);
            MirrorPromotion.Result result = mirrors.promote(folder, blueprint, intent, acceptsLoss);
            print(folder, result, out);
            return new Promoted(blueprint, new Blueprint.Inherited(result.first(), result.term()));
        }
    }

    private static void print(String folder, MirrorPromotion.Result result, PrintWriter out) {
        MirrorMark mark = result.mark();
        out.printf(
                "Promoted mirror %s of cluster %s. The old cluster can add nothing to it, %s.%n"
                        + "It has every write that was acknowledged before %s%s%n%n",
                folder,
                mark.state().settings().id(),
                result.stopsOld()
                        ? "and takes no more writes once it reaches this bucket. If it has turned this mirror off or taken another, it never will: stop it yourself"
                        : "but goes on taking writes if it runs",
                MirrorPromotion.instantOf(mark),
                result.lacking().isEmpty() ? "." : ", but the bucket lacks:");
        result.lacking().forEach(line -> out.println("  " + line));
        TextTable table = new TextTable("SHARD", "WHOLE BELOW", "GOES ON AT");
        for (int shard : mark.state().shardNumbers()) {
            table.add(
                    shard,
                    mark.endOf(shard),
                    requireNonNull(result.first().shard(shard).chain().open()).start());
        }
        table.print(out);
        out.println();
    }
}
