package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a nested object must meet all of, as clauses that can outlast their search. They are small, give no scores, and equal those of
 * another search that asks for the same.
 */
public final class Conditions {
    public static final Conditions NONE = new Conditions(List.of());

    private static final int MOST_LEAVES = 32;
    private static final int MOST_TERM_BYTES = 128;

    private final List<Clause> all;
    private final List<String> fields = new ArrayList<>();
    private final int hash;
    private int leaves;

    Conditions(List<Clause> all) {
        this.all = all;
        this.hash = all.hashCode();
        all.forEach(this::note);
    }

    /** Those that match what a clause does. Null if it is large, or has more than terms and ranges of numbers. */
    public static @Nullable Conditions of(Clause clause) {
        Clause plain = plain(clause);
        if (plain == null) {
            return null;
        }
        List<Clause> all = new ArrayList<>();
        flatten(plain, all);
        Conditions conditions = new Conditions(all);
        return conditions.leaves > MOST_LEAVES ? null : conditions;
    }

    private static @Nullable Clause plain(Clause clause) {
        return switch (clause) {
            case ConstantClause constant -> plain(constant.matching());
            case TermClause term
            when term.term().bytes().length <= MOST_TERM_BYTES -> new TermClause(term.term(), null);
            case ValueClause value
            when value.wanted().ranges() instanceof Wanted.Between && value.postings() == null -> value;
            case BoolClause bool
            when bool.minimumShould() <= 1 -> {
                List<Clause> required = new ArrayList<>();
                List<Clause> should = new ArrayList<>();
                List<Clause> mustNot = new ArrayList<>();
                yield addPlain(bool.must(), required)
                                && addPlain(bool.filter(), required)
                                && addPlain(bool.should(), should)
                                && addPlain(bool.mustNot(), mustNot)
                        ? new BoolClause(List.of(), required, should, mustNot, bool.minimumShould())
                        : null;
            }
            default -> null;
        };
    }

    private static boolean addPlain(List<Clause> clauses, List<Clause> into) {
        for (Clause clause : clauses) {
            Clause plain = plain(clause);
            if (plain == null) {
                return false;
            }
            into.add(plain);
        }
        return true;
    }

    private static void flatten(Clause plain, List<Clause> into) {
        if (plain instanceof BoolClause bool
                && !bool.filter().isEmpty()
                && bool.mustNot().isEmpty()
                && bool.minimumShould() <= 0) {
            bool.filter().forEach(each -> flatten(each, into));
        } else {
            into.add(plain);
        }
    }

    private void note(Clause plain) {
        leaves++;
        if (plain instanceof BoolClause bool) {
            bool.filter().forEach(this::note);
            bool.should().forEach(this::note);
            bool.mustNot().forEach(this::note);
            return;
        }
        String field = plain instanceof TermClause term ? term.term().field() : ((ValueClause) plain).field();
        if (!fields.contains(field)) {
            fields.add(field);
        }
    }

    List<Clause> all() {
        return all;
    }

    List<String> fields() {
        return fields;
    }

    /** Keeps the objects that meet them. The window may be anywhere, and of any length. */
    void retain(Window window, SearchedSegment children) throws IOException {
        for (int i = 0; i < all.size() && !window.isEmpty(); i++) {
            Matcher matcher = all.get(i).open(children);
            if (matcher == null) {
                window.reset(window.base(), window.end());
            } else {
                matcher.retain(window);
            }
        }
    }

    long bytes() {
        return leaves * (2L * MOST_TERM_BYTES);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Conditions those && hash == those.hash && all.equals(those.all);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
