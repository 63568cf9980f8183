package dev.shardlog.index.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.TimedClause;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.ConstantScore;
import dev.shardlog.query.queries.Exists;
import dev.shardlog.query.queries.Fuzzy;
import dev.shardlog.query.queries.GeoBox;
import dev.shardlog.query.queries.GeoDistance;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.Nested;
import dev.shardlog.query.queries.NumberRange;
import dev.shardlog.query.queries.Numbers;
import dev.shardlog.query.queries.PatternMatch;
import dev.shardlog.query.queries.PhrasePrefix;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.ScoredTerm;
import dev.shardlog.query.queries.SynonymTerms;
import dev.shardlog.query.queries.TermPrefix;
import dev.shardlog.query.queries.TermRange;
import dev.shardlog.query.queries.Terms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOSupplier;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code profile} of one search in one index, on one indexer, in OpenSearch's form. For the search's own thread. */
public final class Profile {
    private static final int NODE_BYTES = 2048;
    private static final int MOST_DESCRIBED_CHARS = 200;

    /** A reply's JSON may be only so deep. */
    private static final int MAX_DEPTH = 20;

    /** Typed clients require all of these. */
    private static final List<String> QUERY_STEPS = List.of(
            "advance",
            "build_scorer",
            "compute_max_score",
            "create_weight",
            "match",
            "next_doc",
            "score",
            "set_min_competitive_score",
            "shallow_advance");

    private static final List<String> AGGREGATION_STEPS =
            List.of("build_aggregation", "build_leaf_collector", "collect", "initialize", "post_collection", "reduce");

    private record Node(Query query, TimedClause clause, long translatingNs, List<Node> children) {}

    private final LongSupplier nowNs;
    private final Budget budget;
    private final ObjectNode shard;
    private final ArrayNode collectors;

    /** Those within the query that is being translated. */
    private List<Node> nodes = new ArrayList<>();

    private int depth;

    public Profile(Budget.Profiling asked, String index, Budget budget) {
        this.nowNs = asked.nowNs();
        this.budget = budget;
        this.shard = Json.object()
                .put("id", "[%s][%s][%d]".formatted(asked.indexer(), Names.nameOf(index), asked.partition()))
                .put("inbound_network_time_in_millis", 0)
                .put("outbound_network_time_in_millis", 0);
        this.collectors = shard.arrayNode();
        shard.putArray("aggregations");
    }

    /** What lies within a {@code nested} query is not timed apart, since a summary could then no longer stand for it. */
    Clause timing(Query query, IOSupplier<Clause> translation) throws IOException {
        if (depth == MAX_DEPTH || query instanceof Boost || query instanceof ConstantScore) {
            return translation.get();
        }
        budget.keep(NODE_BYTES);
        List<Node> siblings = nodes;
        int outerDepth = depth;
        nodes = new ArrayList<>();
        depth = query instanceof Nested ? MAX_DEPTH : depth + 1;
        long startNs = nowNs.getAsLong();
        TimedClause clause = new TimedClause(translation.get(), nowNs);
        siblings.add(new Node(query, clause, nowNs.getAsLong() - startNs, nodes));
        nodes = siblings;
        depth = outerDepth;
        return clause;
    }

    /** Times matching, sorting and reading the hits. */
    public <T> T hits(IOSupplier<T> work) throws IOException {
        long startNs = nowNs.getAsLong();
        T found = work.get();
        collectors
                .addObject()
                .put("name", "HitFinder")
                .put("reason", "search_top_hits")
                .put("time_in_nanos", nowNs.getAsLong() - startNs);
        return found;
    }

    public <T> T aggregation(Aggregation asked, IOSupplier<T> work) throws IOException {
        budget.keep(NODE_BYTES);
        long startNs = nowNs.getAsLong();
        T result = work.get();
        long tookNs = nowNs.getAsLong() - startNs;
        ObjectNode json = entry(
                shard.withArrayProperty("aggregations"),
                asked.shape().getClass().getSimpleName(),
                asked.name(),
                AGGREGATION_STEPS);
        add(json, "collect", tookNs, 1);
        return result;
    }

    public String write() {
        ObjectNode search = shard.putArray("searches").addObject();
        ArrayNode queries = search.putArray("query");
        nodes.forEach(node -> write(node, queries));
        search.put("rewrite_time", 0).set("collector", collectors);
        return new String(Json.write(shard), UTF_8);
    }

    private static void write(Node node, ArrayNode into) {
        ObjectNode json = entry(into, node.query.getClass().getSimpleName(), describe(node.query), QUERY_STEPS);
        add(json, "create_weight", node.translatingNs, 1);
        for (TimedClause.Step step : TimedClause.Step.values()) {
            add(json, Json.label(step), node.clause.tookNs(step), node.clause.calls(step));
        }
        node.children.forEach(child -> write(child, json.withArrayProperty("children")));
    }

    private static ObjectNode entry(ArrayNode into, String type, String description, List<String> steps) {
        ObjectNode json = into.addObject()
                .put("type", type)
                .put("description", description.substring(0, Math.min(description.length(), MOST_DESCRIBED_CHARS)));
        steps.forEach(step -> add(json, step, 0, 0));
        return json;
    }

    private static void add(ObjectNode json, String step, long tookNs, long calls) {
        json.put("time_in_nanos", json.path("time_in_nanos").asLong(0) + tookNs)
                .withObjectProperty("breakdown")
                .put(step, tookNs)
                .put(step + "_count", calls);
    }

    private static String describe(Query query) {
        return switch (query) {
            case Match match ->
                match.fields().stream().map(Match.Weighted::path).collect(Collectors.joining(",", "", ":"))
                        + match.text();
            case BoolPrefix typed -> describe(typed.match()) + "*";
            case MatchPhrase phrase -> phrase.path() + ":\"" + phrase.text() + "\"";
            case PhrasePrefix prefix -> describe(prefix.phrase()) + "*";
            case ScoredTerm(String path, String term) -> path + ":" + term;
            case Fuzzy fuzzy -> fuzzy.path() + ":" + fuzzy.term() + "~";
            case TermPrefix prefix -> prefix.path() + ":" + prefix.prefix() + "*";
            case Terms terms ->
                terms.path() + ":"
                        + terms.terms().stream().limit(MOST_DESCRIBED_CHARS).toList();
            case SynonymTerms(String path, List<String> terms) -> path + ":" + terms;
            case TermRange range -> range.path();
            case NumberRange range -> range.path();
            case Numbers numbers -> numbers.path();
            case PatternMatch pattern -> pattern.path();
            case Exists(String path) -> path;
            case GeoBox box -> box.path();
            case GeoDistance circle -> circle.path();
            case Nested nested -> nested.path();
            default -> "";
        };
    }
}
