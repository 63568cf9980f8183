package dev.shardlog.cli.operate;

import static java.util.Objects.requireNonNull;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.JobView;
import dev.shardlog.runtime.Failure;
import java.io.PrintWriter;
import java.util.concurrent.atomic.AtomicReference;

/** Prints a job's progress. */
public final class JobWatch {
    private JobWatch() {}

    /** Throws why if it fails. */
    public static JobView untilDone(HttpApi api, JobView begun, PrintWriter out) throws InterruptedException {
        AtomicReference<JobView> last = new AtomicReference<>(begun);
        Watch.follow(out, api::jobs, listing -> remaining(last.updateAndGet(job -> laterViewOf(job, listing))));
        return requireNonNull(last.get());
    }

    private static JobView laterViewOf(JobView job, JobView.Listing listing) {
        return listing.jobs().stream()
                .filter(each -> each.index().equals(job.index()) && each.at().equals(job.at()))
                .findAny()
                .orElseThrow(() -> Failure.conflict("the cluster no longer lists the job that fills " + job.index()));
    }

    private static String remaining(JobView job) {
        return switch (job.state()) {
            case JobView.DONE -> "";
            case JobView.FAILED ->
                throw Failure.conflict(
                        job.reason() + "\n" + job.index() + " is incomplete; delete it before you try again."
                                + (job.alias() == null ? "" : " The job has not changed " + job.alias() + "."));
            default ->
                "%s: %d of %d shards and %d documents copied, %d records of the log read%s"
                        .formatted(
                                job.state(),
                                job.shardsCopied(),
                                job.shards(),
                                job.documents(),
                                job.replayed(),
                                job.reason().isEmpty() ? "" : "; " + job.reason());
        };
    }
}
