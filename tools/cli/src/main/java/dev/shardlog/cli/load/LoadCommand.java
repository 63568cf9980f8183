package dev.shardlog.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Rejections;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Every document is an upsert with an id that the file determines, so a load may be interrupted and repeated. */
@Command(
        name = "load",
        description =
                "Load JSON, CSV, or a file for _bulk or from elasticdump, gzipped or not. Safe to interrupt and to repeat.")
public final class LoadCommand extends CliCommand {
    private static final Duration PROGRESS_GAP = Duration.ofSeconds(1);

    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Parameters(index = "0", paramLabel = "INDEX", description = "Is created if it does not exist.")
    private String index = "";

    @Parameters(index = "1", paramLabel = "FILE", description = "One document per row.")
    private Path file = Path.of("");

    @Option(
            names = "--id-field",
            paramLabel = "FIELD",
            description = "Holds each row's id (default: _id, then id, then one made from the file and the row).")
    private @Nullable String idField;

    @Option(names = "--encoding", paramLabel = "NAME", description = "Such as windows-1252 (default: UTF-8).")
    private String encoding = "UTF-8";

    @Option(
            names = "--delimiter",
            paramLabel = "CHAR",
            description = "Separates the cells of CSV; \\t is a tab (default: told from the first rows).")
    private @Nullable String delimiter;

    @Option(
            names = "--header-line",
            paramLabel = "N",
            description = "The line of CSV that names the columns (default: the first below any titles).")
    private int headerLine;

    @Option(
            names = "--quotes",
            paramLabel = "HOW",
            description = "Quotes in CSV are checked (the default), trusted, or text.")
    private ReadOptions.Quotes quotes = ReadOptions.Quotes.CHECKED;

    @Option(names = "--dry-run", description = "Print the documents as JSON Lines, and load nothing.")
    private boolean dryRun;

    @Override
    protected void run(PrintWriter out) throws IOException {
        WriteRules.checkIndex(index);
        if (headerLine < 0) {
            throw Failure.invalid("--header-line counts from 1, so it cannot be " + headerLine);
        }
        DocumentFile documents =
                new DocumentFile(file, new ReadOptions(idField, charset(), delimiter(), headerLine, quotes));
        Loader.Progress done = dryRun
                ? new Loader(writes -> print(writes, out), index, documents, new Report(null)).run()
                : load(documents, out);
        if (done.rejected() > 0) {
            throw Failure.invalid(String.format(
                    Locale.ROOT, "%,d of %,d rows were rejected", done.rejected(), done.rejected() + done.loaded()));
        }
        if (done.loaded() == 0) {
            throw Failure.invalid(file + " holds no documents");
        }
    }

    private @Nullable Character delimiter() {
        if (delimiter == null) {
            return null;
        }
        String meant = delimiter.replace("\\t", "\t");
        if (meant.length() != 1) {
            throw Failure.invalid("--delimiter takes one character, or \\t for a tab, not '" + delimiter + "'");
        }
        return meant.charAt(0);
    }

    private Charset charset() {
        try {
            return Charset.forName(encoding);
        } catch (IllegalArgumentException unknown) {
            throw Failure.invalid("unknown encoding '" + encoding + "'; try UTF-8, UTF-16 or windows-1252");
        }
    }

    private Loader.Progress load(DocumentFile documents, PrintWriter out) throws IOException {
        try (ShardlogClient client = ShardlogClient.connect(cluster.urls(), cluster.token(), cluster.trust())) {
            long beganNs = System.nanoTime();
            Loader loader = new Loader(
                    new CheckedAppend(client.newProducer(ProducerOptions.DEFAULT)::append, client.http()::rejections),
                    index,
                    documents,
                    new Report(out));
            Loader.Progress done;
            try {
                done = loader.run();
            } catch (Failure stopped) {
                if (loader.hasSentAny()) {
                    warn("the load stopped part of the way; running it again doubles nothing");
                }
                throw stopped;
            }
            double seconds = (System.nanoTime() - beganNs) / 1e9;
            out.printf(
                    Locale.ROOT,
                    "Loaded %,d documents into %s in %.1f s (%,.0f a second).%n",
                    done.loaded(),
                    index,
                    seconds,
                    done.loaded() / seconds);
            if (done.loaded() > 0) {
                refresh(client.http());
            }
            return done;
        }
    }

    /** The documents are durable whatever happens here, so a refresh that fails does not fail the load. */
    private void refresh(HttpApi api) {
        try {
            HttpApi.await(api.refresh(index));
        } catch (Failure failure) {
            // A plain log has no search, and refuses the call as invalid.
            if (failure.kind() != Failure.Kind.INVALID) {
                warn("searches may not find every document yet: " + failure.getMessage());
            }
        }
    }

    private static CompletableFuture<Rejections> print(List<Write> writes, PrintWriter out) {
        for (Write write : writes) {
            String id = new String(ApiJson.encode(write.id()), UTF_8);
            String fields = new String(write.doc(), UTF_8).substring(1);
            out.append("{\"_id\":" + id + (fields.equals("}") ? "" : ",") + fields + "\n");
        }
        out.flush();
        return completedFuture(Rejections.NONE);
    }

    private final class Report implements Loader.Listener {
        private final @Nullable PrintWriter progress;
        private long shownNs = System.nanoTime();

        Report(@Nullable PrintWriter progress) {
            this.progress = progress;
        }

        @Override
        public void rejected(long line, String reason) {
            warn("line " + line + " is rejected: " + reason);
        }

        @Override
        public void note(String text) {
            warn("note: " + text);
        }

        @Override
        public void progress(Loader.Progress now) {
            if (progress != null && System.nanoTime() - shownNs >= PROGRESS_GAP.toNanos()) {
                shownNs = System.nanoTime();
                progress.printf(Locale.ROOT, "  %3.0f%%  %,d documents%n", 100 * now.fraction(), now.loaded());
            }
        }
    }
}
