package dev.shardlog.query.model;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.Aggregation.Bucket;
import dev.shardlog.query.model.Aggregation.Figure;
import dev.shardlog.query.model.Aggregation.Partial;
import dev.shardlog.query.model.Aggregation.Summary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds up what the indexers found for the aggregations of one search, and words it. */
public final class AggregationMerger {
    /** A bucket, with what each part gave for the aggregations within it. */
    private static final class Sum {
        static final Sum NOTHING = new Sum();

        long documents;

        /** The sum of the errors of the parts that have this bucket, and so cannot have left it out. */
        long knownError;

        final List<List<Partial>> children = new ArrayList<>();
    }

    /** An object with a few members: its nodes, and their text. */
    private static final int OBJECT_BYTES = 512;

    private static final int STATS_BYTES = 1024;
    private static final int SUM_BYTES = 256;

    /** Writing a bucket is so much dearer than adding one up. */
    private static final int WRITING_TIMES = 4;

    private final boolean typedKeys;
    private final SearchMemory.Reservation memory;
    private int buckets;
    private boolean improvable;

    public AggregationMerger(boolean typedKeys, SearchMemory.Reservation memory) {
        this.memory = memory;
        this.typedKeys = typedKeys;
    }

    /** Whether the buckets that a thorough search would add could change what was written. */
    public boolean isImprovable() {
        return improvable;
    }

    /** @param parts for each part, a result for each aggregation */
    public void write(ObjectNode into, List<Aggregation> aggregations, List<List<Partial>> parts) {
        for (int i = 0; i < aggregations.size(); i++) {
            Aggregation aggregation = aggregations.get(i);
            List<Partial> results = at(i, parts);
            boolean stats = aggregation.shape() instanceof Aggregation.Metric metric && metric.figure() == null;
            long sumBytes = results.stream()
                            .mapToLong(result -> result.buckets().size())
                            .sum()
                    * SUM_BYTES;
            memory.add((stats ? STATS_BYTES : OBJECT_BYTES) + textBytes(aggregation.name()) + sumBytes);
            ObjectNode json = into.putObject((typedKeys ? typeOf(aggregation.shape()) + "#" : "") + aggregation.name());
            Map<Key, Sum> sums = sum(results);
            List<Aggregation> children = aggregation.children();
            switch (aggregation.shape()) {
                case Aggregation.Terms terms -> terms(json, terms, children, results, sums);
                case Aggregation.Ranges ranges -> ranges(json, ranges, children, sums);
                case Aggregation.Histogram histogram -> histogram(json, histogram, children, new TreeMap<>(sums));
                case Aggregation.Filter _ -> fill(json, children, sums.getOrDefault(Key.of(0), Sum.NOTHING));
                case Aggregation.Metric metric -> metric(json, metric, summarize(results));
            }
            memory.add(-sumBytes);
        }
    }

    /** A string is shared, but each place where it is written takes its bytes, twice over. */
    private static long textBytes(@Nullable String text) {
        return text == null ? 0 : 6L * text.length();
    }

    /**
     * About how many buckets {@link #write} will handle; {@link Integer#MAX_VALUE} if that is not easily told. A histogram
     * can grow from nothing.
     */
    public static long bucketsIn(List<Aggregation> aggregations, List<List<Partial>> parts) {
        double buckets = 0;
        for (int i = 0; i < aggregations.size(); i++) {
            Aggregation aggregation = aggregations.get(i);
            if (!aggregation.children().isEmpty()) {
                return Integer.MAX_VALUE;
            }
            List<Partial> results = at(i, parts);
            buckets += WRITING_TIMES
                    + results.stream()
                            .mapToInt(result -> result.buckets().size())
                            .sum();
            buckets += WRITING_TIMES
                    * switch (aggregation.shape()) {
                        case Aggregation.Terms terms -> terms.size();
                        case Aggregation.Ranges ranges -> ranges.spans().size();
                        case Aggregation.Histogram histogram -> {
                            DoubleSummaryStatistics steps = stepsOf(histogram, results);
                            yield Math.max(0, steps.getMax() - steps.getMin());
                        }
                        case Aggregation.Filter _, Aggregation.Metric _ -> 0;
                    };
        }
        return buckets < Integer.MAX_VALUE ? (long) buckets : Integer.MAX_VALUE;
    }

