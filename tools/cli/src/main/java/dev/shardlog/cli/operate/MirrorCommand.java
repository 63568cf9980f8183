package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.MirrorView;
import dev.shardlog.node.config.OutsideBucket;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "mirror", description = "Keep a second bucket that is enough to start a cluster from, or show it.")
public final class MirrorCommand extends CliCommand {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @ArgGroup
    private Change change = new Change();

    private static final class Change {
        @Option(names = "--to", paramLabel = "FILE", description = "The mirror's bucket, as for 'up --bucket'.")
        @Nullable
        Path to;

        @Option(names = "--off", description = "Stop copying. What is in that bucket stays there.")
        boolean off;
    }

    @Override
    protected void run(PrintWriter out) throws IOException {
        if (change.to != null) {
            Map<String, Object> bucket = OutsideBucket.read(change.to).byKey();
            out.println(describe(cluster.ask(api -> api.mirrorTo(bucket))));
            return;
        }
        MirrorView mirror = cluster.ask(HttpApi::status).mirror();
        if (change.off) {
            cluster.ask(HttpApi::turnMirrorOff);
        }
        if (mirror == null) {
            out.println("There is no mirror.");
        } else if (!change.off) {
            out.println(describe(mirror));
        } else if (mirror.promoted()) {
            out.println("The mirror is off. Its folder belongs to the promoted cluster.");
        } else {
            out.printf(
                    "The mirror is off. Bucket %s keeps %s/ and mirrors/%s, with any data that you delete from now on.%n",
                    mirror.bucket(), mirror.folder(), mirror.folder());
        }
    }

    static String describe(MirrorView mirror) {
        Long lagMillis = mirror.lagMillis();
        return "Mirror " + mirror.folder() + " in bucket " + mirror.bucket()
                + (mirror.promoted()
                        ? " has been promoted."
                        : lagMillis == null
                                ? " has no known lag. Health says why."
                                : " has every write that is older than " + Math.ceilDiv(lagMillis, 1000) + " s.");
    }
}
