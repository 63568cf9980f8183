package dev.shardlog.cli.nodes;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterFolder;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.metadata.move.BucketMove;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.BucketFiles;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.config.Secrets;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.objectlog.catalog.BucketFreeze;
import dev.shardlog.objectlog.catalog.CopyAudit;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "move-bucket", description = "Fence a running cluster's bucket, and copy it to another.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required.
public final class MoveBucketCommand extends CliCommand {
    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);
    private static final BucketMove.Formats FORMATS =
            new BucketMove.Formats(BucketFreeze::run, CopyAudit::run, Snapshot::objectKeys);

    @Mixin
    private ClusterFolder folder = new ClusterFolder();

    @Option(names = "--to", required = true, paramLabel = "FILE", description = "The new bucket, as for 'up --bucket'.")
    private Path to;

    @Option(names = "--accept-loss", description = "Finish although the old bucket has lost part of the log.")
    private boolean acceptsLoss;

    @Parameters(
            paramLabel = "NODE_FILE",
            description = "Each node.yaml to change; the first names the old bucket (default: the local cluster's).")
    private List<Path> nodeFiles = List.of();

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        OutsideBucket target = OutsideBucket.read(to);
        BucketFiles nodes = new BucketFiles(nodeFiles.isEmpty() ? localFiles() : nodeFiles);
        long bytes = move(nodes.files().getFirst(), target, out);
        nodes.name(target);
        out.printf(
                "The cluster's bucket is now %s, after copying %,d bytes. The files of %d nodes name it.%n"
                        + "Name it in any other node's files too, and then restart every node.%n",
                target.name(), bytes, nodes.files().size());
    }

    private List<Path> localFiles() throws IOException {
        return ClusterFile.read(folder.dir).nodes().stream()
                .map(node -> Blueprint.configFile(folder.dir, node.name()))
                .toList();
    }

    private long move(Path file, OutsideBucket bucket, PrintWriter out) throws IOException, InterruptedException {
        NodeConfig config = NodeConfig.read(file);
        Secrets secrets = Secrets.read(file.resolveSibling(config.secrets()));
        CompletableFuture<Long> copied = new CompletableFuture<>();
        try (EventLoop loop = new EventLoop("move-bucket", config.timings(), copied::completeExceptionally);
                S3Folders source = new S3Folders(loop, config, config.bucket().with(secrets.bucket(), file));
                S3Folders target = new S3Folders(loop, config, bucket.place().with(bucket.keys(), file))) {
            SocketNetwork network = new SocketNetwork(loop, config.credentials(secrets, file));
            loop.execute(() -> {
                MetadataClient metadata = new MetadataClient(
                        loop, network, List.copyOf(config.metadata().values()));
                BucketMove move = new BucketMove(loop, network, metadata, source, target, FORMATS, acceptsLoss);
                loop.every(PROGRESS_PERIOD, () -> out.printf("  %,d bytes are copied%n", move.copiedBytes()));
                loop.when(move.run(), done -> copied.complete(move.copiedBytes()), copied::completeExceptionally);
            });
            return copied.get();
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
            return opened.computeIfAbsent(node.bucketFolder(backend), folder -> new S3Bucket(loop, bucket, folder));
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
