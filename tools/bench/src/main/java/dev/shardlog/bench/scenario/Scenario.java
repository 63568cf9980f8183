package dev.shardlog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.Op;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A scenario file. Times are seconds after the preload, sizes are bytes, and rates are per second.
 *
 * @param cluster options of {@code up}, with {@code _} for {@code -}
 * @param settings those of {@code set}, for a cluster that the run starts
 * @param catalog null for products of random filler
 * @param sizes by operation
 */
public record Scenario(
        String name,
        long seed,
        double durationS,
        Map<String, Object> cluster,
        Map<String, String> settings,
        @Nullable ObjectStore objectStore,
        Curve rate,
        Keys keys,
        @Nullable Products catalog,
        Map<String, Size> sizes,
        List<Producers> producers,
        @Nullable Queries queries,
        List<Reader> consumers,
        List<Event> timeline,
        List<Check> checks) {

    public Scenario {
        name = Objects.requireNonNullElse(name, "scenario");
        cluster = Objects.requireNonNullElse(cluster, Map.of());
        settings = Objects.requireNonNullElse(settings, Map.of());
        consumers = Objects.requireNonNullElse(consumers, List.of());
        timeline = Objects.requireNonNullElse(timeline, List.of());
        checks = Objects.requireNonNullElse(checks, List.of());
        Rules.positive(durationS, "duration_s");
        Rules.present(rate, "rate");
        Rules.present(keys, "keys");
        Rules.present(sizes, "sizes");
        Rules.present(producers, "producers");
        Rules.sumToOne(producers.stream().map(Producers::share).toList(), "the producers' shares");
        sizes.keySet().forEach(Op::labelled);
        for (Producers group : producers) {
            for (Map.Entry<String, Double> op : group.mix().entrySet()) {
                Rules.that(
                        op.getValue() == 0 || op.getKey().equals("delete") || sizes.containsKey(op.getKey()),
                        "sizes has no '" + op.getKey() + "', which producers '" + group.name() + "' send");
            }
        }
        Rules.that(
                catalog != null
                        || queries == null
                        || queries.mix().sorted()
                                        + queries.mix().facets()
                                        + queries.mix().shop()
                                == 0,
                "sorted, facets and shop queries need the retail catalog");
        Rules.distinct(consumers.stream().map(Reader::name).toList(), "consumer");
        Rules.distinct(timeline.stream().map(Event::id).toList(), "event");
        Rules.references(timeline, checks);
    }

    /** The same, with the rates of writes and of queries multiplied. */
    public Scenario scaled(double factor) {
        Rules.that(factor > 0 && Double.isFinite(factor), "the scale must be a positive number");
        Queries asked = queries == null
                ? null
                : new Queries(queries.rate().times(factor), queries.timesBest(), queries.mix(), queries.flood());
        return new Scenario(
                name,
                seed,
                durationS,
                cluster,
                settings,
                objectStore,
                rate.times(factor),
                keys,
                catalog,
                sizes,
                producers,
                asked,
                consumers,
                timeline,
                checks);
    }

    /** Whether a check names this metric. */
    public boolean limits(Metric metric) {
        return checks.stream().anyMatch(check -> check.metric() == metric);
    }

    /** Whether its queries are meant to be more than the cluster can serve. */
    public boolean overloads() {
        return (queries != null && queries.timesBest() != null) || limits(Metric.QUERY_REFUSAL_P99_MS);
    }

    /** A lognormal delay. */
    public record Delay(double p50, double p99) {
        public Delay {
            Rules.that(p50 >= 0 && p99 >= p50, "a delay needs 0 <= p50 <= p99");
        }
    }

    /** What the bundled object store imposes on its requests. */
    public record ObjectStore(
            @Nullable Delay putMs,
            @Nullable Delay getMs,
            @Nullable Delay listMs,
            double extraMsPerMib,
            double errorFraction) {
        public ObjectStore {
            Rules.notNegative(extraMsPerMib, "extra_ms_per_mib");
            Rules.fraction(errorFraction, "error_fraction");
        }
    }

    /** A shard is drawn by the exponent {@code shardZipf}, then one of its keys by {@code zipf}. */
    public record Keys(
            int count,
            double preloadFraction,
            double zipf,
            double shardZipf,
            List<Hot> hot,
            @Nullable Quiet quiet) {
        public Keys {
            hot = Objects.requireNonNullElse(hot, List.of());
            Rules.positive(count, "count");
            Rules.fraction(preloadFraction, "preload_fraction");
            Rules.notNegative(zipf, "zipf");
            Rules.notNegative(shardZipf, "shard_zipf");
        }
    }

    /** A lognormal number of nested variants for each product. */
    public record Variants(double median, double sigma, int max) {
        public Variants {
            Rules.that(
                    median >= 1 && median <= max && max <= 1000, "median must be from 1 to max, and max at most 1000");
            Rules.notNegative(sigma, "sigma");
        }
    }

    /** The retail catalog. {@code sameTextFraction} of its upserts change only what a set or an add could. */
    public record Products(
            String kind, double sameTextFraction, @Nullable Variants variants) {
        public Products {
            Rules.that("retail".equals(kind), "kind must be retail");
            Rules.fraction(sameTextFraction, "same_text_fraction");
        }
    }

    /** For a while, a share of all writes goes to a few keys of a few shards. */
    public record Hot(double fromS, double toS, Shards shards, int keysPerShard, double share) {
        public Hot {
            Rules.period(fromS, toS);
            Rules.present(shards, "shards");
            Rules.positive(keysPerShard, "keys_per_shard");
            Rules.fraction(share, "share");
        }
    }

    /** Shards that get only a trickle. */
    public record Quiet(
            Shards shards,
            @JsonProperty("writes_per_s_each") double writesPerSEach) {
        public Quiet {
            Rules.present(shards, "shards");
            Rules.notNegative(writesPerSEach, "writes_per_s_each");
        }
    }

    /** A lognormal size. */
    public record Size(double median, double sigma, int min, int max) {
        public Size {
            Rules.positive(median, "median");
            Rules.notNegative(sigma, "sigma");
            Rules.that(
                    min >= 0 && min <= max && max > 0 && max <= Limits.DOCUMENT_BYTES,
                    "a size needs 0 <= min <= max <= " + Limits.DOCUMENT_BYTES);
        }

        public int draw(RandomGenerator random) {
            return (int) Math.clamp(sigma == 0 ? median : median * Math.exp(sigma * random.nextGaussian()), min, max);
        }
    }

    /**
     * A group of like producers.
     *
     * @param meanLifeS how long one lives before a new one replaces it; 0 for ever
     * @param crashFraction of the lives that end, those that abandon their unacknowledged writes
     */
    public record Producers(
            String name,
            int count,
            double share,
            int batch,
            Map<String, Double> mix,
            long timeoutMs,
            long backoffMs,
            long backoffMaxMs,
            boolean jitter,
            double resendAckedFraction,
            double meanLifeS,
            double crashFraction) {
        public Producers {
            name = Objects.requireNonNullElse(name, "producers");
            Rules.positive(count, "count");
            Rules.fraction(share, "share");
            Rules.that(batch > 0 && batch <= Limits.REQUEST_WRITES, "batch must be 1 to " + Limits.REQUEST_WRITES);
            Rules.present(mix, "mix");
            mix.keySet().forEach(Op::labelled);
            Rules.sumToOne(mix.values(), "the mix");
            Rules.positive((double) timeoutMs, "timeout_ms");
            Rules.that(backoffMs >= 0 && backoffMaxMs >= backoffMs, "producers need 0 <= backoff_ms <= backoff_max_ms");
            Rules.fraction(resendAckedFraction, "resend_acked_fraction");
            Rules.notNegative(meanLifeS, "mean_life_s");
            Rules.fraction(crashFraction, "crash_fraction");
        }
    }

    /** @param timesBest raises the rate to this multiple of the most that have been answered in a second so far */
    public record Queries(
            Curve rate,
            @Nullable Curve timesBest,
            QueryMix mix,
            @Nullable Flood flood) {
        public Queries {
            Rules.present(rate, "rate");
            Rules.present(mix, "mix");
        }
    }

    /** Another token keeps so many copies of one search unanswered. */
    public record Flood(double fromS, double toS, int connections, String search) {
        public Flood {
            Rules.period(fromS, toS);
            Rules.that(connections > 0 && connections <= 10_000, "'connections' must be from 1 to 10000");
            Rules.present(search, "search");
        }
    }

    public record QueryMix(
            double get, double readOwnWrite, double filter, double text, double sorted, double facets, double shop) {
        public QueryMix {
            Rules.sumToOne(List.of(get, readOwnWrite, filter, text, sorted, facets, shop), "the mix");
        }

        public double share(SearchKind kind) {
            return switch (kind) {
                case FILTER -> filter;
                case TEXT -> text;
                case SORTED -> sorted;
                case FACETS -> facets;
                case SHOP -> shop;
            };
        }
    }

    /**
     * An outside consumer of the log.
     *
     * @param shards the only ones that it reads and holds back; all if absent
     */
    public record Reader(
            String name,
            double joinsAtS,
            List<Lag> lag,
            @Nullable Shards shards) {
        public Reader {
            lag = Objects.requireNonNullElse(lag, List.of());
            Rules.that(name != null && name.matches("[\\w.-]+"), "a name of letters, digits, _, . and - is required");
            Rules.notNegative(joinsAtS, "joins_at_s");
        }

        public List<Integer> shardsWithin(int count) {
            return shards == null ? IntStream.range(0, count).boxed().toList() : shards.within(count);
        }
    }

    /** A period in which a consumer reads at {@code speed} times the write rate. */
    public record Lag(double fromS, double toS, double speed) {
        public Lag {
            Rules.period(fromS, toS);
            Rules.notNegative(speed, "speed");
        }
    }

    /** What a check's value is divided by, so that its limit holds on machines of any speed. */
    public record Baseline(Metric metric, double fromS, double toS) {
        public Baseline {
            Rules.present(metric, "metric");
            Rules.period(fromS, toS);
        }
    }

    /** A limit on a metric, over the writes due in a period or over one event. */
    public record Check(
            Metric metric,
            @Nullable Double atMost,
            @Nullable Double atLeast,
            @Nullable Double fromS,
            @Nullable Double toS,
            @Nullable String event,
            boolean spareFaulted,
            @Nullable Baseline dividedBy) {
        public Check {
            Rules.present(metric, "metric");
            Rules.that(atMost != null || atLeast != null, "'at_most' or 'at_least' is missing");
            if (fromS != null && toS != null) {
                Rules.period(fromS, toS);
            }
        }

        /** NaN is within no limit. */
        public boolean allows(double value) {
            return (atMost == null || value <= atMost) && (atLeast == null || value >= atLeast);
        }
    }
}
