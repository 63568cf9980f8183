package dev.shardlog.index.syntax;

import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.query.queries.MatchNone;
import dev.shardlog.query.queries.Query;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;

/** Carries one of our queries through Lucene's parsers, which only join and boost it. */
final class Leaf extends org.apache.lucene.search.Query {
    private static final int MAX_DEPTH = 40;

    private final Query query;

    Leaf(Query query) {
        this.query = query;
    }

    /** Turns what a parser has made into a query of ours. */
    static Query unwrap(org.apache.lucene.search.@Nullable Query parsed) {
        return unwrap(parsed, 0);
    }

    private static Query unwrap(org.apache.lucene.search.@Nullable Query parsed, int depth) {
        if (depth > MAX_DEPTH) {
            throw Failure.invalid("a query string may be at most " + MAX_DEPTH + " levels deep");
        }
        return switch (parsed) {
            case Leaf leaf -> leaf.query;
            case BoostQuery boosted -> new Boost(unwrap(boosted.getQuery(), depth + 1), boosted.getBoost());
            case BooleanQuery bool
            when !bool.clauses().isEmpty() -> {
                Function<BooleanClause.Occur, List<Query>> those = occur -> bool.clauses().stream()
                        .filter(clause -> clause.occur() == occur)
                        .map(clause -> unwrap(clause.query(), depth + 1))
                        .toList();
                yield new Bool(
                        those.apply(BooleanClause.Occur.MUST),
                        List.of(),
                        those.apply(BooleanClause.Occur.SHOULD),
                        those.apply(BooleanClause.Occur.MUST_NOT),
                        0);
            }
            case MatchAllDocsQuery _ -> new MatchAll();
            case null, default -> new MatchNone();
        };
    }

    @Override
    public String toString(String field) {
        return query.toString();
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Leaf leaf && query.equals(leaf.query);
    }

    @Override
    public int hashCode() {
        return query.hashCode();
    }
}
