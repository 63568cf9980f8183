package dev.shardlog.node.warmup;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.BackendRegistry;
import dev.shardlog.cluster.feed.MetadataProtocol.Knock;
import dev.shardlog.loglet.Backend;
import dev.shardlog.objectlog.ObjectBackend;
import dev.shardlog.objectlog.ObjectLog;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A real writer that moves its shards between two real object logs, while made-up producers write and read. All is on one loop. */
final class ToySwitch {
    private static final List<String> BACKENDS = List.of("warm-up-a", "warm-up-b");
    private static final int SHARDS = 48;
    private static final int PRODUCERS = 32;
    private static final int MOST_WRITES = 24;
    private static final int MOST_WORDS = 64;
    private static final int LONGEST_PAUSE_MILLIS = 60;

    /** So small that most reads go to the object logs, and that those fill and rewrite their windows. */
    private static final long CACHE_BYTES = 256 << 10;

    private static final long SERVICE_BYTES = 12 << 20;
    private static final int READ_BYTES = 16 << 10;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Loop loop;
    private final ToyNodes nodes;
    private final LogReader reader;
    private final long[] tails = new long[SHARDS];
    private int wanted;
    private int logged;
    private int pages;

    /** @param buckets opens the bucket of each backend */
    ToySwitch(Loop loop, Function<String, Bucket> buckets) {
        this.loop = loop;
        this.nodes = new ToyNodes(
                loop,
                SHARDS,
                BACKENDS.stream().collect(toMap(name -> name, name -> Role.OBJECT_LOG)),
                BACKENDS.stream()
                        .map(name -> new BackendSpec(name, Role.OBJECT_LOG))
                        .toList());
        Map<String, Backend> clients = new HashMap<>();
        for (String name : BACKENDS) {
            BackendRegistry registry = new BackendRegistry(nodes.metadata, name);
            LocalNetwork own = nodes.networkOf(name);
            own.serve(Knock.class, knock -> CompletableFuture.completedFuture(new Knock.Heard()));
            var _ = new ObjectLog(
                    loop,
                    own,
                    buckets.apply(name),
                    registry,
                    nodes.join(name, Role.OBJECT_LOG, name),
                    ObjectTuning.DEFAULT.withMemory(SERVICE_BYTES));
            clients.put(name, new ObjectBackend(loop, nodes.network, registry));
        }
        Function<String, Backend> backends = name -> requireNonNull(clients.get(name));
        nodes.startWriter(backends, CACHE_BYTES);
        this.reader = new LogReader(loop, nodes.network, nodes.metadata, backends, Duration.ofMillis(1));
        for (int producer = 0; producer < PRODUCERS; producer++) {
            produce(ProducerId.issue(loop), 1);
        }
    }

    /** Lets the producers log so many more entries. Nothing is ever trimmed, so this bounds the memory. */
    void allow(int entries) {
        wanted = logged + entries;
    }

    boolean hasLoggedAll() {
        return logged >= wanted;
    }

    /** How many reads have given writes. */
    int pages() {
        return pages;
    }

    /** Orders all shards to the other backend. */
    CompletableFuture<?> order() {
        long version = nodes.metadata.state().order().version();
        String to = BACKENDS.get((int) ((version + 1) % BACKENDS.size()));
        List<Integer> all = IntStream.range(0, SHARDS).boxed().toList();
        return nodes.metadata
                .commit(new OrderCommand.Switch(version, to, all))
                .thenCompose(ordered -> nodes.metadata.commit(new OrderCommand.Clear(version + 1, all)));
    }

    boolean hasMovedAll() {
        return nodes.metadata.state().shards().stream()
                .allMatch(shard -> shard.backend().equals(shard.desired()));
    }

    private void produce(ProducerId producer, long sequence) {
        loop.schedule(
                Duration.ofMillis(draw(LONGEST_PAUSE_MILLIS)),
                () -> loop.after(
                        hasLoggedAll() ? Done.now() : append(producer, sequence),
                        () -> produce(producer, sequence + 1)));
    }

    private CompletableFuture<?> append(ProducerId producer, long sequence) {
        List<Entry> entries = Stream.generate(this::write)
                .limit(1 + draw(MOST_WRITES))
                .collect(groupingBy(write -> write.shard(SHARDS)))
                .entrySet()
                .stream()
                .map(ofShard -> Entry.of(ofShard.getKey(), ofShard.getValue()))
                .toList();
        ByteBuffer joined =
                ByteBuffer.allocate(entries.stream().mapToInt(Entry::size).sum());
        for (Entry entry : entries) {
            entry.number(producer, sequence, 0);
            entry.copyTo(joined);
        }
        read(draw(SHARDS));
        return nodes.network
                .call(
                        ToyNodes.addressOf(ToyNodes.WRITER),
                        new Append(joined.array(), 0),
                        PATIENCE,
                        early -> note(entries, early))
                .thenAccept(last -> note(entries, last));
    }

    private void note(List<Entry> entries, Append.Answers answers) {
        for (int answer = 0; answer < answers.count(); answer++) {
            if (answers.verdict(answer) == Append.Verdict.LOGGED) {
                logged++;
                tails[entries.get(answers.entry(answer)).shard()] = answers.position(answer);
            }
        }
    }

    /** Most readers are near the tail, and some are far behind. */
    private void read(int shard) {
        long behind = (long) Math.pow((double) tails[shard], loop.random().nextDouble());
        loop.detach(reader.read(shard, tails[shard] - behind, READ_BYTES, PATIENCE)
                .thenAccept(page -> pages += page.isEmpty() ? 0 : 1));
    }

    private Write write() {
        String words = Stream.generate(() -> Integer.toString(draw(1000) * draw(1000), Character.MAX_RADIX))
                .limit(1 + draw(MOST_WORDS))
                .collect(Collectors.joining(" "));
        return Write.upsert("notes", Integer.toString(draw(Integer.MAX_VALUE)), "{\"text\":\"" + words + "\"}");
    }

    private int draw(int bound) {
        return loop.random().nextInt(bound);
    }
}
