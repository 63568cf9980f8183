package dev.shardlog.cli.load;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.host.Trust;
import dev.shardlog.protocol.PlainLog;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Every document is an upsert with an id that the file determines, so a load may be interrupted and repeated. */
@Command(
        name = "load",
        description =
                "Load JSON, CSV, an export, or a file for _bulk or from elasticdump, gzipped or not. Safe to interrupt and to repeat.")
public final class LoadCommand extends CliCommand {
    private static final Duration PROGRESS_GAP = Duration.ofSeconds(1);

    private static final String NO_CLUSTER = "note: no cluster was asked, so the rows are checked as for a new index";
    private static final int FIELDS_SHOWN = 100;
    private static final Set<FieldType> NUMBER_TYPES = Set.of(FieldType.LONG, FieldType.DOUBLE);
    private static final Set<FieldType> WHOLE_TYPES =
            Set.of(FieldType.LONG, FieldType.INTEGER, FieldType.SHORT, FieldType.BYTE);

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

    /**
     * {@code trusted} and {@code text} load a file that the check of quotes refuses. They are off because a stray quote
     * then gives one product another's price, unnoticed. Pass one when the refusal names it and the file has been looked
     * at. Their gain was not measured. See journal/ambiguous-files.md.
     */
    @Option(
            names = "--quotes",
            paramLabel = "HOW",
            description = "Quotes in CSV are checked (the default), trusted, or text.")
    private ReadOptions.Quotes quotes = ReadOptions.Quotes.CHECKED;

    @Option(names = "--dry-run", description = "Print the documents as JSON Lines, and load nothing.")
    private boolean dryRun;

    @Option(names = "--from-start", description = "Load every row, also after an interrupted load of this file.")
    private boolean fromStart;

