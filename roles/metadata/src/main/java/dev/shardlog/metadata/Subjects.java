package dev.shardlog.metadata;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an order is about. Only a later order with a subject in common can be meant to undo it, so a tenant's stream of
 * new indexes holds up no switch. Names of one kind share a fixed number of subjects, which at worst costs a resend.
 */
final class Subjects {
    private static final int PER_KIND = 256;

    private Subjects() {}

    static List<String> of(Command command) {
        return switch (command) {
            case Command.Signed signed -> of(signed.command());
            case Command.Noted noted -> of(noted.command());
            case Command.Put put ->
                Stream.of(put.expected().keySet(), put.writes().keySet(), put.removals())
                        .flatMap(Collection::stream)
                        .map(key -> named(key.substring(0, key.indexOf('/') + 1), key))
                        .distinct()
                        .sorted()
                        .toList();
            case ConsumerCommand consumer -> List.of(named("consumer", consumer.name()));
            default -> List.of("cluster");
        };
    }

    private static String named(String kind, String name) {
        return kind + Math.floorMod(name.hashCode(), PER_KIND);
    }
}
