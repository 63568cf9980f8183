package dev.shardlog.recovery;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What only the operator can know, or decide.
 *
 * @param lost the nodes that do not run, and whose disks will not come back soon
 * @param cutOff the nodes that may still run out of reach, and whose keys to the bucket have been revoked
 */
public record Declarations(Set<String> lost, Set<String> cutOff, boolean acceptsLoss) {
    Set<String> givenUp() {
        return Stream.concat(lost.stream(), cutOff.stream()).collect(Collectors.toCollection(TreeSet::new));
    }

    boolean givesUp(String node) {
        return lost.contains(node) || cutOff.contains(node);
    }
}
