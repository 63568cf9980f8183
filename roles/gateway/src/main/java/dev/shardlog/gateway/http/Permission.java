package dev.shardlog.gateway.http;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Principal.Right;
import java.util.List;

/** The rights that open a route. Every route declares one when it is added. */
public enum Permission {
    READ(Right.READ),
    WRITE(Right.WRITE),
    OPERATE(Right.OPERATE),
    READ_OR_WRITE(Right.READ, Right.WRITE),
    /** Looking at the cluster, but at no document. */
    MONITOR(Right.READ, Right.OPERATE),
    METRICS(Right.METRICS, Right.READ, Right.OPERATE),
    /** Any but one that is only for metrics. */
    ANY_TOKEN(Right.READ, Right.WRITE, Right.OPERATE);

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<Right> anyOf;

    Permission(Right... anyOf) {
        this.anyOf = List.of(anyOf);
    }

    /** Throws a {@code FORBIDDEN} failure unless the caller has one of the rights. */
    public void check(Principal caller) {
        if (anyOf.stream().noneMatch(caller::may)) {
            throw new Failure(Failure.Kind.FORBIDDEN, caller.lacks(anyOf.getFirst()));
        }
    }

    /** Whether its routes change no document and give no order. */
    public boolean onlyReads() {
        return this != WRITE && this != OPERATE;
    }
}
