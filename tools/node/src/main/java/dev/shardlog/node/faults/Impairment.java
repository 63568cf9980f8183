package dev.shardlog.node.faults;

import dev.shardlog.runtime.Address;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is wrong with one node's network and clock. All traffic is a call and its answer, so a partition is made at the
 * callers on both sides.
 *
 * @param unreachable the peers that its calls never get to
 * @param unheard the peers whose answers never get back to it
 * @param holdMillis how long its seals and chain commits are held up on their way
 */
public record Impairment(List<Address> unreachable, List<Address> unheard, long holdMillis, long skewMillis) {
    public static final Impairment NONE = new Impairment(List.of(), List.of(), 0, 0);

    public static Impairment cut(List<Address> unreachable, List<Address> unheard) {
        return new Impairment(unreachable, unheard, 0, 0);
    }

    public static Impairment holding(long millis) {
        return new Impairment(List.of(), List.of(), millis, 0);
    }

    public static Impairment skewed(long millis) {
        return new Impairment(List.of(), List.of(), 0, millis);
    }

    public Impairment and(Impairment other) {
        return new Impairment(
                Stream.concat(unreachable.stream(), other.unreachable.stream()).toList(),
                Stream.concat(unheard.stream(), other.unheard.stream()).toList(),
                Math.max(holdMillis, other.holdMillis),
                skewMillis + other.skewMillis);
    }
}
