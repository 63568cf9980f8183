package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts documents into buckets by the values of a column.
 *
 * @param classing agrees with the grouping
 */
record Bucketing(
        Aggregator aggregator,
        SearchColumn column,
        @Nullable Key missing,
        Grouping grouping,
        Classing classing) {
    static final int BUCKET_BYTES = 128;

    /** Opening a segment's column costs about as much as counting this many documents by it. */
    static final int COST_OF_OPENING = 128;

    /** Fewer of a segment's documents are looked up sooner than those are found that have the field. */
    private static final int FEW = 64;

    private record HavingKey(String field, boolean hasTerms) {}

    /** A bucket, by its number in a {@link Grouping}. */
    record Chosen(int number, Bucket counted) {}

    Buckets everyBucket(List<Aggregation> children, Matches docs) throws IOException {
        Counts counts = count(docs);
        aggregator.budget.countBuckets(grouping.size());
        List<Chosen> all = new ArrayList<>(grouping.size());
        for (int number = 0; number < grouping.size(); number++) {
            all.add(choose(number, counts.of(number)));
        }
        return Buckets.of(descend(all, children, docs));
    }

    Chosen choose(int number, int count) {
        return new Chosen(number, new Bucket(grouping.keyOf(number), count, List.of()));
    }

    Counts newCounts(long documents) {
        return new Counts(grouping, documents, aggregator.budget);
    }

    Counts count(Matches docs) throws IOException {
        if (column.hasTerms()) {
            return new KeywordFacets(List.of(this), KeywordFacets.isRestless(this)).count(docs)[0];
        }
        NumberCodes.Recipe recipe = new NumberCodes.Recipe(
                aggregator.scope.index(),
                new SearchColumn(column.path(), column.type(), column.floatIn(), column.mixedIn()),
                missing,
                classing);
        List<NumberCounter> shares = aggregator.workers.run(
                docs.parts(),
                grouping.isShared() ? docs.count() : 0,
                () -> new NumberCounter(this, recipe, docs.count()),
                (part, share) -> share.count(part));
        Counts all = shares.getFirst().finish();
        for (NumberCounter other : shares.subList(1, shares.size())) {
            all.absorb(other.finish());
        }
        return all;
    }

    void countByValues(Matches.Part part, Counts counts) throws IOException {
        FieldReader values = aggregator.open(part, column, missing);
        Grouping.Grouper grouper = grouping.open(part.segment(), values::column);
        read(part, values, batch -> counts.add(grouper.group(batch)));
    }

    /** The same for some rising documents, whose work has been counted. */
    void countByValues(SearchedSegment segment, int[] docs, int count, Counts counts) throws IOException {
        FieldReader values = FieldReader.of(segment, aggregator.scope.index(), column, missing);
        Grouping.Grouper grouper = grouping.open(segment, values::column);
        values.read(docs, count, batch -> counts.add(grouper.group(batch)));
    }

    /** Where few documents have the field, as with an attribute of one kind of product, the others are not looked up. */
    private void read(Matches.Part part, FieldReader values, IOConsumer<Entries> batches) throws IOException {
        Column own = values.column().column();
        FixedBitSet having = part.count() >= FEW
                        && values.isDirect()
                        && own.isSparse()
                        && own.changed().count() == 0
                ? part.segment()
                        .cached(
                                new HavingKey(own.built().field(), own.hasTerms()),
                                own::builtHaving,
                                FixedBitSet::ramBytesUsed)
                : null;
        Window window = Window.ofThread();
        for (Matches.Run run : part.runs()) {
            if (having == null) {
                aggregator.read(values, run, window, batches);
            } else {
                run.into(window).retain(having);
                aggregator.read(values, window.docs(), window.size(), batches);
            }
        }
    }

    List<Bucket> descend(List<Chosen> chosen, List<Aggregation> children, Matches docs) throws IOException {
        List<Bucket> done = new ArrayList<>(chosen.size());
        if (children.isEmpty()) {
            long bytes = 0;
            for (Chosen bucket : chosen) {
                done.add(bucket.counted());
                bytes += BUCKET_BYTES + bucket.counted().key().termBytes();
            }
            aggregator.budget.keep(bytes);
            return done;
        }
        List<Matches> within = divide(chosen, docs);
        aggregator.enclosing++;
        for (Chosen bucket : chosen) {
            done.add(aggregator.finish(
                    bucket.counted().key(), bucket.counted().documents(), children, within.get(done.size())));
        }
        aggregator.enclosing--;
        return done;
    }

    /** The documents of each chosen bucket. */
    private List<Matches> divide(List<Chosen> chosen, Matches docs) throws IOException {
        aggregator.budget.hold(2L * BUCKET_BYTES * chosen.size());
        Window window = new Window();
        IntIntHashMap places = new IntIntHashMap(chosen.size());
        List<Matches> within = new ArrayList<>();
        List<IntArrayList> pending = new ArrayList<>();
        for (Chosen bucket : chosen) {
            places.put(bucket.number(), within.size());
            within.add(new Matches(aggregator.budget::hold));
            pending.add(new IntArrayList());
        }
        for (Matches.Part part : docs.parts()) {
            FieldReader values = aggregator.open(part, column, missing);
            Grouping.Grouper grouper = grouping.open(part.segment(), values::column);
            for (Matches.Run run : part.runs()) {
                long heldBefore = aggregator.budget.heldBytes();
                aggregator.read(values, run, window, batch -> {
                    Entries grouped = grouper.group(batch);
                    long added = 0;
                    for (int i = 0; i < grouped.size; i++) {
                        int place = places.getOrDefault((int) grouped.values[i], -1);
                        if (place >= 0) {
                            pending.get(place).add(grouped.docs[i]);
                            added++;
                        }
                    }
                    aggregator.budget.hold(Integer.BYTES * added);
                });
                aggregator.budget.hold(heldBefore - aggregator.budget.heldBytes());
                for (int place = 0; place < within.size(); place++) {
                    IntArrayList found = pending.get(place);
                    if (!found.isEmpty()) {
                        window.reset(run.base(), run.end()).set(found.buffer, 0, found.size());
                        within.get(place).add(part.segment(), window);
                        pending.set(place, new IntArrayList());
                    }
                }
            }
        }
        return within;
    }
}
