package dev.shardlog.bench.scenario;

import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The refusals of a scenario file. The reader adds where in the file each one arose. */
final class Rules {
    private Rules() {}

    static void that(boolean holds, String cause) {
        if (!holds) {
            throw Failure.invalid(cause);
        }
    }

    static void present(@Nullable Object value, String field) {
        that(value != null, field + " is required");
    }

    static void positive(double value, String field) {
        that(value > 0 && Double.isFinite(value), field + " must be given, and above 0");
    }

    static void notNegative(double value, String field) {
        that(value >= 0 && Double.isFinite(value), field + " must not be negative");
    }

    static void fraction(double value, String field) {
        that(value >= 0 && value <= 1, field + " must be from 0 to 1");
    }

    static void period(double fromS, double toS) {
        that(fromS >= 0 && fromS < toS, "a period needs 0 <= from_s < to_s");
    }

    static void sumToOne(Collection<Double> shares, String what) {
        shares.forEach(share -> that(share != null && share >= 0, what + " must be numbers from 0 to 1"));
        double sum = shares.stream().mapToDouble(share -> share).sum();
        that(Math.abs(sum - 1) <= 0.011, what + " must add up to 1, not " + sum);
    }

    static void distinct(List<String> names, String what) {
        Set<String> seen = new HashSet<>();
        names.forEach(name -> that(seen.add(name), "there is more than one " + what + " '" + name + "'"));
    }

    static void event(String id, double atS, double forS) {
        present(id, "id");
        notNegative(atS, "at_s");
        notNegative(forS, "for_s");
    }

    static void fault(String id, double atS, double forS, String role) {
        event(id, atS, forS);
        present(role, "role");
        role(role);
    }

    static void role(String role) {
        List<String> labels = Arrays.stream(Role.values()).map(Role::label).toList();
        that(role.equals(Event.Fault.ALL) || labels.contains(role), "'" + role + "' is not all or one of " + labels);
    }

    static Pick pick(@Nullable Pick pick, String role) {
        that(pick != null || role.equals(Event.Fault.ALL), "pick is required");
        return Objects.requireNonNullElse(pick, new Pick.All());
    }

    /** Every id that an event or a check names must be an event of the right kind. */
    static void references(List<Event> timeline, List<Scenario.Check> checks) {
        for (Event event : timeline) {
            Event.When when = event.when();
            if (when != null) {
                refer(timeline, when.event(), Event.Switch.class, "switch");
            }
            if (event instanceof Event.Fault fault && fault.pick() instanceof Pick.SameAs(String other)) {
                Event first = refer(timeline, other, Event.Fault.class, "fault");
                that(
                        timeline.indexOf(first) < timeline.indexOf(event) || first.atS() < event.atS(),
                        "'" + event.id() + "' picks the same as '" + other + "', which does not come before it");
            }
            if (event instanceof Event.Kill kill
                    && !Set.of(Event.Kill.SAME, Event.Kill.EMPTY).contains(kill.disk())) {
                refer(timeline, kill.disk(), Event.SaveDisk.class, "save_disk");
            }
        }
        for (Scenario.Check check : checks) {
            String id = check.event();
            if (id != null) {
                switch (check.metric()) {
                    case SWITCH_S -> refer(timeline, id, Event.Switch.class, "switch");
                    case RECOVER_S -> refer(timeline, id, Event.Fault.class, "fault");
                    default -> refer(timeline, id, Event.class, "timeline");
                }
            }
        }
    }

    private static Event refer(List<Event> timeline, String id, Class<?> kind, String label) {
        return timeline.stream()
                .filter(event -> event.id().equals(id) && kind.isInstance(event))
                .findFirst()
                .orElseThrow(() -> Failure.invalid("there is no " + label + " event '" + id + "'"));
    }
}
