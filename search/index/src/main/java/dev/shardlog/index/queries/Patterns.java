package dev.shardlog.index.queries;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.query.queries.TermPattern;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;

/** Makes Lucene's automata of {@link TermPattern}s. */
public final class Patterns {
    private Patterns() {}

    /** The query for the terms of a field that fit. */
    public static AutomatonQuery queryOf(String field, TermPattern pattern, Budget budget) {
        budget.countPattern();
        try {
            AutomatonQuery query = new AutomatonQuery(
                    new Term(field, pattern.text()), Operations.determinize(automatonOf(pattern), pattern.mostWork()));
            budget.borrow(query.ramBytesUsed());
            return query;
        } catch (IllegalArgumentException | TooComplexToDeterminizeException refused) {
            throw Failure.invalid("the pattern [" + pattern.text() + "] cannot be used: " + refused.getMessage());
        }
    }

    public static Predicate<BytesRef> acceptorOf(AutomatonQuery query) {
        CompiledAutomaton compiled = query.getCompiled();
        return switch (compiled.type) {
            case NONE -> term -> false;
            case ALL -> term -> true;
            case SINGLE -> compiled.term::equals;
            case NORMAL -> term -> compiled.runAutomaton.run(term.bytes, term.offset, term.length);
        };
    }

    private static Automaton automatonOf(TermPattern pattern) {
        if (pattern.kind() == TermPattern.Kind.REGEXP) {
            return RegularExpressions.automatonOf(pattern);
        }
        List<Automaton> parts = new ArrayList<>(List.of(Automata.makeEmptyString()));
        boolean wild = pattern.kind() == TermPattern.Kind.WILDCARD;
        int[] letters = pattern.text().codePoints().toArray();
        for (int i = 0; i < letters.length; i++) {
            if (wild && (letters[i] == '*' || letters[i] == '?')) {
                parts.add(wildcard(letters[i]));
                // A run of stars means no more than one, and would take cubic time.
                while (letters[i] == '*' && i + 1 < letters.length && letters[i + 1] == '*') {
                    i++;
                }
            } else {
                i += wild && letters[i] == '\\' && i + 1 < letters.length ? 1 : 0;
                parts.add(letter(letters[i], pattern.ignoresCase()));
            }
        }
        if (pattern.kind() == TermPattern.Kind.PREFIX) {
            parts.add(wildcard('*'));
        }
        return Operations.concatenate(parts);
    }

    private static Automaton wildcard(int sign) {
        return sign == '*' ? Automata.makeAnyString() : Automata.makeAnyChar();
    }

    /** As in OpenSearch, only the letters of ASCII have cases. */
    private static Automaton letter(int letter, boolean ignoresCase) {
        return Automata.makeCharSet(
                ignoresCase && letter < 128
                        ? new int[] {Character.toLowerCase(letter), Character.toUpperCase(letter)}
                        : new int[] {letter});
    }
}
