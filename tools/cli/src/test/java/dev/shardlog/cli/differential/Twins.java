package dev.shardlog.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends each request to OpenSearch and to shardlog, and notes where their answers differ. */
final class Twins {
    /** What says how a server works, and not what it found. */
    private static final Set<String> INCIDENTAL =
            Set.of("took", "_shards", "terminated_early", "_seq_no", "_primary_term", "error", "meta");

    /** Scores are floats, and the two add them up in different orders. */
    private static final double SCORE_TOLERANCE = 2e-5;

    private static final double TOLERANCE = 1e-9;

    final Api theirs;
    final Api ours;
    private final List<String> differences = new ArrayList<>();
    private int requests;
    private int unanswered;

    Twins(Api theirs, Api ours) {
        this.theirs = theirs;
        this.ours = ours;
    }

    /** Compares the statuses and the bodies, apart from the wording of errors. Returns OpenSearch's answer. */
    Api.Answer send(String method, String path, String body) {
        return compare(method, path, body, (expected, actual) -> same("", expected, actual));
    }

    /** Like {@link #send}, but errors must also have the same types, in the items of a bulk too. */
    void sendTyped(String method, String path, String body) {
        compare(method, path, body, (expected, actual) -> {
            same("", expected, actual);
            if (!errorTypes(expected).equals(errorTypes(actual))) {
                throw differ("the errors' types", errorTypes(expected), errorTypes(actual));
            }
        });
    }

    private static List<String> errorTypes(JsonNode answer) {
        return answer.findValues("error").stream()
                .map(error -> error.path("type").asString(""))
                .toList();
    }

    /** The same for a search, where either server may order tied hits as it likes. */
    Api.Answer search(String path, ObjectNode request) {
        return compare(requests % 2 == 0 ? "POST" : "GET", path, request.toString(), (expected, actual) -> {
            same("", comparable(request, expected), comparable(request, actual));
            sameHits(path, request, expected.at("/hits/hits"), actual.at("/hits/hits"));
        });
    }

    private Api.Answer compare(String method, String path, String body, BiConsumer<JsonNode, JsonNode> check) {
        requests++;
        Api.Answer expected = theirs.send(method, path, body);
        Api.Answer actual = ours.send(method, path, body);
        try {
            if (expected.status() == 500) {
                // It has failed, and says nothing about the right answer.
                unanswered++;
                System.out.printf("OpenSearch failed %s %.300s%n", path, body);
                return expected;
            }
            if (expected.status() != actual.status()) {
                throw differ(
                        "status " + expected.status() + " against " + actual.status(),
                        expected.json().path("error"),
                        actual.json().path("error"));
            }
            check.accept(expected.json(), actual.json());
        } catch (AssertionError difference) {
            differences.add("%s%n  for %s %s %.1500s".formatted(difference.getMessage(), method, path, body));
        }
        return expected;
    }

    /** Shows the shortest differences, which are the easiest to follow. */
    void assertAgreed() {
        System.out.printf("%d of %d requests differ; OpenSearch failed %d%n", differences.size(), requests, unanswered);

        assertThat(differences.stream()
                        .sorted(Comparator.comparingInt(String::length))
                        .limit(40)
                        .collect(Collectors.joining("\n")))
                .as("%d of %d requests differ", differences.size(), requests)
                .isEmpty();
        assertThat(unanswered).isLessThanOrEqualTo(requests / 100);
    }

    private static JsonNode comparable(JsonNode request, JsonNode answer) {
        JsonNode copy = answer.deepCopy();
        if (request.findValues("min_doc_count").stream().anyMatch(least -> least.intValue() > 1)) {
            // OpenSearch leaves some of the buckets that are too small out of this sum.
            copy.findParents("sum_other_doc_count")
                    .forEach(terms -> ((ObjectNode) terms).remove("sum_other_doc_count"));
        }
        if (copy.get("hits") instanceof ObjectNode hits) {
            hits.remove("hits");
        }
        return copy;
    }