    @Option(
            names = "--replace",
            description =
                    "INDEX is an alias. Fill a new index from the file, replay the writes after --since, and swap the alias.")
    private boolean replace;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "The instant that the file shows, such as 2027-01-08T01:00:00Z. For --replace.")
    private @Nullable String since;

    private Runnable beforeSending = () -> {};

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        if (replace != (since != null)) {
            throw Failure.invalid("give --replace and --since together");
        }
        WriteRules.checkIndex(index);
        if (headerLine < 0) {
            throw Failure.invalid("--header-line counts from 1, so it cannot be " + headerLine);
        }
        ReadOptions options = new ReadOptions(idField, charset(), delimiter(), headerLine, quotes);
        DocumentFile documents = new DocumentFile(file, options);
        ExportFile export = ExportFile.of(file, documents).orElse(null);
        if (export != null && !options.equals(ReadOptions.DEFAULT)) {
            throw Failure.invalid(file + " is an export, which is loaded as it is and takes no options for reading");
        }
        if (since == null || dryRun) {
            loadWhole(documents, export, out);
            return;
        }
        try (HttpApi api = cluster.connect()) {
            new Replacement(api, index, file, options, since, this::warn)
                    .run(
                            (target, check) -> {
                                index = target;
                                beforeSending = check;
                                loadWhole(documents, export, out);
                            },
                            out);
        }
    }

    private void loadWhole(DocumentFile documents, @Nullable ExportFile export, PrintWriter out) throws IOException {
        Loader.Progress done = export != null
                ? (dryRun ? rehearse(export, out) : load(export, out))
                : (dryRun ? rehearse(documents, out) : load(documents, out));
        if (done.rejected() > 0) {
            throw Failure.invalid(String.format(
                    Locale.ROOT, "%,d of %,d rows were rejected", done.rejected(), done.rejected() + done.loaded()));
        }
        if (done.loaded() == 0 && (export == null || replace)) {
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

    private Loader.Progress rehearse(DocumentFile untyped, PrintWriter out) {
        Mapping existing = new Mapping(index, 0, Map.of());
        try (HttpApi api = new HttpApi(cluster.urls(), cluster.token(), cluster.trust())) {
            existing = new IndexMapping(api, index, Duration.ZERO).foresee();
        } catch (Failure | IOException noCluster) {
            warn(NO_CLUSTER);
        }
        LoadPlan plan = LoadPlan.of(untyped, existing);
        show(plan);
        Loader.Progress done =
                new Loader(new DryRun(plan.mapping(), out), index, plan.documents(), new Report(null)).run();
        if (done.loaded() > 0) {
            checkNoFractionWasCut(plan.types(), plan.mapping().fields());
        }
        return done;
    }

    private void show(LoadPlan plan) {
        List<String> shown = plan.fieldsOfFile().entrySet().stream()
                .filter(field -> field.getValue().type() != FieldType.OBJECT)
                .map(field -> field.getKey() + " " + field.getValue().type().label())
                .toList();
        if (!shown.isEmpty()) {
            warn("note: the fields are " + String.join(", ", shown.subList(0, Math.min(FIELDS_SHOWN, shown.size())))
                    + (shown.size() > FIELDS_SHOWN ? " and " + (shown.size() - FIELDS_SHOWN) + " more" : ""));
        }
        plan.caveats().forEach(caveat -> warn("note: " + caveat));
    }

    /** The file was read for these types, and another writer may have been first. */
    private static void checkNoneWasMappedOtherwise(Map<String, Field> wanted, Map<String, Field> mapped) {
        wanted.forEach((path, field) -> {
            Field now = mapped.getOrDefault(path, field);
            if (now.type() != field.type() && !(field.dynamicNumber() && NUMBER_TYPES.contains(now.type()))) {
                throw Failure.invalid("the index has just mapped '" + path + "' as "
                        + now.type().label() + ", not " + field.type().label()
                        + ", and nothing was loaded; run the load again");
            }
        });
    }

    private static void checkNoFractionWasCut(FieldTypes types, Map<String, Field> mapped) {
        mapped.forEach((path, field) -> {
            if (WHOLE_TYPES.contains(field.type()) && !field.dynamicNumber() && types.lineOfFraction(path) > 0) {
                throw Failure.invalid("the index maps '" + path + "' as "
                        + field.type().label() + ", so filters and sums drop fractions like that on line "
                        + types.lineOfFraction(path) + "; load the file into a new index");
            }
        });
    }

    private Loader.Progress load(DocumentFile untyped, PrintWriter out) throws IOException {
        try (ShardlogClient client = connect(cluster.urls(), cluster.token(), cluster.trust())) {
            long beganNs = System.nanoTime();
            IndexMapping mapping = new IndexMapping(client.http(), index, Loader.PATIENCE);
            mapping.fields();
            LoadPlan plan = LoadPlan.of(untyped, mapping.mapping());
            if (mapping.generation().isEmpty() && !plan.added().isEmpty()) {
                mapping.create();
                plan = plan.into(mapping.mapping());
            }
            show(plan);
            if (!plan.added().isEmpty()) {
                mapping.declare(plan.added());
                checkNoneWasMappedOtherwise(plan.added(), mapping.fields());
            }
            ResumedLoad.Result result = send(client, mapping, plan.documents(), beganNs, out);
            if (result.done().loaded() > 0) {
                checkNoFractionWasCut(plan.types(), mapping.mapping().fields());
            }
            checkAllWereJudged(result.loader());
            return result.done();
        }
    }

    private Loader.Progress rehearse(ExportFile export, PrintWriter out) {
        Mapping mapping = IndexMapping.mappingOf(export.definition());
        try (HttpApi api = new HttpApi(cluster.urls(), cluster.token(), cluster.trust())) {
            IndexMapping existing = new IndexMapping(api, index, Duration.ZERO);
            existing.fields();
            mapping = existing.generation().isEmpty() ? mapping : existing.mapping();
        } catch (Failure | IOException noCluster) {
            warn(NO_CLUSTER);
        }
        return new Loader(new DryRun(mapping, out), index, export.into(mapping), new Report(null)).run();
    }

    private Loader.Progress load(ExportFile export, PrintWriter out) throws IOException {
        try (ShardlogClient client = connect(cluster.urls(), cluster.token(), cluster.trust())) {
            long beganNs = System.nanoTime();
            IndexMapping mapping = new IndexMapping(client.http(), index, Loader.PATIENCE);
            mapping.fields();
            if (mapping.generation().isEmpty()) {
                mapping.create(export.definition());
                mapping.fields();
            } else if (!ApiJson.MAPPER.readTree(export.definition().toString()).equals(mapping.definition())) {
                warn("note: " + index + " exists, and keeps its mapping and settings, which are not the export's");
            }
            ResumedLoad.Result result = send(client, mapping, export.into(mapping.mapping()), beganNs, out);
            checkAllWereJudged(result.loader());
            return result.done();
        }
    }

    private ResumedLoad.Result send(
            ShardlogClient client, IndexMapping mapping, Rows rows, long beganNs, PrintWriter out) throws IOException {
        ResumedLoad.Result result =
                new ResumedLoad(client, mapping, index, file, new Report(out), beforeSending).run(rows, fromStart);
        long loaded = result.done().loaded();
        double seconds = (System.nanoTime() - beganNs) / 1e9;
        out.printf(
                Locale.ROOT,
                "Loaded %,d documents into %s in %.1f s (%s).%n",
                loaded,
                index,
                seconds,
                result.resumed() > 0
                        ? String.format(Locale.ROOT, "an earlier run had sent %,d rows", result.resumed())
                        : String.format(Locale.ROOT, "%,.0f a second", loaded / seconds));
        if (loaded > 0) {
            refresh(client.http());
        }
        return result;
    }

    /** The only node that runs may be stalled for a moment. */
    static ShardlogClient connect(List<URI> urls, String token, Trust trust) {
        return IndexMapping.persist(Loader.PATIENCE, () -> ShardlogClient.connect(urls, token, trust));
    }

    static void checkAllWereJudged(Loader loader) {
        if (loader.unchecked() > 0) {
            throw Failure.invalid(
                    loader.unchecked() + " documents are durable, but no indexer has said whether they fit"
                            + " the mapping, or found the id of a 'create' free; see /_log/rejections once the indexers answer, or run the load again");
        }
    }

    /** The documents are durable whatever happens here, so a refresh that fails does not fail the load. */
    private void refresh(HttpApi api) {
        try {
            HttpApi.await(api.refresh(index));
        } catch (Failure failure) {
            if (!PlainLog.isRefusal(failure)) {
                warn("searches may not find every document yet: " + failure.getMessage());
            }
        }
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
