package dev.shardlog.documents.mapping;

import java.util.function.Predicate;

/**
 * Releases up to 0.5.0 overlooked the type of a field at or below the name {@code type}. They made none of the checks that a
 * {@code nested}, a {@code completion} or a {@code search_as_you_type} asks for, until the index got another field of that kind.
 */
public final class OverlookedFields {
    private OverlookedFields() {}

    public static boolean mayInclude(Mapping mapping, String path) {
        return mapping.definition().hasEarlierValues() && ("." + path + ".").contains(".type.");
    }

    /** A past version of a mapping, with only the checks that its fields are sure to have turned on. */
    public static Mapping unnoticedIn(Mapping past) {
        boolean copies = hasNoticed(past, Field::multiplies)
                || past.fields().values().stream()
                        .anyMatch(field -> !field.options().copyTo().isEmpty());
        return new Mapping(
                past.index(),
                past.version(),
                past.fields(),
                past.definition().withChecksAtMost(copies, hasNoticed(past, Field::isNested)));
    }

    private static boolean hasNoticed(Mapping mapping, Predicate<Field> kind) {
        return mapping.fields().entrySet().stream()
                .anyMatch(field -> kind.test(field.getValue()) && !mayInclude(mapping, field.getKey()));
    }
}
