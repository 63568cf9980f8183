package dev.shardlog.bench.load;

import dev.shardlog.bench.Stage;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.HttpApi;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A run's clients and producers, and the bound on what they may have unacknowledged together. */
public final class LoadClients implements AutoCloseable {
    /** How long after the load a write may still finish. */
    public static final Duration PATIENCE = Duration.ofSeconds(60);

    /** One client's connections have one thread, which must not be what is overloaded. */
    private static final int ASKERS_IN_OVERLOAD = 3;

    private static final int OVERHEAD_BYTES_PER_WRITE = 400;
    /** An open-loop client cannot push back on its users, so the run's own bound is the only one. */
    private static final ProducerOptions UNBOUNDED =
            ProducerOptions.DEFAULT.withBufferBytes(Long.MAX_VALUE / 2).withPatience(Duration.ofDays(1));

    /** Where some of the clients are, and the URLs that they use. An empty name is no zone. */
    public record Zone(String name, List<URI> urls) {}

    private final Stage stage;
    private final Function<Zone, ShardlogClient> connector;
    private final List<Zone> zones;
    private final List<HttpApi> askers;
    private final long mostBacklogBytes = Runtime.getRuntime().maxMemory() / 3;
    private final List<ShardlogClient> clients = new ArrayList<>();
    private final Queue<Sender> senders = new ConcurrentLinkedQueue<>();
    private final Map<String, GroupTally> groups = new ConcurrentSkipListMap<>();
    private final AtomicLong backlogBytes = new AtomicLong();
    private final LongAdder writes = new LongAdder();
    private final LongAdder bytes = new LongAdder();
    private final ShardlogClient errandsClient;
    private final Sender errands;
    private long pastAttempts;

    public LoadClients(Stage stage, List<Zone> zones, Function<Zone, ShardlogClient> connector) {
        this.stage = stage;
        this.connector = connector;
        this.zones = zones;
        Scenario.Queries queries = stage.scenario().queries();
        int count = zones.size() * (queries == null || queries.timesBest() == null ? 1 : ASKERS_IN_OVERLOAD);
        this.askers = count == 1
                ? List.of(stage.api())
                : IntStream.range(0, count)
                        .mapToObj(zone -> newClient(zone).http())
                        .toList();
        this.errandsClient = newClient(0);
        this.errands = newFeed();
    }

    /** The producer of the preload, of probes, and of the writes that are read back. */
    public Sender errands() {
        return errands;
    }

    /** How many writes have been handed to producers. */
    public long writes() {
        return writes.sum();
    }

    /** The size of those writes' documents and names. */
    public long bytes() {
        return bytes.sum();
    }

    /** The scenario's groups of producers, by name. */
    public Map<String, GroupTally> groups() {
        return groups;
    }

    /** How often the writes were sent. It also lets go of the producers that have finished. */
    public synchronized long attempts() {
        long attempts = pastAttempts;
        for (Iterator<Sender> each = senders.iterator(); each.hasNext(); ) {
            Sender sender = each.next();
            boolean finished = sender.isFinished();
            long own = sender.producer().attempts();
            attempts += own;
            if (finished) {
                pastAttempts += own;
                dismiss(sender);
                each.remove();
            }
        }
        return attempts;
    }

    /** Waits for the writes still on their way, then gives up on the rest, whose waits count as infinite. */
    public void drain() throws InterruptedException {
        stage.clock().await((double) PATIENCE.toSeconds(), 0.01, () -> backlogBytes.get() == 0);
        synchronized (this) {
            pastAttempts = attempts();
            senders.forEach(this::dismiss);
            senders.clear();
        }
        stage.clock().await((double) PATIENCE.toSeconds(), 0.01, () -> backlogBytes.get() == 0);
        stage.verdict().tested(Promise.WRITES_FINISH, writes());
    }

    @Override
    public void close() {
        clients.forEach(ShardlogClient::close);
    }

    int zones() {
        return zones.size();
    }

    /** The API as the clients of one zone reach it. Consecutive numbers take the zones in turn. */
    HttpApi asker(int number) {
        return askers.get(number % askers.size());
    }

    /** Consecutive numbers take the zones in turn. */
    ShardlogClient newClient(int number) {
        clients.add(connector.apply(zones.get(number % zones.size())));
        return clients.getLast();
    }

    /** A producer with the default timeouts. */
    Sender newFeed() {
        return add(errandsClient.newProducer(UNBOUNDED), null);
    }

    Sender newSender(ShardlogClient client, Scenario.Producers group) {
        ProducerOptions options = UNBOUNDED
                .withTimeout(Duration.ofMillis(group.timeoutMs()))
                .withBackoff(
                        Duration.ofMillis(group.backoffMs()), Duration.ofMillis(group.backoffMaxMs()), group.jitter())
                .withAuditFraction(group.resendAckedFraction());
        return add(client.newProducer(options), groups.computeIfAbsent(group.name(), name -> new GroupTally()));
    }

    boolean admit(DueWrites batch) {
        if (backlogBytes.addAndGet(weight(batch)) > mostBacklogBytes) {
            release(batch);
            stage.verdict()
                    .broken(Promise.GENERATOR_KEEPS_TIME, "a batch was dropped: unacknowledged writes fill the memory");
            return false;
        }
        writes.add(batch.count);
        bytes.add(batch.bytes);
        return true;
    }

    void release(DueWrites batch) {
        backlogBytes.addAndGet(-weight(batch));
    }

    private Sender add(Producer producer, @Nullable GroupTally group) {
        Sender sender = new Sender(stage, this, producer, group);
        senders.add(sender);
        return sender;
    }

    private void dismiss(Sender sender) {
        stage.verdict()
                .tested(Promise.RESENDS_GET_THE_SAME_ACKS, sender.producer().audits());
        sender.close();
    }

    private static long weight(DueWrites batch) {
        return batch.bytes + (long) batch.count * OVERHEAD_BYTES_PER_WRITE;
    }
}
