package dev.shardlog.query.aggregations;

import dev.shardlog.runtime.WireName;
import java.util.List;

/** What some documents give for a metric. */
@WireName("Stats")
public record Stats(long count, double min, double max, double sum) implements Partial {
    static final Stats NOTHING = new Stats(0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0);

    private Stats plus(Stats other) {
        return new Stats(count + other.count, Math.min(min, other.min), Math.max(max, other.max), sum + other.sum);
    }

    static Stats of(List<Partial> parts) {
        if (!parts.isEmpty() && parts.getFirst() instanceof Distinct) {
            return new Stats(DistinctCounter.countOf(parts), 0, 0, 0);
        }
        if (!parts.isEmpty() && parts.getFirst() instanceof Buckets) {
            long documents = Buckets.among(parts)
                    .flatMap(part -> part.buckets().stream())
                    .mapToLong(Buckets.Bucket::documents)
                    .sum();
            return new Stats(documents, 0, 0, 0);
        }
        Stats all = NOTHING;
        for (Partial part : parts) {
            all = part instanceof Stats summary ? all.plus(summary) : all;
        }
        return all;
    }
}
