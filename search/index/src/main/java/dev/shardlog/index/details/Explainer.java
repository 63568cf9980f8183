package dev.shardlog.index.details;

import dev.shardlog.documents.values.Json;
import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.BoolPrefix;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.Boosting;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.FunctionScore;
import dev.shardlog.query.queries.Fuzziness;
import dev.shardlog.query.queries.Fuzzy;
import dev.shardlog.query.queries.Match;
import dev.shardlog.query.queries.MatchPhrase;
import dev.shardlog.query.queries.Nested;
import dev.shardlog.query.queries.PhrasePrefix;
import dev.shardlog.query.queries.Query;
import dev.shardlog.query.queries.ScoredTerm;
import dev.shardlog.query.queries.SynonymTerms;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Tells what each clause of a query adds to a hit's score. It asks the clauses that the search itself runs, so the figures are those used. */
final class Explainer implements Detail {
    private static final int PART_BYTES = 256;

    /** JSON may be only so deep. */
    private static final int MAX_DEPTH = 24;

    private static final int MOST_DESCRIBED_CHARS = 200;

    private record Part(String description, Probe probe, List<Part> parts) {}

    private final Translator translator;
    private final Budget budget;
    private final Part whole;

    Explainer(Translator translator, Query query, Budget budget) throws IOException {
        this.translator = translator;
        this.budget = budget;
        this.whole = partOf(query, 1, 0);
    }

    private Part partOf(Query query, float boost, int depth) throws IOException {
        if (query instanceof Boost(Query inner, float factor)) {
            return partOf(inner, boost * factor, depth);
        }
        List<Part> parts = new ArrayList<>();
        for (Query within : depth == MAX_DEPTH ? List.<Query>of() : scoredWithin(query)) {
            parts.add(partOf(within, query instanceof Boosting ? 1 : boost, depth + 1));
        }
        String description = describe(query);
        return new Part(
                description.substring(0, Math.min(description.length(), MOST_DESCRIBED_CHARS))
                        + (boost == 1 || !parts.isEmpty() ? "" : "^" + boost),
                new Probe(translator, new Boost(query, boost), true, budget),
                parts);
    }

    private static List<Query> scoredWithin(Query query) throws IOException {
        return switch (query) {
            case Bool bool ->
                Stream.concat(bool.must().stream(), bool.should().stream()).toList();
            case DisMax any -> any.queries();
            case Boosting boosting -> List.of(boosting.positive());
            case FunctionScore functions -> List.of(functions.query());
            case Match match
            when match.fields().size() == 1 && match.fields().getFirst().values() == null -> {
                String path = match.fields().getFirst().path();
                Fuzziness fuzziness = match.fuzziness();
                yield Analyzers.words(match.analysis(), match.text(), Query.MAX_CLAUSES).stream()
                        .<Query>map(word -> fuzziness == null
                                ? new ScoredTerm(path, word.text())
                                : new Fuzzy(path, word.text(), fuzziness))
                        .toList();
            }
            default -> List.of();
        };
    }

    private static String describe(Query query) {
        return switch (query) {
            case Bool _ -> "sum of:";
            case Boosting _ -> "boosting of:";
            case DisMax any -> any.tieBreaker() == 0 ? "max of:" : "max plus " + any.tieBreaker() + " times others of:";
            case FunctionScore functions ->
                "function score, boost mode [" + Json.label(functions.boostMode()) + "], of:";
            case Nested nested ->
                "score mode [" + Json.label(nested.scoring()) + "] of the objects that match in [" + nested.path()
                        + "]";
            case Match match -> match.fields().size() == 1 ? "sum of:" : "blended(" + match.text() + ")";
            case ScoredTerm(String path, String term) -> "weight(" + path + ":" + term + ")";
            case Fuzzy fuzzy -> "weight(" + fuzzy.path() + ":" + fuzzy.term() + "~)";
            case MatchPhrase phrase -> "weight(" + phrase.path() + ":\"" + phrase.text() + "\")";
            case PhrasePrefix(MatchPhrase phrase, int _) -> "weight(" + phrase.path() + ":\"" + phrase.text() + "*\")";
            case SynonymTerms(String path, List<String> terms) ->
                "weight(" + path + ":(" + String.join(" ", terms) + "))";
            case BoolPrefix typed ->
                "weight(" + typed.match().fields().getFirst().path() + ":("
                        + typed.match().text() + "*))";
            default -> "constant score";
        };
    }

    @Override
    public void add(List<TopHits.Candidate> hits, List<ObjectNode> into) throws IOException {
        explain(whole, hits).forEach((place, json) -> into.get(place).set("_explanation", json));
    }

    /** By the places of the hits that the part matches. */
    private Map<Integer, ObjectNode> explain(Part part, List<TopHits.Candidate> hits) throws IOException {
        Map<Integer, ObjectNode> found = new HashMap<>();
        float[] scores = part.probe().scores(hits);
        for (int i = 0; i < scores.length; i++) {
            if (!Float.isNaN(scores[i])) {
                budget.keep(PART_BYTES + 2L * part.description().length());
                ObjectNode json = Json.object().put("value", scores[i]).put("description", part.description());
                found.put(i, json.set("details", json.arrayNode()));
            }
        }
        for (Part within : part.parts()) {
            explain(within, hits)
                    .forEach((place, json) -> found.getOrDefault(place, Json.object())
                            .withArrayProperty("details")
                            .add(json));
        }
        return found;
    }
}
