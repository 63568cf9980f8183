package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Stands for some terms. Lucene's automata give it its meaning, so only an indexer can tell whether it is well formed.
 *
 * @param operators those that a regular expression may use besides the usual ones
 * @param mostWork for making its automaton
 */
public record TermPattern(Kind kind, String text, boolean ignoresCase, List<Operator> operators, int mostWork) {
    private static final int MAX_CHARS = 1000;
    private static final int MAX_WORK = 10_000;

    public enum Kind {
        TERM,
        PREFIX,
        WILDCARD,
        REGEXP
    }

    public enum Operator {
        ALL,
        NONE,
        ANYSTRING,
        COMPLEMENT,
        EMPTY,
        INTERSECTION,
        INTERVAL
    }

    public TermPattern {
        if (text.length() > MAX_CHARS) {
            throw Failure.invalid("a pattern may have at most " + MAX_CHARS + " characters");
        }
    }

    static TermPattern of(Kind kind, String text, JsonNode options) {
        return new TermPattern(kind, text, ignoresCase(options), List.of(), MAX_WORK);
    }

    public static TermPattern regexp(String text, JsonNode options) {
        // Java clients spell out all flags as a number.
        if (!List.of(0xff, 0xffff).contains(Json.count(options, "flags_value", 0xff))) {
            Unsupported.refuse("[flags_value] is not supported; use [flags]");
        }
        String flags = options.has("flags") ? Json.scalar("flags", options.get("flags")) : "";
        List<Operator> operators = Stream.of((flags.isEmpty() ? "ALL" : flags).split("\\|", -1))
                .distinct()
                .map(flag -> Json.choice(Json.object().put("flags", flag), "flags", Operator.ALL))
                .toList();
        return new TermPattern(
                Kind.REGEXP,
                text,
                ignoresCase(options),
                operators,
                Math.min(MAX_WORK, Json.count(options, "max_determinized_states", MAX_WORK)));
    }

    static boolean ignoresCase(JsonNode options) {
        return Json.flag(options, "case_insensitive", false);
    }
}
