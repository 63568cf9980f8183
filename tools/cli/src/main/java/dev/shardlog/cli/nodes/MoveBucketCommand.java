package dev.shardlog.cli.nodes;

import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterFolder;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotCheck;
import dev.shardlog.metadata.move.BucketMove;
import dev.shardlog.metadata.move.Followers;
import dev.shardlog.node.DataFolder;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.BucketFiles;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.config.Secrets;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.objectlog.catalog.BucketFreeze;
import dev.shardlog.objectlog.catalog.CopyAudit;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "move-bucket", description = "Move a running cluster to another bucket.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required.
public final class MoveBucketCommand extends CliCommand {
    private static final Duration METADATA_WAIT = Duration.ofSeconds(30);
    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);
    private static final BucketMove.Formats FORMATS =
            new BucketMove.Formats(BucketFreeze::run, CopyAudit::run, Snapshot::objectKeys, SnapshotCheck::unsoundIn);

    @Mixin
    private ClusterFolder folder = new ClusterFolder();

    @Option(names = "--to", required = true, paramLabel = "FILE", description = "The new bucket, as for 'up --bucket'.")
    private Path to;

    @Option(names = "--accept-loss", description = "Finish although the old bucket has lost or damaged some data.")
    private boolean acceptsLoss;

    @Parameters(
            paramLabel = "NODE_FILE",
            description = "Each node.yaml to change; the first names the old bucket (default: the local cluster's).")
    private List<Path> nodeFiles = List.of();

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        OutsideBucket target = OutsideBucket.read(to);
        BucketFiles nodes = new BucketFiles(nodeFiles.isEmpty() ? localFiles() : nodeFiles);
        Path file = nodes.files().getFirst();
        NodeConfig config = NodeConfig.read(file);
        Secrets secrets = Secrets.read(file.resolveSibling(config.secrets()));
        List<Address> members = membersKnownTo(nodes.files());
        CompletableFuture<Void> fatal = new CompletableFuture<>();
        try (EventLoop loop = new EventLoop("move-bucket", config.timings(), fatal::completeExceptionally);
                S3Folders from = new S3Folders(loop, config, config.bucket().with(secrets.bucket(), file));
                S3Folders into = new S3Folders(loop, config, target.place().with(target.keys(), file))) {
            SocketNetwork network = new SocketNetwork(loop, config.credentials(secrets, file));
            MetadataClient metadata = loop.call(() -> new MetadataClient(loop, network, members));
            await(loop, fatal, () -> reach(loop, metadata, members));
            long bytes = await(loop, fatal, () -> {
                BucketMove move = new BucketMove(loop, network, metadata, from, into, FORMATS, acceptsLoss);
                return reporting(loop, move, move.run(), out);
            });
            nodes.name(target);
            out.printf(
                    "The cluster's bucket is now %s, after copying %,d bytes. The files of %d nodes name it.%n",
                    target.name(), bytes, nodes.files().size());
            Set<String> changed = nodes.files().stream()
                    .map(each -> NodeConfig.read(each).name())
                    .collect(Collectors.toSet());
            List<String> behind = await(
                    loop, fatal, () -> new Followers(loop, network, metadata, into.addresses(), changed).behind());
            out.println(
                    behind.isEmpty()
                            ? "Every indexer and object-log service has followed."
                            : "These have not followed yet: " + String.join(", ", behind)
                                    + ". Each does so by itself, once it runs and its files name the bucket.");
            if (!nodeFiles.isEmpty()) {
                out.println("Repeat this on each other host, where it only changes the files.");
            }
        }
    }

    private static List<Address> membersKnownTo(List<Path> files) throws IOException {
        Set<Address> members = new LinkedHashSet<>();
        for (Path file : files) {
            members.addAll(DataFolder.membersKnownTo(file));
        }
        return List.copyOf(members);
    }

    private static CompletableFuture<?> reach(Loop loop, MetadataClient metadata, List<Address> members) {
        long startNs = loop.nowNs();
        return loop.retry(Duration.ofMillis(100), () -> !loop.hasElapsed(startNs, METADATA_WAIT), metadata::sync)
                .exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    throw !failure.isTransient()
                            ? failure
                            : Failure.unknown(
                                    failure.getMessage() + ". If " + members
                                            + " have been replaced, add a current member to the list 'metadata' in a node's file");
                });
    }

    private List<Path> localFiles() throws IOException {
        return ClusterFile.read(folder.dir).nodes().stream()
                .map(node -> Blueprint.configFile(folder.dir, node.name()))
                .toList();
    }

    /** Prints the progress until the move has ended, and gives the bytes that it has copied. */
    private static CompletableFuture<Long> reporting(
            Loop loop, BucketMove move, CompletableFuture<?> moved, PrintWriter out) {
        loop.every(PROGRESS_PERIOD, () -> {
            if (!moved.isDone()) {
                out.printf("  %,d bytes are copied%n", move.copiedBytes());
            }
        });
        return moved.thenApply(done -> move.copiedBytes());
    }

    private static <T> T await(Loop loop, CompletableFuture<?> fatal, Supplier<CompletableFuture<T>> step)
            throws InterruptedException {
        CompletableFuture<T> result = new CompletableFuture<>();
        var _ = fatal.whenComplete((never, error) -> result.completeExceptionally(error));
        loop.execute(() -> loop.when(step.get(), result::complete, result::completeExceptionally));
        try {
            return result.get();
        } catch (ExecutionException error) {
            throw Failure.of(error);
        }
    }

    private static final class S3Folders implements BucketMove.Folders, AutoCloseable {
        private final Loop loop;
        private final NodeConfig node;
        private final BucketConfig bucket;
        private final Map<String, S3Bucket> opened = new ConcurrentHashMap<>();

        S3Folders(Loop loop, NodeConfig node, BucketConfig bucket) {
            this.loop = loop;
            this.node = node;
            this.bucket = bucket;
        }

        @Override
        public S3Bucket of(@Nullable String backend) {
            return open(node.bucketFolder(backend));
        }

        @Override
        public CompletableFuture<Boolean> listsMirror(String name) {
            return open(MirrorMarks.DIRECTORY).get(name).thenApply(Optional::isPresent);
        }

        private S3Bucket open(String folder) {
            return opened.computeIfAbsent(folder, first -> new S3Bucket(loop, bucket, folder));
        }

        @Override
        public List<String> addresses() {
            return bucket.addresses();
        }

        @Override
        public void close() {
            opened.values().forEach(S3Bucket::close);
        }
    }
}
