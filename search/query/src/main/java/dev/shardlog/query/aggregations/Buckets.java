package dev.shardlog.query.aggregations;

import dev.shardlog.query.model.Key;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.stream.Stream;

/**
 * What some documents give for an aggregation that groups them.
 *
 * @param otherDocuments the sum of the buckets that were left out
 * @param error the most documents that a bucket which was left out can have
 */
@WireName("Buckets")
public record Buckets(List<Bucket> buckets, long otherDocuments, long error) implements Partial {
    public record Bucket(Key key, long documents, List<Partial> children) {}

    public static Buckets of(List<Bucket> buckets) {
        return new Buckets(buckets, 0, 0);
    }

    static Stream<Buckets> among(List<Partial> parts) {
        return parts.stream().filter(Buckets.class::isInstance).map(Buckets.class::cast);
    }

    static long countAmong(List<Partial> parts) {
        return among(parts).mapToLong(part -> part.buckets.size()).sum();
    }
}
