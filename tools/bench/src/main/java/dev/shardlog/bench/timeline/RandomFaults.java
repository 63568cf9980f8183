package dev.shardlog.bench.timeline;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.nodes.Nodes;
import dev.shardlog.bench.scenario.Event;
import dev.shardlog.bench.scenario.Pick;
import dev.shardlog.bench.scenario.Shards;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.client.api.Health;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Draws faults, switches and {@link Changes} from the seed, for as long as the load lasts.
 *
 * <p>Faults come in rounds of two to four that overlap, each on another role. It stays within what the cluster is
 * built to survive: a disk is wiped or rolled back only in a round that began with the cluster green, one for each role
 * that keeps three copies.
 */
final class RandomFaults {
    private static final double MEAN_SWITCH_GAP_S = 5;
    private static final int ROUNDS_PER_CALM = 4;
    private static final int ROUNDS_PER_CHANGE = 8;
    private static final int SWITCHES_PER_DRAIN = 4;
    private static final double GREEN_LIMIT_S = 120;
    /** Longer than it takes the cluster to notice a fault, so that a green from before the last one is not believed. */
    private static final double GREEN_FOR_S = 1.5;

    private final Stage stage;
    private final Timeline timeline;
    private final Nodes nodes;
    private final SplittableRandom random;
    private final Changes changes;
    /** For each role, the event that last saved one of its disks. */
    private final Map<Role, String> saves = new EnumMap<>(Role.class);

    private int faults;

    RandomFaults(Stage stage, Timeline timeline, Faults faults) {
        this.stage = stage;
        this.timeline = timeline;
        this.nodes = faults.nodes();
        this.random = stage.random("random faults");
        this.changes = new Changes(stage, nodes);
    }

    List<Thread> start() {
        return List.of(
                stage.workers().start(this::switchAtRandom), stage.workers().start(this::failAtRandom));
    }

    private void switchAtRandom() throws InterruptedException {
        RandomGenerator own = stage.random("random switches");
        boolean toObjects = true;
        int number = 0;
        for (double atS = MEAN_SWITCH_GAP_S; atS < stage.scenario().durationS(); ) {
            int first = own.nextInt(stage.shards());
            Shards some = own.nextBoolean() ? null : new Shards(first + "-" + own.nextInt(first, stage.shards()));
            String to = toObjects ? ClusterOptions.OBJECTS : ClusterOptions.BROKERS;
            timeline.fire(new Event.Switch("switch-" + ++number, atS, null, to, some));
            toObjects ^= own.nextInt(5) > 0;
            atS += MEAN_SWITCH_GAP_S * own.nextExponential();
            if (some == null && number % SWITCHES_PER_DRAIN == 0) {
                String from = to.equals(ClusterOptions.OBJECTS) ? ClusterOptions.BROKERS : ClusterOptions.OBJECTS;
                double untilS = Math.min(atS, stage.scenario().durationS());
                stage.workers().start(() -> changes.drain(from, to, untilS));
            }
        }
    }

    private void failAtRandom() throws IOException, InterruptedException {
        List<Role> roles = Arrays.stream(Role.values())
                .filter(role -> !nodes.of(role.label()).isEmpty())
                .collect(Collectors.toCollection(ArrayList::new));
        for (int round = 1; stage.clock().nowS() < stage.scenario().durationS(); round++) {
            boolean calm = round % ROUNDS_PER_CALM == 0;
            if (calm && !calmDown()) {
                return;
            }
            if (round % ROUNDS_PER_CHANGE == 1) {
                changes.begin();
            }
            Collections.shuffle(roles, random);
            double startS = stage.clock().nowS();
            List<Event> events = new ArrayList<>();
            if (random.nextInt(25) == 0) {
                events.add(new Event.Kill(
                        id(), startS, null, Event.Fault.ALL, new Pick.All(), 0.5, Event.Kill.SAME, true));
            } else {
                for (Role role : roles.subList(0, random.nextInt(2, 5))) {
                    double atS = startS + random.nextDouble();
                    events.add(calm && survivesLoss(role) ? diskFault(role, atS) : fault(role, atS));
                }
            }
            stage.workers().forEach(events.size(), events.size(), i -> () -> timeline.fire(events.get(i)));
            nodes.all().forEach(node -> node.forgetDisksExcept(saves.values()));
        }
        calmDown();
    }

