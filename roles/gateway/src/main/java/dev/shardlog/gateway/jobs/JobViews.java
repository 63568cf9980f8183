package dev.shardlog.gateway.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.JobView;
import dev.shardlog.documents.jobs.Job;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.reads.LogAccess;
import dev.shardlog.query.reads.RejectionFinder;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Shows jobs to callers. The metadata and the nodes' logs outlast a document, and anyone may read a job. So a failure tells only where
 * a refused write lies. Its id and reason are looked up for each caller, as far as that one may see them, while the log keeps them.
 */
record JobViews(JobContext around, RejectionFinder rejections) {
    private static final Duration LOOKUP = Duration.ofSeconds(2);
    private static final Pattern PLACE = Pattern.compile("\\[the id at position ([0-9]{1,18}) of shard ([0-9]{1,9})]");

    /** How the failures of 0.7.0 begin that go on with an id, and perhaps a value. */
    private static final Pattern QUOTING = Pattern.compile(
            "(\\[[^ ]+] rejects the document|a later write to) \\[(?!the id at position [0-9]+ of shard)");

    /** What a failure has in place of a write's id. */
    static String placeOf(int shard, long position) {
        return "[the id at position " + position + " of shard " + shard + "]";
    }

    /** A job's failure, without what an earlier release has quoted of a document. */
    static String failureOf(Job job) {
        return QUOTING.matcher(job.failure()).lookingAt()
                ? "[" + job.name() + "] has rejected a document"
                : job.failure();
    }

    static JobView of(Job job) {
        return of(job, job.hasEnded() ? failureOf(job) : job.progress().note());
    }

    /** It tells no more than {@link #of} if the writers or the indexers do not answer. */
    CompletableFuture<JobView> explained(Job job, Principal caller) {
        Matcher place = PLACE.matcher(failureOf(job));
        if (!caller.may(Principal.Right.READ) || !place.find()) {
            return completedFuture(of(job));
        }
        RejectionFinder.Cursor at =
                new RejectionFinder.Cursor(Integer.parseInt(place.group(2)), Long.parseLong(place.group(1)));
        CompletableFuture<String> told = around.read(at.shard(), at.position(), 1, 1)
                .thenCombine(
                        reasonAt(job, at, caller),
                        (records, reason) -> place.replaceFirst(Matcher.quoteReplacement(
                                        "[" + records.getFirst().write().id() + "]"))
                                + reason);
        return around.loop().within(LOOKUP, "looking up a rejection", told).handle((reason, error) -> {
            if (error != null) {
                var _ = Failure.of(error);
                return of(job);
            }
            return of(job, reason);
        });
    }

    /** The target's own rule is not enough, since it may show what the source hides. */
    private CompletableFuture<String> reasonAt(Job job, RejectionFinder.Cursor at, Principal caller) {
        return new LogAccess(around.documents().access)
                .closedTo(caller, List.of(Names.nameOf(job.order().source())))
                .thenCompose(closed -> !closed.isEmpty()
                        ? completedFuture("")
                        : rejections.page(job.name(), at, 1, caller).thenApply(reply -> {
                            JsonNode first = Json.read(reply.json()).at("/rejections/0");
                            boolean isIt = first.path("shard").asInt(-1) == at.shard()
                                    && first.path("position").asLong(-1) == at.position();
                            return isIt ? ": " + first.path("reason").asString() : "";
                        }));
    }

    private static JobView of(Job job, String reason) {
        Job.Order order = job.order();
        Job.Progress progress = job.progress();
        return new JobView(
                job.name(),
                Names.nameOf(order.source()),
                order.alias(),
                JobPlanner.spell(order.atMicros()),
                job.stage().name().toLowerCase(Locale.ROOT),
                order.stops().length,
                progress.copied().size(),
                progress.documents(),
                progress.replayed(),
                reason);
    }
}