    /** The steps of a histogram's buckets, and of those bounds that it is extended to. */
    private static DoubleSummaryStatistics stepsOf(Aggregation.Histogram histogram, List<Partial> results) {
        DoubleSummaryStatistics steps = new DoubleSummaryStatistics();
        DoubleStream.of(histogram.least(), histogram.greatest())
                .filter(Double::isFinite)
                .forEach(bound -> steps.accept(histogram.stepOf(bound, DoubleUnaryOperator.identity())));
        for (Partial result : results) {
            result.buckets()
                    .forEach(bucket -> steps.accept(Values.real(bucket.key().number())));
        }
        return steps;
    }

    private static Map<Key, Sum> sum(List<Partial> results) {
        Map<Key, Sum> sums = HashMap.newHashMap(
                results.isEmpty() ? 0 : 2 * results.getFirst().buckets().size());
        for (Partial result : results) {
            for (Bucket bucket : result.buckets()) {
                Sum sum = sums.computeIfAbsent(bucket.key(), key -> new Sum());
                sum.documents += bucket.documents();
                sum.knownError += result.error();
                if (!bucket.children().isEmpty()) {
                    sum.children.add(bucket.children());
                }
            }
        }
        return sums;
    }

    private void terms(
            ObjectNode json,
            Aggregation.Terms terms,
            List<Aggregation> children,
            List<Partial> results,
            Map<Key, Sum> sums) {
        Comparator<Bucket> order = Aggregation.Terms.comparing(terms.order());
        PriorityQueue<Bucket> first = new PriorityQueue<>(order.reversed());
        sums.forEach((key, sum) -> {
            if (sum.documents >= terms.minDocuments()) {
                Bucket bucket = forOrdering(key, sum, children.size());
                if (first.size() < terms.size()) {
                    first.add(bucket);
                } else if (!first.isEmpty() && order.compare(bucket, first.element()) < 0) {
                    first.remove();
                    first.add(bucket);
                }
            }
        });
        List<Bucket> shown = first.stream().sorted(order).toList();
        long error = terms.keepsCommonest()
                ? results.stream().mapToLong(Partial::error).sum()
                : 0;
        boolean settled = error == 0 || isSettled(terms, shown, sums, error);
        improvable |= !settled && terms.canAskForMore();
        long all = results.stream().mapToLong(Partial::otherDocuments).sum()
                + sums.values().stream().mapToLong(sum -> sum.documents).sum();
        json.put("doc_count_error_upper_bound", settled ? 0 : error);
        json.put(
                "sum_other_doc_count",
                all - shown.stream().mapToLong(Bucket::documents).sum());
        ArrayNode list = json.putArray("buckets");
        for (Bucket bucket : shown) {
            memory.add(textBytes(bucket.key().term()));
            ObjectNode element = list.addObject().set("key", terms.column().render(bucket.key()));
            terms.column().putReadable(element, "key", bucket.key().number());
            fill(element, children, requireNonNull(sums.get(bucket.key())));
        }
    }

    /** Whether every bucket that is shown is complete, and no other could reach the last of them. */
    private static boolean isSettled(Aggregation.Terms terms, List<Bucket> shown, Map<Key, Sum> sums, long error) {
        long bar = shown.size() == terms.size() ? shown.getLast().documents() : terms.minDocuments();
        return error < bar
                && sums.values().stream()
                        .allMatch(sum -> sum.knownError == error || sum.documents + error - sum.knownError < bar);
    }

    private static Bucket forOrdering(Key key, Sum sum, int children) {
        return new Bucket(
                key,
                sum.documents,
                children == 0
                        ? List.of()
                        : IntStream.range(0, children)
                                .mapToObj(child -> new Partial(List.of(), 0, 0, summarize(at(child, sum.children))))
                                .toList());
    }

