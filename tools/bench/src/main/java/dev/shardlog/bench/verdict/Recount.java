package dev.shardlog.bench.verdict;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Holds one answer against the replayed documents that match its search. Those may be of only some of the shards. */
final class Recount {
    /** An aggregation, with the matches by the key of their term, or by their bucket's number if it has an interval. */
    private record Facet(String name, String field, double interval, int size, Map<Long, Long> counts) {
        void count(HashedDocument document) {
            long[] keys = interval == 0
                    ? document.keys(field)
                    : new long[] {(long) Math.floor(document.number(field.hashCode()) / interval)};
            for (long key : keys) {
                counts.merge(key, 1L, Long::sum);
            }
        }
    }

    private final Question question;
    private final JsonNode answer;
    private final List<Facet> facets = new ArrayList<>();
    /** The fingerprints of the hits that no matching document has accounted for yet, by id. */
    private final Map<String, Long> unmet = new TreeMap<>();

    private double lastSortValue = Double.NEGATIVE_INFINITY;
    private long total;
    private Optional<String> flaw;

    /** {@code replayed} tells whether an id is of a shard whose documents will be given. */
    Recount(Question question, JsonNode answer, Predicate<String> replayed) {
        this.question = question;
        this.answer = answer;
        this.flaw = question.flawIn(answer);
        for (JsonNode hit : answer.path("hits").path("hits")) {
            String id = hit.path("_id").asString("");
            HashedDocument source = HashedDocument.ofHit(hit);
            if (replayed.test(id)) {
                unmet.put(id, source.fingerprint());
            }
            if (question.isSorted()) {
                lastSortValue = question.sortValue(source);
            }
        }
        question.aggregations().forEachEntry((name, aggregation) -> {
            JsonNode spec = aggregation.path(aggregation.has("terms") ? "terms" : "histogram");
            facets.add(new Facet(
                    name,
                    spec.path("field").asString(),
                    spec.path("interval").asDouble(0),
                    spec.path("size").asInt(0),
                    new HashMap<>()));
        });
    }

    /** Takes a document that matches. */
    void take(String id, HashedDocument document) {
        total++;
        facets.forEach(facet -> facet.count(document));
        Long listed = unmet.remove(id);
        if (listed != null && listed != document.fingerprint()) {
            fail("the source of " + id + " differs from the replay");
        } else if (listed == null && question.isSorted() && question.sortValue(document) < lastSortValue) {
            fail(id + " is missing from the hits");
        }
    }

    /** What the documents that were given prove wrong, whatever other shards hold. */
    Optional<String> flaw() {
        unmet.keySet().forEach(id -> fail(id + " is no match in the replay"));
        for (Facet facet : facets) {
            if (facet.interval() == 0) {
                Map<Long, Long> unlisted = new HashMap<>(facet.counts());
                long least = Long.MAX_VALUE;
                for (JsonNode bucket : buckets(facet)) {
                    unlisted.remove(HashedDocument.keyOf(bucket.path("key").asString("")));
                    if (count(bucket) > least) {
                        fail("the " + facet.name() + " are out of order");
                    }
                    least = count(bucket);
                }
                long most = buckets(facet).size() < facet.size() ? 0 : least;
                if (unlisted.values().stream().anyMatch(count -> count > most)) {
                    fail("one of the top " + facet.name() + " is missing");
                }
            }
        }
        return flaw;
    }

    /**
     * By how much the replay's counts exceed the answer's, for the total and each bucket where they differ. Of parts
     * that share the shards, only one may subtract the answer, and then their surpluses must cancel out.
     */
    Map<String, Long> surplus(boolean subtractAnswer) {
        long weight = subtractAnswer ? 1 : 0;
        Map<String, Long> surplus = new TreeMap<>(Map.of("total", total - weight * Question.totalIn(answer)));
        for (Facet facet : facets) {
            if (facet.interval() > 0) {
                facet.counts()
                        .forEach((number, count) ->
                                surplus.put(facet.name() + " " + (double) number * facet.interval(), count));
            }
            for (JsonNode bucket : buckets(facet)) {
                JsonNode key = bucket.path("key");
                String label =
                        facet.name() + " " + (facet.interval() > 0 ? String.valueOf(key.asDouble()) : key.asString(""));
                if (facet.interval() == 0) {
                    surplus.putIfAbsent(label, facet.counts().getOrDefault(HashedDocument.keyOf(key.asString("")), 0L));
                }
                surplus.merge(label, -weight * count(bucket), Long::sum);
            }
        }
        surplus.values().removeIf(count -> count == 0);
        return surplus;
    }

    private JsonNode buckets(Facet facet) {
        return answer.path("aggregations").path(facet.name()).path("buckets");
    }

    private static long count(JsonNode bucket) {
        return bucket.path("doc_count").asLong(-1);
    }

    private void fail(String how) {
        flaw = flaw.or(() -> Optional.of(how));
    }
}
