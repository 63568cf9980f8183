package dev.shardlog.cluster.status;

import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Condition;
import java.util.Arrays;
import java.util.function.Predicate;

/** The problems that keep a node from doing its work although it runs and has caught up. Each is a figure of its {@link Condition}. */
public enum Fault {
    /** The other roles keep only notes there, for which other witnesses stand in. */
    HUNG_DISK(Condition.DISK_HUNG, role -> role == Role.METADATA || role.storesData()),
    ENDED_CERTIFICATE(Condition.CERTIFICATE_ENDED, role -> true),
    /** An indexer answers from its own disk meanwhile. */
    UNREADABLE_BUCKET(Condition.BUCKET_UNREADABLE, role -> role == Role.OBJECT_LOG);

    private final String figure;

    @SuppressWarnings("ImmutableEnumChecker") // They have no state.
    private final Predicate<Role> stops;

    Fault(String figure, Predicate<Role> stops) {
        this.figure = figure;
        this.stops = stops;
    }

    /** Whether others may count on a node, by its own word. */
    public static boolean canWork(Role role, Condition said) {
        return said.ready() && !anyStops(role, said);
    }

    public static boolean anyStops(Role role, Condition said) {
        return Arrays.stream(values())
                .anyMatch(fault -> fault.stops.test(role) && said.figures().containsKey(fault.figure));
    }
}
