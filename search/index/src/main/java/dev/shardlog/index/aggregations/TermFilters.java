package dev.shardlog.index.aggregations;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.queries.Patterns;
import dev.shardlog.query.aggregations.TermFilter;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.queries.TermPattern;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** Tells which values the {@link TermFilter}s of one search let through. Each is compiled once, however many buckets it is within. */
final class TermFilters {
    /** OpenSearch's, so that a term is in the same partition there. */
    private static final int SEED = 31;

    private final IdentityHashMap<TermFilter, Predicate<Key>> compiled = new IdentityHashMap<>(0);

    Predicate<Key> of(TermFilter filter, Budget budget) {
        return compiled.computeIfAbsent(filter, first -> {
            Predicate<Key> included = filter.include() == null ? key -> true : compile(filter.include(), budget);
            return filter.exclude() == null
                    ? included
                    : included.and(compile(filter.exclude(), budget).negate());
        });
    }

    private static Predicate<Key> compile(TermFilter.Choice choice, Budget budget) {
        return switch (choice) {
            case TermFilter.Listed(List<Key> keys) -> new HashSet<>(keys)::contains;
            case TermFilter.Matching(TermPattern pattern) -> {
                Predicate<BytesRef> accepts = Patterns.acceptorOf(Patterns.queryOf("", pattern, budget));
                yield key -> {
                    budget.spend(key.termBytes());
                    return accepts.test(new BytesRef(requireNonNull(key.term())));
                };
            }
            case TermFilter.Share(int part, int parts) -> key -> Math.floorMod(hashOf(key), parts) == part;
        };
    }

    private static long hashOf(Key key) {
        return key.term() == null
                ? BitMixer.mix64(key.number())
                : StringHelper.murmurhash3_x86_32(new BytesRef(key.term()), SEED);
    }
}