    private boolean calmDown() throws IOException, InterruptedException {
        changes.finish().ifPresent(left -> saves.remove(left.role()));
        return awaitGreen();
    }

    private boolean survivesLoss(Role role) {
        return (role != Role.METADATA && role != Role.OBJECT_STORE)
                || nodes.of(role.label()).size() >= 3;
    }

    private Event diskFault(Role role, double atS) {
        double forS = random.nextDouble(0.1, 1.5);
        String save = saves.remove(role);
        return save == null
                ? new Event.Kill(id(), atS, null, role.label(), new Pick.Drawn(1), forS, Event.Kill.EMPTY, false)
                : new Event.Kill(id(), atS, null, role.label(), new Pick.SameAs(save), forS, save, false);
    }

    private Event fault(Role role, double atS) {
        String id = id();
        String label = role.label();
        double forS = random.nextDouble(0.1, 3);
        Pick pick = random.nextInt(8) == 0
                ? new Pick.All()
                : new Pick.Index(random.nextInt(nodes.of(label).size()));
        return switch (random.nextInt(10)) {
            case 0, 1 -> new Event.Pause(id, atS, null, label, pick, forS);
            case 2, 3, 4 -> new Event.Kill(id, atS, null, label, pick, forS / 2, Event.Kill.SAME, random.nextBoolean());
            case 5, 6 -> {
                List<String> peers = List.of(
                        Event.Fault.ALL,
                        Role.METADATA.label(),
                        Role.WRITER.label(),
                        Role.BROKER.label(),
                        Role.OBJECT_STORE.label());
                List<String> cutFrom = List.of(peers.get(random.nextInt(peers.size())));
                yield new Event.Partition(
                        id,
                        atS,
                        null,
                        label,
                        pick,
                        forS,
                        cutFrom,
                        new Pick.All(),
                        random.nextBoolean() ? "both" : "outbound");
            }
            case 7 -> new Event.ClockSkew(id, atS, null, label, pick, forS, random.nextLong(-600_000, 600_000));
            case 8 ->
                role == Role.OBJECT_STORE || role == Role.OBJECT_LOG
                        ? new Event.Brownout(
                                id, atS, null, Event.Fault.ALL, new Pick.All(), forS, 4.0, 0.1, 0.05, 0.05, forS)
                        : new Event.HoldSeal(id, atS, null, Event.Fault.ALL, new Pick.All(), forS, forS);
            default -> {
                saves.put(role, id);
                yield new Event.SaveDisk(id, atS, null, label, new Pick.Drawn(1), 0);
            }
        };
    }

    private boolean awaitGreen() throws InterruptedException {
        double startS = stage.clock().nowS();
        double lastUnwellS = startS;
        List<String> reasons = List.of();
        while (stage.clock().nowS() - lastUnwellS < GREEN_FOR_S && lastUnwellS - startS < GREEN_LIMIT_S) {
            Optional<Health> health = Calls.attempt(stage.api().health());
            if (health.filter(found -> found.status() == Health.Color.GREEN).isEmpty()) {
                lastUnwellS = stage.clock().nowS();
                reasons = health.map(Health::reasons).orElse(List.of("no node answers"));
            }
            Thread.sleep(Duration.ofMillis(100));
        }
        boolean green = lastUnwellS - startS < GREEN_LIMIT_S;
        String why = String.join("; ", reasons);
        stage.verdict()
                .check(Promise.THE_CLUSTER_HEALS, green, () -> "not green after " + GREEN_LIMIT_S + " s: " + why);
        return green;
    }

    private String id() {
        return "fault-" + ++faults;
    }
}
