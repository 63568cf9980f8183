package dev.shardlog.simulator;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * An operator changes the metadata members as the manual says, one change at a time. They stop one after another, so some
 * lag, and one that stays may return with an old or empty disk. If they then ask for another disk, the operator goes back.
 */
final class MemberChanges {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final int POLLS_BEFORE_GOING_BACK = 12;

    private final FaultContext stage;
    private final DiskFaults disks;
    private final SimCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private boolean changing;

    MemberChanges(FaultContext stage, DiskFaults disks) {
        this.stage = stage;
        this.disks = disks;
        this.cluster = stage.cluster;
        this.world = cluster.world();
        this.random = world.random();
    }

    List<Runnable> all() {
        return List.of(this::begin, this::begin, this::begin);
    }

    private List<String> members() {
        return cluster.names(Role.METADATA);
    }

    private boolean areFree() {
        return members().stream().noneMatch(stage::holds);
    }

    private boolean areReady() {
        return members().stream().allMatch(name -> cluster.condition(name).ready());
    }

    private void begin() {
        if (!changing && areFree()) {
            changing = true;
            new Change().stopNext();
        }
    }

    private final class Change {
        private final List<String> old = members();
        private final List<String> running = new ArrayList<>(old);
        private final List<String> dropped;
        private final int added;
        private final Runnable release = stage.hold(old);
        private final Runnable end = stage.hold(List.of());
        private int pollsStuck;

        Change() {
            boolean replaces = random.nextInt(3) > 0;
            added = replaces ? 1 : old.size() == 3 ? 2 : 0;
            Collections.shuffle(running, random);
            dropped = List.copyOf(running.subList(0, replaces ? 1 : 2 - added));
            Collections.shuffle(running, random);
            disks.save(stage.pick(old));
            stage.tell("stop " + running + ", to drop " + dropped + " and add " + added);
        }

        void stopNext() {
            cluster.node(running.removeFirst()).kill();
            world.after(Duration.ofMillis(random.nextInt(1200)), running.isEmpty() ? this::relist : this::stopNext);
        }

        private void relist() {
            String unlucky = stage.pick(
                    old.stream().filter(name -> !dropped.contains(name)).toList());
            if (disks.dispensable().contains(unlucky)) {
                stage.tell("wipe or roll back " + unlucky);
                disks.giveUp(unlucky).run();
            }
            cluster.relistMembers(dropped, added);
            stage.tell("start " + members());
            release.run();
            poll();
        }

        private void poll() {
            boolean isStuck = members().stream()
                    .map(name -> cluster.condition(name).waitingFor())
                    .anyMatch(reason -> reason.contains("a newer disk") || reason.contains("empty or damaged"));
            pollsStuck = isStuck ? pollsStuck + 1 : 0;
            if (pollsStuck >= POLLS_BEFORE_GOING_BACK && areFree()) {
                stage.tell("go back to " + old);
                cluster.restoreMembers(old);
                finishOnceBack();
            } else if (areReady()) {
                dismissDropped();
            } else {
                world.after(POLL, this::poll);
            }
        }

        private void dismissDropped() {
            if (dropped.stream().allMatch(cluster.state()::hasLeft)) {
                finish();
            } else {
                dropped.forEach(name -> stage.commit(new MemberCommand.Dismiss(name)));
                world.after(POLL, this::dismissDropped);
            }
        }

        /** Going back is a change too, and the members refuse a next one that overtakes it. */
        private void finishOnceBack() {
            if (areReady()) {
                finish();
            } else {
                world.after(POLL, this::finishOnceBack);
            }
        }

        private void finish() {
            changing = false;
            end.run();
        }
    }
}
