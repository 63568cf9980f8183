package dev.shardlog.query.aggregations;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A bucket for each value.
 *
 * @param candidates how many buckets each indexer returns at first
 * @param thoroughCandidates how many it returns if those did not settle the answer
 * @param sought values whose buckets each indexer returns besides, even if they are empty
 */
@WireName("Terms")
public record TermsAggregation(
        SearchColumn column,
        @Nullable Key missing,
        int size,
        int minDocuments,
        List<BucketOrder> order,
        int candidates,
        int thoroughCandidates,
        @Nullable TermFilter filter,
        List<Key> sought)
        implements Aggregation.Shape {
    private static final int THOROUGH_CANDIDATES = 20_000;

    /** Whether indexers keep their most frequent terms, so that the merged counts may be too low. */
    public boolean keepsCommonest() {
        return order.getFirst().by() == BucketOrder.By.COUNT && order.getFirst().descending();
    }

    /** Whether, in the {@link #roughOrder}, the greatest key comes first among equal counts. */
    public boolean breaksTiesByGreatestKey() {
        for (BucketOrder level : order) {
            if (level.by() != BucketOrder.By.COUNT) {
                return level.by() == BucketOrder.By.KEY && level.descending();
            }
        }
        return false;
    }

    /** Whether a recount follows if the candidates do not settle the answer. */
    public boolean canAskForMore() {
        return thoroughCandidates > candidates;
    }

    TermsAggregation withCandidates(int count) {
        return new TermsAggregation(
                column, missing, size, minDocuments, order, count, thoroughCandidates, filter, sought);
    }

    private TermsAggregation seeking(List<Key> keys) {
        return new TermsAggregation(
                column, missing, size, minDocuments, order, candidates, thoroughCandidates, filter, keys);
    }

    /** The order of buckets, as far as it is known without their children. */
    public Comparator<Bucket> roughOrder() {
        return comparing(order.stream()
                .takeWhile(level -> level.by() != BucketOrder.By.METRIC)
                .toList());
    }

    static Comparator<Bucket> comparing(List<BucketOrder> levels) {
        Comparator<Bucket> all = Comparator.comparing(Bucket::key);
        for (BucketOrder level : levels.reversed()) {
            Comparator<Bucket> first = level::compare;
            all = first.thenComparing(all);
        }
        return all;
    }

    static TermsAggregation parse(AggregationParser parser, JsonNode body, List<Aggregation> children) {
        Json.allow(
                "terms",
                body,
                "field",
                "missing",
                "size",
                "shard_size",
                "min_doc_count",
                "order",
                "shard_min_doc_count",
                "show_term_doc_count_error",
                "collect_mode",
                "execution_hint",
                "include",
                "exclude");
        Unsupported.unlessDefault(body, "shard_min_doc_count", "0");
        Unsupported.unlessDefault(body, "show_term_doc_count_error", "false");
        SearchColumn column = parser.columnOf(body);
        int size = Json.count(body, "size", 10);
        if (size == 0) {
            throw Failure.invalid("[size] of [terms] must be at least 1");
        }
        int minDocuments = Json.count(body, "min_doc_count", 1);
        List<BucketOrder> order = BucketOrder.parseAll(body, children);
        BucketOrder first =
                order.isEmpty() ? new BucketOrder(BucketOrder.By.COUNT, true, 0, Statistic.COUNT) : order.getFirst();
        // In any other order, no indexer can tell which of its buckets will be shown.
        boolean canChoose = first.by() == BucketOrder.By.KEY
                ? minDocuments <= 1
                : first.by() == BucketOrder.By.COUNT && first.descending();
        int usual = (int) Math.min(Integer.MAX_VALUE, 2L * size + 50);
        int candidates = Math.max(size, Json.count(body, "shard_size", usual));
        int thorough = body.has("shard_size") ? candidates : Math.max(candidates, THOROUGH_CANDIDATES);
        return new TermsAggregation(
                column,
                AggregationParser.missingOf(column, body),
                size,
                minDocuments,
                order.isEmpty() ? List.of(first) : order,
                canChoose ? candidates : Integer.MAX_VALUE,
                canChoose ? thorough : Integer.MAX_VALUE,
                TermFilter.parse(column, body),
                List.of());
    }

    @Override
    public String type() {
        return column.hasTerms() ? "sterms" : column.isReal() ? "dterms" : "lterms";
    }

    @Override
    public int mostBuckets() {
        return canAskForMore() ? candidates : size;
    }

    @Override
    public double bucketsToWrite(List<Partial> parts) {
        return size;
    }

    @Override
    public void merge(AggregationMerger merger, ObjectNode json, List<Aggregation> children, List<Partial> parts) {
        Map<Key, MergedBucket> sums = MergedBucket.byKey(parts);
        Comparator<Bucket> whole = comparing(order);
        boolean byCount = keepsCommonest();
        PriorityQueue<Bucket> first = new PriorityQueue<>(whole.reversed());
        sums.forEach((key, sum) -> {
            boolean isOut = byCount
                    && first.size() == size
                    && sum.documents < first.element().documents();
            if (sum.documents >= minDocuments && !isOut) {
                Bucket bucket = sum.forOrdering(key, order, children.size());
                if (first.size() < size) {
                    first.add(bucket);
                } else if (!first.isEmpty() && whole.compare(bucket, first.element()) < 0) {
                    first.remove();
                    first.add(bucket);
                }
            }
        });
        List<Bucket> shown = first.stream().sorted(whole).toList();
        long error = byCount ? Buckets.among(parts).mapToLong(Buckets::error).sum() : 0;
        // The answer is settled if every bucket that is shown is complete, and no other could reach the last of them.
        long bar = shown.size() == size ? shown.getLast().documents() : minDocuments;
        List<Key> doubtful = error == 0 || error >= bar ? List.of() : doubtful(sums, error, bar);
        boolean settled = error == 0 || (error < bar && doubtful.isEmpty());
        if (!settled && canAskForMore()) {
            merger.doubt(
                    this,
                    error < bar ? seeking(doubtful) : withCandidates(thoroughCandidates),
                    lacking(parts, doubtful));
        }
        long all = Buckets.among(parts).mapToLong(Buckets::otherDocuments).sum();
        for (MergedBucket sum : sums.values()) {
            all += sum.documents;
        }
        json.put("doc_count_error_upper_bound", (settled ? 0 : error) + merger.unseen());
        json.put(
                "sum_other_doc_count",
                all - shown.stream().mapToLong(Bucket::documents).sum());
        ArrayNode list = json.putArray("buckets");
        for (Bucket bucket : shown) {
            merger.countText(bucket.key().term());
            ObjectNode element = list.addObject().set("key", column.render(bucket.key()));
            column.putReadable(element, "key", bucket.key().number());
            MergedBucket sum = requireNonNull(sums.get(bucket.key()));
            merger.fill(element, children, sum, settled ? 0 : error - sum.knownError);
        }
    }

    /** The values that some part has left out, and that may reach the bar. */
    private static List<Key> doubtful(Map<Key, MergedBucket> sums, long error, long bar) {
        List<Key> keys = new ArrayList<>();
        sums.forEach((key, sum) -> {
            if (sum.knownError < error && sum.documents + error - sum.knownError >= bar) {
                keys.add(key);
            }
        });
        return keys;
    }

    /** The places of the parts that may have left out one of these values, or any value if there are none. */
    private static BitSet lacking(List<Partial> parts, List<Key> keys) {
        Set<Key> wanted = new HashSet<>(keys);
        BitSet places = new BitSet();
        for (int place = 0; place < parts.size(); place++) {
            Buckets part = (Buckets) parts.get(place);
            long known = part.buckets().stream()
                    .filter(bucket -> wanted.contains(bucket.key()))
                    .count();
            places.set(place, part.error() > 0 && (keys.isEmpty() || known < keys.size()));
        }
        return places;
    }
}
