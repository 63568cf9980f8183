package dev.shardlog.cluster;

import java.util.List;

/**
 * What an order is about. Only a later order about the same thing can be meant to undo it, so a tenant's stream of new
 * indexes holds up no switch.
 *
 * @param overtakes once it has landed, no earlier order that yields to one of these can
 * @param yieldsTo it is refused if a later order has overtaken one of these
 */
public record Subjects(List<String> overtakes, List<String> yieldsTo) {
    private static final int PER_KIND = 256;

    public static Subjects of(String subject) {
        return new Subjects(List.of(subject), List.of(subject));
    }

    /** For an order that changes nothing. It overtakes its own copies, and others only if they could overtake it. */
    public Subjects idle() {
        return new Subjects(overtakes.stream().filter(yieldsTo::contains).toList(), yieldsTo);
    }

    /** Names of one kind share a fixed number of subjects, which at worst costs a resend. */
    public static String named(String kind, String name) {
        return named(kind, name, PER_KIND);
    }

    public static String named(String kind, String name, int ofKind) {
        return kind + Math.floorMod(name.hashCode(), ofKind);
    }
}
