package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.JobView;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts a restore or a reindex, and watches it. The cluster goes on by itself, and the same command finds the job again. */
public abstract class JobCommand extends CliCommand {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Command(
            name = "restore",
            description =
                    "Make a new index of one as it was at an earlier time, also if it has been deleted. Safe to interrupt and to repeat.")
    public static final class Restore extends JobCommand {
        @Parameters(paramLabel = "INDEX", description = "The index to bring back.")
        private String index = "";

        @Option(
                names = "--at",
                required = true,
                paramLabel = "TIME",
                description = "An instant of the retention, such as 2027-01-08T13:00:00Z.")
        private String at = "";

        @Option(names = "--as", required = true, paramLabel = "NEW", description = "A name that is free.")
        private String target = "";

        @Override
        protected void run(PrintWriter out) throws IOException, InterruptedException {
            JobView job = watch(out, api -> api.restore(index, at, target));
            out.println(
                    target + " has the " + job.documents() + " documents that " + index + " had at " + job.at() + ".");
        }
    }

    @Command(
            name = "reindex",
            description =
                    "Copy an alias's index into a new one while it takes writes, and swap the alias. Safe to interrupt and to repeat.")
    public static final class Reindex extends JobCommand {
        @Parameters(paramLabel = "ALIAS", description = "An alias of one index.")
        private String alias = "";

        @Option(
                names = "--to",
                required = true,
                paramLabel = "NEW",
                description = "An empty index that has the new mapping.")
        private String target = "";

        @Override
        protected void run(PrintWriter out) throws IOException, InterruptedException {
            JobView job = watch(out, api -> api.reindex(alias, target));
            out.println(alias + " stands for " + target + " now. " + job.source()
                    + " has no alias, and stays until you delete it.");
        }
    }

    final JobView watch(PrintWriter out, Function<HttpApi, CompletableFuture<JobView>> start)
            throws IOException, InterruptedException {
        try (HttpApi api = cluster.connect()) {
            return JobWatch.untilDone(api, HttpApi.await(start.apply(api)), out);
        }
    }
}
