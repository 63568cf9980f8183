package dev.shardlog.simulator;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.recovery.ClusterRecovery;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Destroys or rewinds the metadata in the middle of other faults, and has an operator recover it. */
final class Disasters {
    /** What is lost besides the metadata. */
    enum Kind {
        /** One broker's disk at most, so every acknowledged write must be kept. */
        METADATA,
        /** Most brokers' disks too. */
        BROKERS,
        /** Nothing, but the members and some nodes go on out of reach, without the bucket. */
        CUT_OFF;

        static Kind of(long seed) {
            return seed % 7 < 4 ? METADATA : seed % 7 < 6 ? BROKERS : CUT_OFF;
        }
    }

    private static final Pattern EMPTIED = Pattern.compile("the disks of (.*?) are empty");
    private static final Pattern DEBT =
            Pattern.compile("after version ([0-9]+) while the archive could not be written");

    private final SimCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Clients clients;
    private final FaultContext stage;
    private final Orders orders;
    private final GapWatch gaps;
    private final List<Runnable> faults = new ArrayList<>();
    private boolean hasWipedBroker;

    /** @param stallsArchive whether the archive may fall far behind, which loses the changes of names from that time */
    Disasters(SimCluster cluster, Clients clients, boolean stallsArchive) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.random = world.random();
        this.clients = clients;
        this.stage = new FaultContext(cluster, clients);
        this.orders = new Orders(stage);
        this.gaps = new GapWatch(clients.history(), cluster.bucket());
        cluster.watch(gaps);
        faults.addAll(orders.all());
        faults.addAll(new ProcessFaults(stage).all());
        if (random.nextBoolean()) {
            faults.addAll(new NetworkFaults(stage).all());
        }
        if (stallsArchive) {
            faults.addAll(List.of(this::stallArchive, this::stallArchive));
        }
    }

    List<String> story() {
        return stage.story;
    }

    private void stallArchive() {
        SimBucket.Rule rule = cluster.bucket().refuse(call -> call.key().startsWith(Archive.PREFIX));
        stage.until("stall the archive", 8000, rule::lift);
    }

    /** Returns when the nodes have been started again, before they have rebuilt anything. */
    void strike(Kind kind) {
        Map<String, SimDisk> old = new TreeMap<>();
        for (String member : cluster.names(Role.METADATA)) {
            old.put(member, cluster.node(member).disk().copy());
            rage(1 << random.nextInt(4, 12));
        }
        rage(1 << random.nextInt(6, 13));
        stage.tell("disaster: " + kind);
        if (kind == Kind.CUT_OFF) {
            recoverBesideTheOldMembers();
        } else {
            destroyAndRecover(old, kind == Kind.BROKERS);
        }
    }

    /** Troubles the rebuild, and then lets the cluster converge. */
    void end() {
        rage(1 << random.nextInt(2, 12));
        world.runUntil(Duration.ofMinutes(1), "the faults to end", () -> stage.isCalmFor(Duration.ZERO));
        orders.keepResuming();
    }

    private void rage(int millis) {
        for (long untilNs = world.nowNs() + millis * 1_000_000L; world.nowNs() < untilNs; ) {
            stage.pick(faults).run();
            pass(Math.min(millis, 600));
        }
    }

    private void destroyAndRecover(Map<String, SimDisk> old, boolean losesBrokers) {
        // These go on acknowledging writes, with the bucket, until they are fenced.
        Set<String> unreached = random.nextInt(3) == 0 ? someOf(Role.WRITER, Role.OBJECT_LOG, Role.INDEXER) : Set.of();
        cluster.keepOff(cluster.names(Role.METADATA));
        pass(random.nextBoolean() ? 1 : 3000);
        StoppedCluster stopped = stopAllBut(unreached);
        Map<String, SimDisk> latest = new TreeMap<>();
        old.forEach((member, copy) -> {
            latest.put(member, stopped.disk(member));
            switch (random.nextInt(5)) {
                case 0 -> stage.tell("keep " + member);
                case 1, 2 -> {
                    stage.tell("rewind " + member);
                    stopped.replaceDisk(member, copy);
                }
                default -> stopped.wipe(member);
            }
        });
        Set<String> wiped = someOf(Role.WRITER, Role.INDEXER, Role.COORDINATOR, Role.OBJECT_LOG);
        wiped.removeAll(unreached);
        if (losesBrokers) {
            cluster.names(Role.BROKER).stream().skip(random.nextInt(2)).forEach(wiped::add);
            gaps.allow(cluster.state());
            clients.abandonWrites();
        } else if (!hasWipedBroker && random.nextInt(3) == 0) {
            hasWipedBroker = true;
            wiped.add(stage.pick(cluster.names(Role.BROKER)));
        }
        stage.tell("wipe " + wiped);
        wiped.forEach(stopped::wipe);
        List<DurableEnds> notes = new ArrayList<>(stopped.notes());
        recoverOrBringBack(stopped, new Declarations(Set.of(), Set.of(), losesBrokers), latest);
        if (losesBrokers) {
            // Members' disks may have been brought back.
            notes.addAll(stopped.notes());
            gaps.keepWitnesses(notes);
        }
        unreached.forEach(this::restartOnceItNotices);
        stopped.start();
        clients.reconnect();
    }

    /** Only the members' disks have what the archive owes. If {@code recover} asks for them, they must make up for it. */
    private void recoverOrBringBack(StoppedCluster stopped, Declarations declared, Map<String, SimDisk> latest) {
        try {
            recoverWithoutWitnesses(stopped, declared);
        } catch (Failure refusal) {
            if (!isForUnpaidDebt(refusal)) {
                throw refusal;
            }
            stage.tell("bring back the members' disks, for a debt");
            latest.forEach(stopped::replaceDisk);
            recoverWithoutWitnesses(stopped, declared);
        }
    }

    /** No broker's disk is a backup here, so the operator gives up the empty witnesses that {@code recover} names, and nothing may be lost. */
    private void recoverWithoutWitnesses(StoppedCluster stopped, Declarations declared) {
        try {
            recover(stopped, declared);
        } catch (Failure refusal) {
            Matcher named = EMPTIED.matcher(refusal.getMessage());
            if (!named.find()) {
                throw refusal;
            }
            Set<String> lost = new TreeSet<>(List.of(named.group(1).split(", ", -1)));
            if (!lost.stream()
                    .allMatch(name -> stopped.disk(name).list().isEmpty()
                            && !stopped.disk(name).equals(cluster.node(name).disk()))) {
                throw refusal;
            }
            stage.tell("name as lost " + lost);
            recover(stopped, new Declarations(lost, declared.cutOff(), declared.acceptsLoss()));
        }
    }

    /** Whether it went as far as the archive does, and that really lacks a debt. */
    private boolean isForUnpaidDebt(Failure refusal) {
        Matcher named = DEBT.matcher(refusal.getMessage());
        if (!named.find()) {
            return false;
        }
        long found = Long.parseLong(named.group(1));
        return ArchiveState.isInDebt(cluster.state())
                && ArchiveState.of(cluster.state()).archivedVersion() <= found
                && found < ArchiveState.debt(cluster.state());
    }

    private void restartOnceItNotices(String name) {
        cluster.node(name).onFatal(cause -> {
            ApiClients.require(
                    String.valueOf(cause.getMessage()).contains("was recovered"), true, name + " fails: " + cause);
            world.after(Duration.ZERO, () -> cluster.reboot(name));
        });
    }

    private void recoverBesideTheOldMembers() {
        List<String> members = cluster.names(Role.METADATA);
        Set<String> cutOff = someOf(Role.WRITER, Role.BROKER, Role.OBJECT_LOG, Role.COORDINATOR);
        List<String> returning = List.copyOf(cutOff);
        cutOff.addAll(members);
        StoppedCluster stopped = stopAllBut(cutOff);
        SimBucket.Rule revoked = cluster.bucket().refuse(call -> cutOff.contains(call.node()));
        cluster.listMembers(members, members.size());
        cluster.names(Role.METADATA).forEach(stopped::wipe);
        List<String> rest =
                cluster.names().stream().filter(name -> !cutOff.contains(name)).toList();
        Wires.Rule split = world.wires()
                .drop(message -> (cutOff.contains(message.from()) && rest.contains(message.to()))
                        || (cutOff.contains(message.to()) && rest.contains(message.from())));
        recover(stopped, new Declarations(Set.of(), cutOff, true));
        gaps.allow(cluster.state());
        pass(2000);
        clients.abandonWrites();
        stopped.start();
        pass(5000);
        stage.tell("turn off " + members + ", and restart " + returning);
        members.forEach(cluster::turnOff);
        split.lift();
        revoked.lift();
        returning.forEach(cluster::reboot);
        clients.reconnect();
    }

    /** The nodes stop at once, whatever is happening to them. */
    private StoppedCluster stopAllBut(Set<String> living) {
        stage.tell("stop all but " + living);
        List<String> names =
                cluster.names().stream().filter(name -> !living.contains(name)).toList();
        cluster.keepOff(names);
        while (!stage.isCalmFor(Duration.ZERO)) {
            pass(100);
        }
        cluster.keepOff(List.of());
        return new StoppedCluster(cluster, names);
    }

    /** Some runs are killed at any step, or lose power while they write a disk, and are then repeated. */
    private void recover(StoppedCluster stopped, Declarations declared) {
        for (int crashes = random.nextInt(3); crashes > 0; crashes--) {
            SimDisk disk = stopped.disk(stage.pick(cluster.names(Role.METADATA)));
            disk.losePowerAfter(random.nextInt(1, 8));
            stopped.recoverUntilKilled(declared, Duration.ofMillis(random.nextInt(1 << random.nextInt(3, 12))));
            disk.losePower();
            stage.tell("kill recover");
        }
        ClusterRecovery.Result result = stopped.recover(declared);
        stage.tell("recovered: " + result);
        ApiClients.require(result.gap(), declared.acceptsLoss(), "the only gap is one that was needed and accepted");
    }

    private Set<String> someOf(Role... roles) {
        return cluster.names(roles).stream()
                .filter(name -> random.nextBoolean())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void pass(int mostMillis) {
        world.runFor(Duration.ofMillis(random.nextInt(mostMillis)));
    }
}
