package dev.shardlog.cli.load;

import static dev.shardlog.client.api.HttpApi.await;

import dev.shardlog.cli.operate.JobWatch;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.JobView;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** The client's part in {@code load --replace}: it orders a reload, has the new index filled, and watches the cluster do the rest. */
final class Replacement {
    private static final DateTimeFormatter IN_NAME =
            DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int FILE_DIGITS = 6;

    /** The label of the failure that ends a load which another run has finished. */
    private static final String FILLED = "filled";

    interface Filling {
        /** @param beforeSending to be run whenever the load has ended any other run of it, and is about to send */
        void fill(String index, Runnable beforeSending) throws IOException;
    }

    private final HttpApi api;
    private final String alias;
    private final String since;
    private final String target;
    private final String loader = UUID.randomUUID().toString();
    private final Consumer<String> warnings;

    /** The same file, options and time give the same index, so a second run finds the first's. Other options may give other ids. */
    Replacement(HttpApi api, String alias, Path file, ReadOptions options, String since, Consumer<String> warnings)
            throws IOException {
        this.api = api;
        this.alias = alias;
        this.since = since;
        this.warnings = warnings;
        OffsetDateTime at = parse(since);
        String digest = ResumedLoad.digest(file, at.toInstant() + "\n" + options);
        this.target = alias + "-" + IN_NAME.format(at) + "-" + digest.substring(0, FILE_DIGITS);
    }

    private static OffsetDateTime parse(String time) {
        try {
            return OffsetDateTime.parse(time);
        } catch (DateTimeParseException malformed) {
            throw Failure.invalid("--since takes a time with a zone, such as 2027-01-08T01:00:00Z, not " + time);
        }
    }

    void run(Filling filling, PrintWriter out) throws IOException, InterruptedException {
        JobView job = begin();
        if (job.state().equals(JobView.LOADING)) {
            job = fill(filling);
        }
        JobView done = JobWatch.untilDone(api, job, out);
        out.printf(
                Locale.ROOT,
                "%s stands for %s now: the file, and every write after %s. %s has no alias, and stays until you delete it.%n",
                alias,
                target,
                done.at(),
                done.source());
        noteRejections();
    }

    /** An unfinished load of another file gives way, but only to an order that is sound otherwise. */
    private JobView begin() {
        try {
            return order(false);
        } catch (Failure refused) {
            JobView other = refused.kind() != Failure.Kind.CONFLICT
                    ? null
                    : ask(api::jobs).jobs().stream()
                            .filter(job ->
                                    alias.equals(job.alias()) && job.state().equals(JobView.LOADING))
                            .filter(job -> !job.index().equals(target))
                            .findAny()
                            .orElse(null);
            if (other == null) {
                throw refused;
            }
            warnings.accept("note: deleting " + other.index() + ", which an earlier run had not finished loading");
            cancel(other.index());
            return order(false);
        }
    }

    private JobView fill(Filling filling) throws IOException {
        try {
            filling.fill(target, () -> {
                if (!order(false).state().equals(JobView.LOADING)) {
                    throw Failure.conflict("another run has loaded the file").as(FILLED);
                }
            });
        } catch (Failure stopped) {
            if (stopped.label().equals(FILLED)) {
                return order(false);
            }
            if (stopped.kind() != Failure.Kind.INVALID) {
                throw stopped;
            }
            cancel(target);
            throw Failure.invalid(
                    stopped.getMessage() + "\n" + alias + " is as it was, and " + target + " is deleted.");
        }
        return order(true);
    }

    private void noteRejections() {
        try {
            JsonNode page = await(api.call("GET", "/_log/rejections?limit=1&index=" + HttpApi.escape(target), ""));
            long total = page.path("total").asLong();
            if (total > 0) {
                warnings.accept(String.format(
                        Locale.ROOT,
                        "note: %,d later writes changed nothing, such as those to products that the file lacks; see /_log/rejections?index=%s",
                        total,
                        target));
            }
        } catch (Failure unread) {
            warnings.accept("note: the rejections of later writes could not be counted: " + unread.getMessage());
        }
    }

    private JobView order(boolean loaded) {
        return ask(() -> api.reload(alias, since, target, loader, loaded));
    }

    private void cancel(String index) {
        var _ = ask(() -> api.call("DELETE", "/_log/jobs/" + HttpApi.escape(index), ""));
    }

    private static <T> T ask(Supplier<CompletableFuture<T>> call) {
        return IndexMapping.persist(Loader.PATIENCE, () -> await(call.get()));
    }
}