    /** Each rank must have the same score or sort values, and each of our hits must be just as OpenSearch has it. */
    private void sameHits(String path, ObjectNode request, JsonNode expected, JsonNode actual) {
        if (expected.size() != actual.size()) {
            throw differ("the number of hits", expected.size(), actual.size());
        }
        boolean byScore = !request.has("sort") || request.get("sort").toString().contains("_score");
        Map<String, JsonNode> known = new HashMap<>();
        for (int rank = 0; rank < expected.size(); rank++) {
            String rankedBy = byScore ? "_score" : "sort";
            same(
                    "/hits/" + rank + "/" + rankedBy,
                    expected.get(rank).path(rankedBy),
                    actual.get(rank).path(rankedBy));
            known.put(nameOf(expected.get(rank)), expected.get(rank));
        }
        List<JsonNode> others = actual.valueStream()
                .filter(hit -> !known.containsKey(nameOf(hit)))
                .toList();
        if (!others.isEmpty()) {
            theirs.succeed("POST", path, narrowed(request, others).toString())
                    .at("/hits/hits")
                    .forEach(hit -> known.put(nameOf(hit), hit));
        }
        for (JsonNode hit : actual) {
            JsonNode twin = known.remove(nameOf(hit));
            if (twin == null) {
                throw differ("a hit that does not match, or comes twice", "nothing", nameOf(hit));
            }
            same("/hits/" + nameOf(hit), twin, hit);
        }
    }

    private static ObjectNode narrowed(ObjectNode request, List<JsonNode> hits) {
        ObjectNode narrowed = request.deepCopy()
                .put("from", 0)
                .put("size", 1000)
                .put("track_total_hits", true)
                .without("aggs");
        ArrayNode filters = narrowed.putObject("post_filter").putObject("bool").putArray("filter");
        ArrayNode ids = filters.addObject().putObject("ids").putArray("values");
        hits.forEach(hit -> ids.add(hit.get("_id")));
        if (request.has("post_filter")) {
            filters.add(request.get("post_filter"));
        }
        return narrowed;
    }

    static String nameOf(JsonNode hit) {
        return hit.get("_index").asString() + ":" + hit.get("_id").asString();
    }

    private static void same(String at, JsonNode expected, JsonNode actual) {
        if (at.endsWith("/matched_queries")) {
            if (!Set.copyOf(expected.values()).equals(Set.copyOf(actual.values()))) {
                throw differ(at, expected, actual);
            }
        } else if (expected.isObject() && actual.isObject()) {
            Set<String> names = new TreeSet<>(expected.propertyNames());
            names.addAll(actual.propertyNames());
            names.removeAll(INCIDENTAL);
            names.forEach(name -> same(at + "/" + name, expected.path(name), actual.path(name)));
        } else if (expected.isArray() && actual.isArray() && expected.size() == actual.size()) {
            if (at.endsWith("/buckets") && !outline(expected).equals(outline(actual))) {
                throw differ(at, outline(expected), outline(actual));
            }
            IntStream.range(0, expected.size()).forEach(i -> same(at + "/" + i, expected.get(i), actual.get(i)));
        } else if (expected.isFloatingPointNumber() && actual.isFloatingPointNumber()) {
            double tolerance = at.endsWith("_score") || at.endsWith("/score") || at.contains("/sort/")
                    ? SCORE_TOLERANCE
                    : TOLERANCE;
            if (Math.abs(expected.doubleValue() - actual.doubleValue())
                    > tolerance * Math.abs(expected.doubleValue()) + TOLERANCE) {
                throw differ(at, expected, actual);
            }
        } else if (at.endsWith("/doc_count_error_upper_bound") && expected.intValue() == -1) {
            // OpenSearch gives no bound in some orders. Its counts are right all the same, since it has one shard.
            same(at, Api.JSON.valueToTree(0), actual);
        } else if (!expected.equals(actual)) {
            throw differ(at, expected, actual);
        }
    }

    private static List<String> outline(JsonNode buckets) {
        return buckets.valueStream()
                .map(bucket -> bucket.path("key").asString() + "=" + bucket.path("doc_count"))
                .toList();
    }

    private static AssertionError differ(String what, Object expected, Object actual) {
        return new AssertionError("%s: OpenSearch %.260s, shardlog %.260s".formatted(what, expected, actual));
    }
}
