package dev.shardlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What an order is about. Only a later order about the same thing can be meant to undo it, so a tenant's stream of new
 * indexes holds up no switch.
 *
 * @param overtakes once it has landed, no earlier order that yields to one of these can
 * @param yieldsTo it is refused if a later order has overtaken one of these
 * @param firm those of {@code yieldsTo} that stand for the very thing that it changes. It shares the rest with orders about other
 *     things. An order with none can neither undo another nor be undone
 */
public record Subjects(List<String> overtakes, List<String> yieldsTo, List<String> firm) {
    public Subjects(List<String> overtakes, List<String> yieldsTo) {
        this(overtakes, yieldsTo, yieldsTo);
    }

    public static Subjects of(String subject) {
        return new Subjects(List.of(subject), List.of(subject));
    }

    /** For an order that changes nothing. It overtakes its own copies, and others only if they could overtake it. */
    public Subjects idle() {
        return new Subjects(overtakes.stream().filter(yieldsTo::contains).toList(), yieldsTo, firm);
    }

    /** Adds a firm subject that it both overtakes and yields to. */
    public Subjects and(String subject) {
        return new Subjects(plus(overtakes, subject), plus(yieldsTo, subject), plus(firm, subject));
    }

    public Subjects withFirm(List<String> subjects) {
        return new Subjects(overtakes, yieldsTo, subjects);
    }

    /** It is short however long the name is, and no two names share one by chance. */
    public static String named(String kind, String name) {
        return kind
                + Long.toHexString(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits());
    }

    private static List<String> plus(List<String> subjects, String subject) {
        return Stream.concat(subjects.stream(), Stream.of(subject)).toList();
    }
}
