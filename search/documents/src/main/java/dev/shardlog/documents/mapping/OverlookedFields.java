package dev.shardlog.documents.mapping;

/**
 * Releases up to 0.5.0 overlooked the type of a field at or below the name {@code type}. They made none of the checks that a
 * {@code nested}, a {@code completion} or a {@code search_as_you_type} asks for, until the index got another field of that kind.
 */
public final class OverlookedFields {
    private OverlookedFields() {}

    public static boolean mayInclude(Mapping mapping, String path) {
        return mapping.definition().hasEarlierValues() && ("." + path + ".").contains(".type.");
    }
}
