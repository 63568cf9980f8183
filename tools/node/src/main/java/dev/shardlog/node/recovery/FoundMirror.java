package dev.shardlog.node.recovery;

import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.host.EventLoop;
import dev.shardlog.indexer.snapshot.SnapshotCheck;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.objectlog.spare.MirrorPacks;
import dev.shardlog.recovery.MirrorPromotion;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Periods;
import dev.shardlog.runtime.Timings;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A mirror in a real bucket, as {@code promote} finds it. Every call blocks. */
public final class FoundMirror implements AutoCloseable {
    private final CompletableFuture<Done> crashed = new CompletableFuture<>();
    private final EventLoop loop = new EventLoop("promote", Timings.DEFAULT, crashed::completeExceptionally);
    private final BucketConfig bucket;
    private final Map<String, S3Bucket> opened = new ConcurrentHashMap<>();

    public FoundMirror(OutsideBucket place) {
        this.bucket = place.config();
    }

    /** The folder of the only mirror that can be promoted. Of several, an operator has to choose. A folder's entry outlasts it. */
    public String onlyFolder() {
        List<String> all = await(() -> folder(MirrorMarks.DIRECTORY).listAll("", "")).stream()
                .map(Bucket.Item::key)
                .toList();
        if (all.isEmpty()) {
            throw new Failure(Failure.Kind.NOT_FOUND, "bucket " + bucket.name() + " lists no mirror");
        }
        List<String> unused =
                all.stream().filter(name -> !await(promotionOf(name)::hasRun)).toList();
        Map<String, MirrorMark> marked = new TreeMap<>();
        unused.forEach(name -> await(() -> new MirrorMarks(loop, folder(name)).last())
                .ifPresent(last -> marked.put(name, last.mark())));
        if (marked.size() > 1) {
            throw Failure.conflict("bucket " + bucket.name() + " has several mirrors; name one with --mirror:\n"
                    + marked.entrySet().stream()
                            .map(each -> describe(each.getKey(), each.getValue()))
                            .collect(Collectors.joining("\n")));
        }
        // Any other is refused with its own reason, and one that has run has the most to say.
        return marked.keySet().stream()
                .findFirst()
                .or(() -> all.stream().filter(name -> !unused.contains(name)).findFirst())
                .orElse(all.getFirst());
    }

    private static String describe(String name, MirrorMark mark) {
        return "  " + name + "  of cluster " + mark.state().settings().id() + ", whole as of "
                + MirrorPromotion.instantOf(mark);
    }

    /** The last mark so far. It changes nothing. */
    public MirrorMark look(String name) {
        if (!name.matches("[0-9a-f]{16}")) {
            throw Failure.invalid("a mirror's name has 16 hexadecimal digits, unlike '" + name + "'");
        }
        return await(promotionOf(name)::look).mark();
    }

    /** The options of {@code up} that the mirrored cluster had, by their keys. */
    public static Map<String, String> optionsOf(MirrorMark mark) {
        Settings settings = mark.state().settings();
        boolean onBrokers = mark.state().shards().stream()
                .anyMatch(shard -> mark.state().backend(shard.desired()).servedBy() == Role.BROKER);
        return Map.of(
                "shards", String.valueOf(settings.shards()),
                "replicas", Settings.spellCount(settings.replicas()),
                "partitions", Settings.spellCount(settings.partitions()),
                "retention", Periods.spell(settings.retentionMillis()),
                "backend", onBrokers ? ClusterOptions.BROKERS : ClusterOptions.OBJECTS);
    }

    /** Fences the mirror, and stores the first state of this cluster there. */
    public MirrorPromotion.Result promote(
            String name, Blueprint cluster, MirrorPromotion.Intent intent, boolean acceptsLoss) {
        MirrorPromotion promotion = promotionOf(name);
        return await(() -> promotion.run(
                cluster.firstCommand(), intent, acceptsLoss, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())));
    }

    private MirrorPromotion promotionOf(String name) {
        return new MirrorPromotion(loop, folder(name), MirrorPacks::verify, SnapshotCheck::unsound);
    }

    private S3Bucket folder(String name) {
        return opened.computeIfAbsent(name, first -> new S3Bucket(loop, bucket, name));
    }

    private <T> T await(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var _ = crashed.whenComplete((never, error) -> result.completeExceptionally(error));
        loop.execute(() -> loop.when(call.get(), result::complete, result::completeExceptionally));
        return HttpApi.await(result);
    }

    @Override
    public void close() {
        opened.values().forEach(S3Bucket::close);
        loop.close();
    }
}
