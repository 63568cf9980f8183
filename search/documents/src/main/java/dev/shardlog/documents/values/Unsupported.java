package dev.shardlog.documents.values;

import dev.shardlog.runtime.Failure;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Gathers all that one request asks for in vain, so that its refusal can name everything at once. */
public final class Unsupported {
    private static final int MOST_NAMED = 20;
    private static final ScopedValue<Set<String>> GATHERED = ScopedValue.newInstance();

    private Unsupported() {}

    /** Throws, unless it is called within {@link #gathering}. Then the caller goes on as if the part were absent. */
    public static void refuse(String reason) {
        if (!GATHERED.isBound() || GATHERED.get().size() == MOST_NAMED) {
            throw Failure.invalid(reason);
        }
        GATHERED.get().add(reason);
    }

    /** Refuses an option unless it has the value that clients spell out as its default. */
    public static void unlessDefault(JsonNode options, String name, String usual) {
        if (options.hasNonNull(name) && !Json.scalar(name, options.get(name)).equalsIgnoreCase(usual)) {
            refuse("[" + name + "] is not supported, except as " + usual);
        }
    }

    /** Runs a parser, and then fails with all that it has refused, if anything. */
    public static <T> T gathering(Supplier<T> parser) {
        Set<String> reasons = new LinkedHashSet<>();
        try {
            T parsed = ScopedValue.where(GATHERED, reasons).call(parser::get);
            if (reasons.isEmpty()) {
                return parsed;
            }
        } catch (Failure other) {
            if (reasons.isEmpty()) {
                throw other;
            }
            reasons.add(other.getMessage());
        }
        throw Failure.invalid(String.join("; ", reasons));
    }
}
