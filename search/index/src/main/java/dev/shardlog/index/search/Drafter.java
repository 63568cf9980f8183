package dev.shardlog.index.search;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.BoolClause;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.ConstantClause;
import dev.shardlog.index.matching.DisMaxClause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.TermClause;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.scores.Draft;
import dev.shardlog.query.scores.Formula;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Draft} for the hits of one query. */
final class Drafter {
    /** Each hit is tried on each clause that scores, so for a large query another round is cheaper. */
    private static final int MOST_CLAUSES = 128;

    private static final int FORMULA_BYTES = 32;

    private interface Reader {
        /**
         * Null if the clause does not match the hit.
         *
         * @param known whether it is known to match
         */
        @Nullable
        Formula read(TopHits.Candidate hit, boolean known) throws IOException;
    }

    private final List<TermReader> terms = new ArrayList<>();
    private final Reader root;
    private boolean covered = true;
    private boolean constants;
    private int clauses;

    Drafter(Clause query) {
        this.root = readerOf(query);
    }

    /** False if a part of the query has no {@link Formula}. */
    boolean isAble() {
        return covered && clauses <= MOST_CLAUSES;
    }

    /** @param own what the query was scored by */
    Draft write(List<TopHits.Candidate> hits, Statistics own, Budget budget) throws IOException {
        budget.keep((long) FORMULA_BYTES * clauses * hits.size());
        List<Formula> formulas = new ArrayList<>(hits.size());
        for (TopHits.Candidate hit : hits) {
            formulas.add(requireNonNull(root.read(hit, true)));
        }
        List<Draft.Term> listed = new ArrayList<>(terms.size());
        for (TermReader term : terms) {
            String field = term.clause.term().field();
            String text = term.clause.term().text();
            budget.keep(Statistics.bytesOf(text));
            listed.add(new Draft.Term(field, text, term.boost, term.hits < own.frequency(field, text)));
        }
        return new Draft(listed, constants, formulas);
    }

    private Reader readerOf(Clause clause) {
        clauses++;
        return switch (clause) {
            case TermClause term
            when term.similarity() instanceof TermSimilarity similarity -> {
                terms.add(new TermReader(term, similarity.bm25.boost(), terms.size()));
                yield terms.getLast();
            }
            case ConstantClause constant -> {
                constants = true;
                yield (hit, known) -> known || matches(clause, hit) ? new Formula.Constant(constant.score()) : null;
            }
            case BoolClause bool -> {
                List<Reader> must = readersOf(bool.must());
                List<Reader> should = readersOf(bool.should());
                yield (hit, known) -> {
                    boolean allScore = bool.filter().isEmpty() && bool.mustNot().isEmpty();
                    if (!known && !allScore && !matches(clause, hit)) {
                        return null;
                    }
                    List<Formula> parts = readAll(must, hit, known || !allScore);
                    if (parts.size() < must.size()) {
                        return null;
                    }
                    parts.addAll(readAll(should, hit, false));
                    if (allScore && (parts.isEmpty() || parts.size() - must.size() < bool.minimumShould())) {
                        return null;
                    }
                    return parts.size() == 1 ? parts.getFirst() : new Formula.Sum(parts);
                };
            }
            case DisMaxClause blend -> {
                List<Reader> any = readersOf(blend.any());
                yield (hit, known) -> {
                    List<Formula> parts = readAll(any, hit, false);
                    return parts.isEmpty() ? null : new Formula.Blend(parts, blend.tieBreaker());
                };
            }
            default -> {
                covered &= clause.equals(Clause.NOTHING);
                yield (hit, known) -> null;
            }
        };
    }

    private List<Reader> readersOf(List<Clause> some) {
        List<Reader> readers = new ArrayList<>(some.size());
        some.forEach(clause -> readers.add(readerOf(clause)));
        return readers;
    }

    private static List<Formula> readAll(List<Reader> readers, TopHits.Candidate hit, boolean known)
            throws IOException {
        List<Formula> parts = new ArrayList<>();
        for (Reader reader : readers) {
            Formula part = reader.read(hit, known);
            if (part != null) {
                parts.add(part);
            }
        }
        return parts;
    }

    private static boolean matches(Clause clause, TopHits.Candidate hit) throws IOException {
        Matcher matcher = clause.open(hit.segment());
        return matcher != null && matcher.matches(hit.doc(), hit.segment());
    }

    private static final class TermReader implements Reader {
        final TermClause clause;
        final float boost;
        final int number;
        int hits;

        TermReader(TermClause clause, float boost, int number) {
            this.clause = clause;
            this.boost = boost;
            this.number = number;
        }

        @Override
        public @Nullable Formula read(TopHits.Candidate hit, boolean known) throws IOException {
            TermClause.Use use = clause.useIn(hit.segment(), hit.doc());
            if (use == null) {
                return null;
            }
            hits++;
            return new Formula.OfTerm(number, use.frequency(), TermSimilarity.lengthOf(use.norm()));
        }
    }
}
