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

    /** A run of them takes cubic time: 22 s for 2,000. */
    private static final int MAX_OPTIONAL = 64;

    private static final int COMPLEMENT_TIMES = 10;
    private static final int STATES_PER_DIGIT = 3;

    private RegularExpressions() {}

    static Automaton automatonOf(TermPattern pattern) {
        if (pattern.text().chars().filter(letter -> letter == '(').count() > MAX_GROUPS) {
            throw Failure.invalid("a regular expression may have at most " + MAX_GROUPS + " groups");
        }
        int syntax = pattern.operators().stream()
                .mapToInt(RegularExpressions::flagOf)
                .reduce(0, (one, other) -> one | other);
        RegExp parsed = new RegExp(pattern.text(), syntax, pattern.ignoresCase() ? RegExp.CASE_INSENSITIVE : 0);
        if (unrolled(parsed) > MAX_UNROLLED || optionalParts(parsed) > MAX_OPTIONAL) {
            throw Failure.invalid("a regular expression may have at most " + MAX_UNROLLED + " characters and "
                    + MAX_OPTIONAL + " optional parts, with its repeats written out");
        }
        return parsed.toAutomaton();
    }

    private static double optionalParts(@Nullable RegExp part) {
        return part == null
                ? 0
                : switch (part.kind) {
                    case REGEXP_OPTIONAL, REGEXP_REPEAT, REGEXP_ANYSTRING -> 1 + optionalParts(part.exp1);
                    case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX ->
                        (part.min == 0 ? 1 : 0) + Math.max(part.min + 1.0, part.max) * optionalParts(part.exp1);
                    case REGEXP_STRING -> part.s.isEmpty() ? 1 : 0;
                    default -> optionalParts(part.exp1) + optionalParts(part.exp2);
                };
    }

    /** About how large its automaton is. */
    @SuppressWarnings("deprecation")
    private static double unrolled(@Nullable RegExp part) {
        return part == null
                ? 0
                : switch (part.kind) {
                    case REGEXP_REPEAT_MIN -> (part.min + 1.0) * unrolled(part.exp1);
                    case REGEXP_REPEAT_MINMAX -> Math.max(1, Math.max(part.min, part.max)) * unrolled(part.exp1);
                    case REGEXP_INTERSECTION -> unrolled(part.exp1) * unrolled(part.exp2);
                    case REGEXP_DEPRECATED_COMPLEMENT -> COMPLEMENT_TIMES * unrolled(part.exp1);
                    case REGEXP_INTERVAL ->
                        STATES_PER_DIGIT
                                * Math.max(part.digits, String.valueOf(part.max).length());
                    case REGEXP_CHAR_CLASS -> Math.max(1, part.from.length);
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