    private void ranges(ObjectNode json, Aggregation.Ranges ranges, List<Aggregation> children, Map<Key, Sum> sums) {
        JsonNode list = ranges.keyed() ? json.putObject("buckets") : json.putArray("buckets");
        for (int i = 0; i < ranges.spans().size(); i++) {
            Aggregation.Span span = ranges.spans().get(i);
            memory.add(textBytes(span.label()));
            ObjectNode element = add(list, span.label());
            if (!ranges.keyed()) {
                element.put("key", span.label());
            }
            if (Double.isFinite(span.from())) {
                element.put("from", span.from());
            }
            if (Double.isFinite(span.to())) {
                element.put("to", span.to());
            }
            fill(element, children, sums.getOrDefault(Key.of(i), Sum.NOTHING));
        }
    }

    private void histogram(
            ObjectNode json, Aggregation.Histogram histogram, List<Aggregation> children, NavigableMap<Key, Sum> sums) {
        if (histogram.minDocuments() == 0) {
            double first = histogram.stepOf(histogram.least(), DoubleUnaryOperator.identity());
            double last = histogram.stepOf(histogram.greatest(), DoubleUnaryOperator.identity());
            if (!sums.isEmpty()) {
                first = Math.min(first, Values.real(sums.firstKey().number()));
                last = Math.max(last, Values.real(sums.lastKey().number()));
            }
            if (last - first >= Aggregation.MAX_BUCKETS || Double.isNaN(last - first)) {
                throw Aggregation.tooManyBuckets();
            }
            for (int step = 0; step <= last - first; step++) {
                sums.putIfAbsent(Key.ofReal(first + step), Sum.NOTHING);
            }
        }
        JsonNode list = histogram.keyed() ? json.putObject("buckets") : json.putArray("buckets");
        sums.forEach((step, sum) -> {
            if (sum.documents >= histogram.minDocuments()) {
                double key = histogram.edgeOf(Values.real(step.number()));
                fill(add(list, Double.toString(key)).put("key", key), children, sum);
            }
        });
    }

    private static ObjectNode add(JsonNode list, String key) {
        return list instanceof ArrayNode array ? array.addObject() : ((ObjectNode) list).putObject(key);
    }

    private void fill(ObjectNode bucket, List<Aggregation> children, Sum sum) {
        if (++buckets > Aggregation.MAX_BUCKETS) {
            throw Aggregation.tooManyBuckets();
        }
        memory.add(OBJECT_BYTES);
        write(bucket.put("doc_count", sum.documents), children, sum.children);
    }

    private static void metric(ObjectNode json, Aggregation.Metric metric, Summary summary) {
        for (Figure figure : metric.figure() == null ? List.of(Figure.values()) : List.of(metric.figure())) {
            String name = metric.figure() == null ? Json.label(figure) : "value";
            if (figure == Figure.COUNT) {
                json.put(name, summary.count());
            } else if (summary.count() == 0 && figure != Figure.SUM) {
                json.putNull(name);
            } else {
                json.put(name, figure.of(summary));
                if (summary.count() > 0 || metric.figure() != null) {
                    metric.column().putReadable(json, name, figure.of(summary), metric.figure() == null);
                }
            }
        }
    }

    private static Summary summarize(List<Partial> results) {
        return results.stream()
                .flatMap(result -> Stream.ofNullable(result.summary()))
                .reduce(Summary.NOTHING, Summary::plus);
    }

    private static List<Partial> at(int aggregation, List<List<Partial>> parts) {
        return parts.stream().map(part -> part.get(aggregation)).toList();
    }

    private static String typeOf(Aggregation.Shape shape) {
        return switch (shape) {
            case Aggregation.Terms terms ->
                terms.column().hasTerms() ? "sterms" : terms.column().isReal() ? "dterms" : "lterms";
            case Aggregation.Ranges _ -> "range";
            case Aggregation.Histogram _ -> "histogram";
            case Aggregation.Filter _ -> "filter";
            case Aggregation.Metric metric ->
                switch (metric.figure()) {
                    case null -> "stats";
                    case COUNT -> "value_count";
                    case Figure figure -> Json.label(figure);
                };
        };
    }
}
