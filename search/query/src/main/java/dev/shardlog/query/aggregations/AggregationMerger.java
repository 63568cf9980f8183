package dev.shardlog.query.aggregations;

import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.query.hits.HitWriter;
import dev.shardlog.query.model.SearchMemory;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Adds up what the indexers found for the aggregations of one search, and words it. */
public final class AggregationMerger {

    /** An object with a few members: its nodes, and their text. */
    private static final int OBJECT_BYTES = 512;

    private static final int STATS_BYTES = 1024;
    private static final int SUM_BYTES = 256;

    /** Writing a bucket is so much dearer than adding one up. */
    private static final int WRITING_TIMES = 4;

    final HitWriter hits;
    private final boolean typedKeys;
    private final SearchMemory.Reservation memory;
    private int buckets;

    /** How many aggregations the one being written lies within. */
    private int depth = -1;

    /** For each aggregation in doubt, the one that would settle it. */
    private final IdentityHashMap<Aggregation.Shape, Aggregation.Shape> settling = new IdentityHashMap<>(2);

    private final BitSet doubtedParts = new BitSet();
    private boolean doubtedWithin;

    /** How many documents of the buckets around the one being written may lie in parts that have left those out. */
    private long unseen;

    public AggregationMerger(boolean typedKeys, HitWriter hits, SearchMemory.Reservation memory) {
        this.hits = hits;
        this.memory = memory;
        this.typedKeys = typedKeys;
    }

    /** Null unless more buckets could change what was written for these aggregations, from so many parts. */
    public @Nullable Recount recount(List<Aggregation> aggregations, int parts) {
        if (settling.isEmpty()) {
            return null;
        }
        // One within another has other values in doubt for each bucket, and not every part has that bucket.
        if (doubtedWithin) {
            return Recount.thorough(aggregations, parts);
        }
        return new Recount(
                aggregations.stream()
                        .map(each -> new Aggregation(
                                each.name(),
                                settling.getOrDefault(each.shape(), each.shape()),
                                each.children(),
                                each.meta()))
                        .toList(),
                doubtedParts);
    }

    /** @param parts the places, among those that {@code shape} was given to merge, of those that must count {@code better} */
    void doubt(Aggregation.Shape shape, Aggregation.Shape better, BitSet parts) {
        settling.put(shape, better);
        doubtedParts.or(parts);
        doubtedWithin |= depth > 0;
    }

    /** @param parts for each part, a result for each aggregation */
    public void write(ObjectNode into, List<Aggregation> aggregations, List<List<Partial>> parts) {
        depth++;
        for (int i = 0; i < aggregations.size(); i++) {
            Aggregation aggregation = aggregations.get(i);
            List<Partial> results = at(i, parts);
            String type = aggregation.shape().type();
            long sumBytes = Buckets.countAmong(results) * SUM_BYTES;
            memory.add((type.equals("stats") ? STATS_BYTES : OBJECT_BYTES) + sumBytes);
            countText(aggregation.name());
            ObjectNode json = into.putObject((typedKeys ? type + "#" : "") + aggregation.name());
            if (aggregation.meta() != null) {
                countText(aggregation.meta());
                json.putRawValue("meta", new RawValue(aggregation.meta()));
            }
            aggregation.shape().merge(this, json, aggregation.children(), results);
            memory.add(-sumBytes);
        }
        depth--;
    }

    void countObjects(int count) {
        memory.add((long) OBJECT_BYTES * count);
    }

    /** A string is shared, but each place where it is written takes its bytes, twice over. */
    void countText(@Nullable String text) {
        memory.add(text == null ? 0 : 6L * text.length());
    }

    /** About how many buckets {@link #write} will handle; {@link Integer#MAX_VALUE} if that is not easily told. */
    public static long bucketsIn(List<Aggregation> aggregations, List<List<Partial>> parts) {
        double buckets = 0;
        for (int i = 0; i < aggregations.size(); i++) {
            Aggregation aggregation = aggregations.get(i);
            if (!aggregation.children().isEmpty()) {
                return Integer.MAX_VALUE;
            }
            List<Partial> results = at(i, parts);
            buckets += Buckets.countAmong(results)
                    + WRITING_TIMES * (1 + aggregation.shape().bucketsToWrite(results));
        }
        return buckets < Integer.MAX_VALUE ? (long) buckets : Integer.MAX_VALUE;
    }

    /** Adds a bucket to an array of them, or under its key to an object. */
    static ObjectNode addBucket(JsonNode list, String key) {
        return list instanceof ArrayNode array ? array.addObject() : ((ObjectNode) list).putObject(key);
    }

    /** Writes the count of a bucket, and the aggregations within it. */
    void fill(ObjectNode bucket, List<Aggregation> children, MergedBucket sum) {
        if (++buckets > Aggregation.MAX_BUCKETS) {
            throw Aggregation.tooManyBuckets();
        }
        memory.add(OBJECT_BYTES);
        write(bucket.put("doc_count", sum.documents), children, sum.children);
    }

    /** The same for a bucket that may lack so many more documents than those around it do. */
    void fill(ObjectNode bucket, List<Aggregation> children, MergedBucket sum, long lacking) {
        unseen += lacking;
        fill(bucket, children, sum);
        unseen -= lacking;
    }

    /** The same for the bucket of the nested objects of those in hand, each of which may have as many as a document can. */
    void fillNested(ObjectNode bucket, List<Aggregation> children, MergedBucket sum) {
        fill(bucket, children, sum, Math.min(unseen, Integer.MAX_VALUE) * (NestedObjects.MOST - 1));
    }

    long unseen() {
        return unseen;
    }

    static List<Partial> at(int aggregation, List<List<Partial>> parts) {
        return parts.stream().map(part -> part.get(aggregation)).toList();
    }
}
