package dev.shardlog.index.aggregations;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.aggregations.CardinalityAggregation;
import dev.shardlog.query.aggregations.Distinct;
import dev.shardlog.query.aggregations.DistinctCounter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.lucene.util.BytesRef;

/** Computes a {@code cardinality}. */
final class CardinalityAggregator {
    private static final int BYTES_PER_HASH = 64;
    private static final int STEPS_TO_READ_A_TERM = 8;

    /** Remembering this many recent hashes spares the counter most repeats. */
    private static final int RECENT = 1024;

    private record HashesKey(String field) {}

    private CardinalityAggregator() {}

    static Distinct run(Aggregator aggregator, CardinalityAggregation asked, Matches docs) throws IOException {
        List<DistinctCounter> shares = aggregator.workers.run(
                docs.parts(),
                docs.count(),
                () -> {
                    aggregator.budget.hold((long) BYTES_PER_HASH * asked.exactUpTo());
                    return new DistinctCounter(asked.exactUpTo());
                },
                (part, counter) -> count(aggregator, asked, part, counter, docs.count() < RECENT ? 1 : RECENT));
        shares.subList(1, shares.size()).forEach(other -> shares.getFirst().add(other.result()));
        Distinct found = shares.getFirst().result();
        aggregator.budget.keep((long) Long.BYTES * found.hashes().length + found.sketch().length);
        return found;
    }

    private static void count(
            Aggregator aggregator, CardinalityAggregation asked, Matches.Part part, DistinctCounter counter, int slots)
            throws IOException {
        FieldReader values = aggregator.open(part, asked.column(), asked.missing());
        TermHashes terms =
                asked.column().hasTerms() ? new TermHashes(aggregator, asked, part.segment(), values.column()) : null;
        long[] recent = new long[slots];
        Window scratch = new Window();
        for (Matches.Run run : part.runs()) {
            aggregator.read(values, run, scratch, batch -> {
                for (int i = 0; i < batch.size; i++) {
                    long hash =
                            terms == null ? DistinctCounter.hashOf(batch.values[i]) : terms.of((int) batch.values[i]);
                    int slot = (int) hash & (slots - 1);
                    if (recent[slot] != hash || hash == 0) {
                        recent[slot] = hash;
                        counter.add(hash);
                    }
                }
            });
        }
    }

    /** The hashes of one segment's terms, by their numbers. */
    private static final class TermHashes {
        private final Budget budget;
        private final ColumnReader column;
        private final BytesRef missing;

        /** 0 until a term is first met. Empty if the cache has no room. */
        private final AtomicLongArray built;

        TermHashes(Aggregator aggregator, CardinalityAggregation asked, SearchedSegment segment, ColumnReader column)
                throws IOException {
            this.budget = aggregator.budget;
            this.column = column;
            this.missing = new BytesRef(
                    asked.missing() == null
                            ? ""
                            : requireNonNull(asked.missing().term()));
            AtomicLongArray shared = segment.cachedIfRoom(
                    new HashesKey(Schema.scoped(
                            aggregator.scope.index(), asked.column().path())),
                    (long) Long.BYTES * column.column().builtTerms(),
                    () -> {
                        aggregator.budget.spend(column.column().builtTerms());
                        return new AtomicLongArray(column.column().builtTerms());
                    });
            this.built = shared != null ? shared : new AtomicLongArray(0);
        }

        long of(int number) throws IOException {
            boolean isBuilt = number >= 0 && number < built.length();
            long hash = isBuilt ? built.getOpaque(number) : 0;
            if (hash == 0) {
                budget.spend(STEPS_TO_READ_A_TERM);
                BytesRef term = number == FieldReader.NO_TERM ? missing : column.termOf(number);
                hash = DistinctCounter.hashOf(term.bytes, term.offset, term.length);
                if (isBuilt) {
                    built.setOpaque(number, hash);
                }
            }
            return hash;
        }
    }
}
