package dev.shardlog.simulator;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seating;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** An operator adds and removes metadata members at any time. A change is over so soon that it brings faults of its own. */
final class SeatChanges {
    private static final int MOST_MEMBERS = 6;

    private final FaultContext stage;
    private final DiskFaults disks;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final Set<String> dismissed = new HashSet<>();
    private long seating;
    private boolean hinders;

    SeatChanges(FaultContext stage, DiskFaults disks) {
        this.stage = stage;
        this.disks = disks;
        this.cluster = stage.cluster;
        this.random = cluster.world().random();
    }

    List<Runnable> all() {
        return List.of(this::change, this::change, this::change, this::change);
    }

    private List<String> staying() {
        return cluster.names(Role.METADATA).stream()
                .filter(name -> !dismissed.contains(name))
                .toList();
    }

    private void change() {
        disks.save(stage.pick(staying()));
        if (staying().size() < MOST_MEMBERS && (staying().size() <= 3 || random.nextBoolean())) {
            stage.tell("add " + cluster.add(Role.METADATA));
        }
        if (staying().size() > 3 && random.nextInt(3) > 0) {
            String name = stage.pick(staying());
            dismissed.add(name);
            stage.until("soon dismiss " + name, 1000, () -> stage.commit(new MemberCommand.Dismiss(name)));
        }
        if (!hinders) {
            hinders = true;
            hinder(stage.hold(List.of()), 3000);
        }
    }

    /** Restarts a member just after some member has applied the next seating. */
    private void hinder(Runnable end, int millisLeft) {
        long latest = cluster.names(Role.METADATA).stream()
                .mapToLong(name -> Seating.versionIn(cluster.member(name).state()))
                .max()
                .orElse(0);
        if (latest <= seating && millisLeft > 0) {
            cluster.world().after(Duration.ofMillis(1), () -> hinder(end, millisLeft - 1));
            return;
        }
        boolean strikes = latest > seating && random.nextBoolean();
        seating = Math.max(seating, latest);
        cluster.world().after(Duration.ofMillis(random.nextInt(1 << random.nextInt(10))), () -> {
            if (strikes) {
                stage.withNode("kill, and perhaps wipe or roll back", cluster.names(Role.METADATA), name -> {
                    cluster.node(name).kill();
                    return disks.dispensable().contains(name) ? disks.giveUp(name) : () -> cluster.reboot(name);
                });
            }
            hinders = false;
            end.run();
        });
    }
}
