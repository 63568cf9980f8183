package dev.shardlog.simulator;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Wire;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Messages between nodes, and calls to the object store, are lost, doubled, held and delivered late. */
final class NetworkFaults {
    private final FaultContext stage;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final World world;

    NetworkFaults(FaultContext stage) {
        this.stage = stage;
        this.cluster = stage.cluster;
        this.random = cluster.world().random();
        this.world = cluster.world();
    }

    List<Runnable> all() {
        return List.of(
                this::partition,
                this::partition,
                this::garble,
                this::holdSeals,
                this::depose,
                this::deposeAheadOfLinks,
                this::delayCommands,
                this::loseAnswersToCommands,
                this::cutFromMetadata,
                this::troubleStore);
    }

    private void partition() {
        String victim = stage.pick(cluster.names());
        Set<String> others = new TreeSet<>(
                switch (random.nextInt(3)) {
                    case 0 -> cluster.names();
                    case 1 -> cluster.names(cluster.roleOf(stage.pick(cluster.names())));
                    default -> List.of(stage.pick(cluster.names()));
                });
        int ways = random.nextInt(1, 4);
        Predicate<Wires.Message> crosses =
                message -> ((ways & 1) != 0 && message.from().equals(victim) && others.contains(message.to()))
                        || ((ways & 2) != 0 && message.to().equals(victim) && others.contains(message.from()));
        Wires.Rule rule = random.nextBoolean()
                ? world.wires().drop(crosses)
                : world.wires().hold(crosses);
        stage.until("cut " + victim + " from " + others + ", ways " + ways, rule::lift);
    }

    /** Takes a writer's shards while it, its backends and its clients do not hear of it, so that only a seal stops it. */
    private void depose() {
        String victim = stage.pick(cluster.names(Role.WRITER));
        Wires.Rule rule = world.wires()
                .drop(message -> message.from().startsWith("metadata")
                        ? message.to().equals(victim)
                                || message.to().startsWith("broker")
                                || (message.to().startsWith("object-log")
                                        && message.request() instanceof MetadataProtocol.FollowCommands)
                        : message.request() instanceof Routes.Lookup
                                && message.from().equals("producer-0"));
        reassign(shard -> shard.owner().equals(victim));
        stage.until("depose " + victim + " unheard", rule::lift);
    }

    /** Seals are slow and links do not arrive, so new owners write to announced segments. Then those lose the shards too. */
    private void deposeAheadOfLinks() {
        Wires.Rule links = world.wires()
                .hold(message -> !message.answer()
                        && message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.command() instanceof ChainCommand.Extend);
        Wires.Rule seals = world.wires()
                .hold(message -> Wire.nameOf(message.request().getClass()).contains(".seal-"));
        reassign(shard -> true);
        world.after(Duration.ofMillis(200), seals::lift);
        world.after(Duration.ofMillis(random.nextInt(150, 600)), () -> reassign(shard -> true));
        stage.until("depose owners ahead of their links", 1500, links::lift);
    }

    private void reassign(Predicate<Shard> which) {
        List<MemberCommand.Assign.Move> moves = cluster.state().shards().stream()
                .filter(which)
                .map(shard -> new MemberCommand.Assign.Move(
                        shard.number(), shard.chain().epoch(), stage.pick(cluster.names(Role.WRITER))))
                .toList();
        stage.commit(new MemberCommand.Assign(moves));
    }

    private void garble() {
        world.wires().setChaos(random.nextDouble(0.1));
        stage.until("lose, double and reorder messages", () -> world.wires().setChaos(0));
    }

    private void holdSeals() {
        boolean answers = random.nextBoolean();
        Wires.Rule rule =
                world.wires().hold(message -> message.answer() == answers && Nemesis.isLink(message.request()));
        stage.until("hold links", rule::lift);
    }

    /** A sender soon tries another member, so the slow copy arrives long after the command has acted. */
    private void delayCommands() {
        world.wires()
                .setExtraDelay(message -> !message.answer() && isCommand(message) && random.nextInt(3) == 0
                        ? Duration.ofMillis(random.nextLong(Nemesis.LATEST_MESSAGE.toMillis()))
                        : Duration.ZERO);
        stage.until("deliver commands late", () -> world.wires().setExtraDelay(message -> Duration.ZERO));
    }

    private void loseAnswersToCommands() {
        Wires.Rule rule =
                world.wires().drop(message -> message.answer() && isCommand(message) && random.nextInt(8) > 0);
        stage.until("lose the answers to commands", rule::lift);
    }

    private static boolean isCommand(Wires.Message message) {
        return message.request() instanceof MetadataProtocol.CommitCommand;
    }

    /** The node goes on serving clients by what it last knew. */
    private void cutFromMetadata() {
        String victim = stage.pick(cluster.names(Role.WRITER, Role.INDEXER));
        Wires.Rule rule = world.wires()
                .drop(message -> message.to().equals(victim) && message.from().startsWith("metadata"));
        stage.until("cut " + victim + " from the metadata", rule::lift);
    }

    private void troubleStore() {
        SimBucket bucket = cluster.bucket();
        if (random.nextBoolean()) {
            SimBucket.Rule rule = random.nextBoolean() ? bucket.hold(call -> true) : bucket.holdReplies(call -> true);
            stage.until("stall the store", rule::lift);
        } else {
            bucket.setChaos(random.nextDouble(0.2));
            bucket.setErrors(random.nextDouble(0.3));
            stage.until("brown out the store", () -> {
                bucket.setChaos(0);
                bucket.setErrors(0);
            });
        }
    }
}
