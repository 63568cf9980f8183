package dev.shardlog.simulator.names;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Holds;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.reader.LogReader;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A simulated cluster with no indexers, whose names are changed as a gateway would. Each write has an id of its own. */
public final class AliasScene {
    public static final String SHOP = "shop";

    /** Follows the id of an orphaned write in {@link #readLog}. */
    static final String ORPHANED = " orphaned";

    /** Where the log has a write. */
    public record Place(String index, Ack ack) {}

    public final World world;
    public final SimCluster cluster;
    public final Clients clients;
    public final SimNode app;

    private SimCluster.Running admin;
    private Router fencer;
    private int writes;

    public AliasScene(long seed) {
        world = new World(seed);
        cluster = new SimCluster(world, new SimCluster.Shape(6, 3, 1, 3, 3, 2), BROKERS);
        cluster.awaitGreen();
        clients = new Clients(cluster);
        clients.consumer("keeps-the-log", false);
        app = world.start("app");
        admin = cluster.attach("admin");
        fencer = clients.router(admin.node());
    }

    /** After a recovery, which ends every process that had the old metadata. */
    public void reconnect() {
        clients.reconnect();
        admin.node().kill();
        admin = cluster.attach("admin");
        fencer = clients.router(admin.node());
    }

    public Router gateway(String name) {
        return clients.router(world.start(name));
    }

    public Producer producer(String name) {
        SimNode node = world.start(name);
        return new Producer(node, clients.router(node), ProducerOptions.DEFAULT.withAuditFraction(0.1));
    }

    public List<Write> writes(String name, int count) {
        return Stream.generate(() -> Write.upsert(name, "id-" + writes++, "{}"))
                .limit(count)
                .toList();
    }

    public static Consumer<NameChange> creating(String index) {
        return change -> change.create(new Mappings(), index, new Declaration(Map.of()));
    }

    public static Consumer<NameChange> pointing(String index) {
        return change -> {
            Names.of(change.before(), SHOP).targets().forEach(old -> change.removeAlias(SHOP, old.index()));
            change.addAlias(SHOP, new Names.Target(index, null));
        };
    }

    public static Consumer<NameChange> deleting(String index) {
        return change -> change.delete(index);
    }

    /** Returns once every shard's writer knows of the change. */
    public void change(Consumer<NameChange> plan) {
        release(commit(plan));
    }

    /** All but the last step. Returns the version of the metadata that has the change. */
    public long commit(Consumer<NameChange> plan) {
        String key = Holds.key(world.random().nextLong(), "admin");
        Set<String> names = planned(plan).namesToHold();
        ClusterState held = world.await(admin.metadata().commit(Holds.hold(key, names)));
        Map<Integer, Long> positions = world.await(persist(() ->
                fencer.hold(new HoldNames(held.version(), names), held.routes().epochs(), deadlineNs())));
        NameChange change = planned(plan);
        change.use(new Holds.Hold(key, held.versionOf(key)), positions);
        return world.await(admin.metadata().commit(change.command(ProducerId.issue(app))))
                .version();
    }

    public void release(long version) {
        world.await(persist(() -> fencer.release(version, deadlineNs())));
    }

    /** Frees the name of a deleted index. */
    void finishDeleting(String index) {
        world.await(admin.metadata().commit(new Command.Put(Map.of(), Map.of(), List.of(Names.CLEARING + index))));
    }

    private NameChange planned(Consumer<NameChange> plan) {
        NameChange change = new NameChange(world.await(persist(admin.metadata()::sync)));
        plan.accept(change);
        return change;
    }

    private long deadlineNs() {
        return admin.node().nowNs() + 1_000_000_000;
    }

    public <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> attempt) {
        return app.retry(Duration.ofMillis(20), () -> true, attempt);
    }

    private static String keyOf(Write write) {
        return write.op().isForDocument()
                ? write.id() + (write.isOrphaned() ? ORPHANED : "")
                : write.index() + " " + write.id() + " " + new String(write.doc(), UTF_8);
    }

    /** By id. It fails the test if any write or drop is there twice. */
    public Map<String, Place> readLog() {
        cluster.awaitGreen();
        LogReader reader = Clients.readerOn(admin);
        Map<String, Place> log = new HashMap<>();
        clients.finish().forEach((shard, tail) -> {
            for (long next = 0; next < tail; ) {
                long from = next;
                for (LogRecord record : world.await(
                                persist(() -> reader.read(shard, from, 1 << 20, Duration.ofSeconds(1), false)))
                        .records()) {
                    Place place = new Place(record.write().index(), new Ack(shard, next++, record.timestamp()));
                    assertThat(log.put(keyOf(record.write()), place))
                            .as("an earlier copy of %s at %s", record.write().id(), place)
                            .isNull();
                }
            }
        });
        return log;
    }
}
