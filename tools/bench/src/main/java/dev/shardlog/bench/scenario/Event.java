package dev.shardlog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Limits;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Something that happens on the timeline. Each action has its own fields, so one that does not belong is refused. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Event.Switch.class, name = "switch"),
    @JsonSubTypes.Type(value = Event.Reload.class, name = "reload"),
    @JsonSubTypes.Type(value = Event.Refresh.class, name = "refresh"),
    @JsonSubTypes.Type(value = Event.Pause.class, name = "pause"),
    @JsonSubTypes.Type(value = Event.Kill.class, name = "kill"),
    @JsonSubTypes.Type(value = Event.SaveDisk.class, name = "save_disk"),
    @JsonSubTypes.Type(value = Event.Partition.class, name = "partition"),
    @JsonSubTypes.Type(value = Event.HoldSeal.class, name = "hold_seal"),
    @JsonSubTypes.Type(value = Event.ClockSkew.class, name = "clock_skew"),
    @JsonSubTypes.Type(value = Event.Brownout.class, name = "brownout")
})
public sealed interface Event {
    String id();

    double atS();

    @Nullable
    When when();

    /** Fires an event early, once this share of a switch is done. */
    record When(String event, double movedFraction) {
        public When {
            Rules.present(event, "event");
            Rules.fraction(movedFraction, "moved_fraction");
        }
    }

    record Switch(
            String id,
            double atS,
            @Nullable When when,
            String to,
            @Nullable Shards shards) implements Event {
        public Switch {
            Rules.event(id, atS, 0);
            Rules.present(to, "to");
        }
    }

    /** Each feed upserts one batch after another, as fast as they are acknowledged. */
    record Reload(String id, double atS, @Nullable When when, double forS, int feeds, int batch) implements Event {
        public Reload {
            Rules.event(id, atS, forS);
            Rules.that(feeds > 0 && feeds <= 1000, "feeds must be 1 to 1000");
            Rules.that(batch > 0 && batch <= Limits.REQUEST_WRITES, "batch must be 1 to " + Limits.REQUEST_WRITES);
        }
    }

    /** Refreshes the index, and again at most once a second. */
    record Refresh(String id, double atS, @Nullable When when, double forS) implements Event {
        public Refresh {
            Rules.event(id, atS, forS);
        }
    }

    /** An event that hits nodes. */
    sealed interface Fault extends Event {
        String ALL = "all";

        /** A role's label, or {@link #ALL}. */
        String role();

        Pick pick();

        double forS();
    }

    record Pause(String id, double atS, @Nullable When when, String role, Pick pick, double forS) implements Fault {
        public Pause {
            Rules.fault(id, atS, forS, role);
            pick = Rules.pick(pick, role);
        }
    }

    /** Restarts on {@code disk}: {@code same}, {@code empty}, or the id of a {@link SaveDisk}. */
    record Kill(
            String id,
            double atS,
            @Nullable When when,
            String role,
            Pick pick,
            double forS,
            String disk,
            boolean loseUnsynced)
            implements Fault {
        public static final String SAME = "same";
        public static final String EMPTY = "empty";

        public Kill {
            Rules.fault(id, atS, forS, role);
            pick = Rules.pick(pick, role);
            disk = Objects.requireNonNullElse(disk, SAME);
        }
    }

    record SaveDisk(String id, double atS, @Nullable When when, String role, Pick pick, double forS) implements Fault {
        public SaveDisk {
            Rules.fault(id, atS, forS, role);
            pick = Rules.pick(pick, role);
        }
    }

    /** Drops traffic with those that {@code cutPick} picks of the roles in {@code cutFrom}, which may also name {@code all}. Clients still reach it. */
    record Partition(
            String id,
            double atS,
            @Nullable When when,
            String role,
            Pick pick,
            double forS,
            List<String> cutFrom,
            Pick cutPick,
            String direction)
            implements Fault {
        public Partition {
            Rules.fault(id, atS, forS, role);
            pick = Rules.pick(pick, role);
            Rules.that(cutFrom != null && !cutFrom.isEmpty(), "cut_from is required");
            cutFrom.forEach(Rules::role);
            cutPick = Objects.requireNonNullElse(cutPick, new Pick.All());
            Rules.that(
                    cutPick instanceof Pick.All || cutPick instanceof Pick.Index || cutPick instanceof Pick.Zone,
                    "cut_pick must be all, an index or a zone");
            direction = Objects.requireNonNullElse(direction, "both");
            Rules.that(direction.equals("both") || direction.equals("outbound"), "direction must be both or outbound");
        }
    }

    record HoldSeal(String id, double atS, @Nullable When when, String role, Pick pick, double forS, double delayS)
            implements Fault {
        public HoldSeal {
            role = Objects.requireNonNullElse(role, ALL);
            pick = Objects.requireNonNullElse(pick, new Pick.All());
            Rules.fault(id, atS, forS, role);
            Rules.positive(delayS, "delay_s");
        }
    }

    record ClockSkew(String id, double atS, @Nullable When when, String role, Pick pick, double forS, long offsetMs)
            implements Fault {
        public ClockSkew {
            Rules.fault(id, atS, forS, role);
            pick = Rules.pick(pick, role);
        }
    }

    record Brownout(
            String id,
            double atS,
            @Nullable When when,
            String role,
            Pick pick,
            double forS,
            Double latencyTimes,
            double errorFraction,
            double lostReplyFraction,
            double lateFraction,
            double lateS)
            implements Fault {
        public Brownout {
            role = role == null || role.equals(ALL) ? Role.OBJECT_STORE.label() : role;
            pick = Objects.requireNonNullElse(pick, new Pick.All());
            latencyTimes = Objects.requireNonNullElse(latencyTimes, 1.0);
            Rules.fault(id, atS, forS, role);
            Rules.that(role.equals(Role.OBJECT_STORE.label()), "a brownout hits only the role object-store");
            Rules.positive(latencyTimes, "latency_times");
            Rules.fraction(errorFraction, "error_fraction");
            Rules.fraction(lostReplyFraction, "lost_reply_fraction");
            Rules.fraction(lateFraction, "late_fraction");
            Rules.notNegative(lateS, "late_s");
        }
    }
}
