package dev.shardlog.index.queries;

import dev.shardlog.query.queries.TermPattern;
import dev.shardlog.runtime.Failure;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/** Reads regular expressions in Lucene's syntax. Lucene bounds the work of determinizing one, but not of unrolling its repeats. */
final class RegularExpressions {
    private static final int MAX_UNROLLED = 2000;
    private static final int MAX_GROUPS = 200;

    private RegularExpressions() {}

    static Automaton automatonOf(TermPattern pattern) {
        if (pattern.text().chars().filter(letter -> letter == '(').count() > MAX_GROUPS) {
            throw Failure.invalid("a regular expression may have at most " + MAX_GROUPS + " groups");
        }
        int syntax = pattern.operators().stream()
                .mapToInt(RegularExpressions::flagOf)
                .reduce(0, (one, other) -> one | other);
        RegExp parsed = new RegExp(pattern.text(), syntax, pattern.ignoresCase() ? RegExp.CASE_INSENSITIVE : 0);
        if (unrolled(parsed) > MAX_UNROLLED) {
            throw Failure.invalid("a regular expression may have at most " + MAX_UNROLLED
                    + " characters with its repeats written out");
        }
        return parsed.toAutomaton();
    }

    private static double unrolled(@Nullable RegExp part) {
        return part == null
                ? 0
                : switch (part.kind) {
                    case REGEXP_REPEAT_MIN -> (part.min + 1.0) * unrolled(part.exp1);
                    case REGEXP_REPEAT_MINMAX -> Math.max(1, Math.max(part.min, part.max)) * unrolled(part.exp1);
                    case REGEXP_STRING -> Math.max(1, part.s.length());
                    default -> Math.max(1, unrolled(part.exp1) + unrolled(part.exp2));
                };
    }

    @SuppressWarnings("deprecation") // OpenSearch still has the complement.
    private static int flagOf(TermPattern.Operator operator) {
        return switch (operator) {
            case ALL -> RegExp.ALL;
            case NONE -> RegExp.NONE;
            case ANYSTRING -> RegExp.ANYSTRING;
            case COMPLEMENT -> RegExp.DEPRECATED_COMPLEMENT;
            case EMPTY -> RegExp.EMPTY;
            case INTERSECTION -> RegExp.INTERSECTION;
            case INTERVAL -> RegExp.INTERVAL;
        };
    }
}
