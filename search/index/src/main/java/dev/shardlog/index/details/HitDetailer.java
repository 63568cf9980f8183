package dev.shardlog.index.details;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.values.Json;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.queries.Translator;
import dev.shardlog.query.hits.DocValueField;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.hits.NestedHits;
import dev.shardlog.query.hits.SearchHit;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Works out the {@link HitDetails} of one index's hits, on the search's own thread. */
public final class HitDetailer {
    private static final int BYTES_PER_VALUE = 64;

    private final Search.Scope scope;
    private final Translator translator;
    private final Budget budget;
    private final Map<Integer, List<Detail>> prepared = new HashMap<>();

    public HitDetailer(Search.Scope scope, Translator translator, Budget budget) {
        this.scope = scope;
        this.translator = translator;
        this.budget = budget;
    }

    /**
     * @param place of the details among those of the scope
     * @param hits as fetched for the chosen
     */
    public List<SearchHit> add(int place, List<TopHits.Candidate> chosen, List<SearchHit> hits) throws IOException {
        if (scope.details().isEmpty() || hits.isEmpty()) {
            return hits;
        }
        List<Detail> details = prepared.get(place);
        if (details == null) {
            details = prepare(scope.details().get(place));
            prepared.put(place, details);
        }
        List<ObjectNode> members = hits.stream()
                .map(hit -> hit.details() == null
                        ? Json.object()
                        : (ObjectNode) Json.read(hit.details().getBytes(UTF_8)))
                .toList();
        for (Detail detail : details) {
            detail.add(chosen, members);
        }
        List<SearchHit> detailed = new ArrayList<>();
        for (SearchHit hit : hits) {
            detailed.add(new SearchHit(
                    hit.score(),
                    hit.sort(),
                    hit.document(),
                    new String(Json.write(members.get(detailed.size())), UTF_8)));
        }
        return detailed;
    }

    private List<Detail> prepare(HitDetails asked) throws IOException {
        List<Detail> details = new ArrayList<>();
        asked.columns().forEach(field -> details.add(valuesOf(field)));
        if (!asked.fields().isEmpty()) {
            details.add(new SourceValues(asked.fields(), asked.shown(), budget));
        }
        if (!asked.highlights().isEmpty()) {
            details.add(new Highlighter(
                    asked.highlights(), Set.copyOf(asked.booleans()), asked.shown(), scope.query(), budget));
        }
        for (Map.Entry<String, Query> named : asked.named().entrySet()) {
            details.add(nameOf(named.getKey(), new Probe(translator, named.getValue(), false, budget)));
        }
        if (asked.explain()) {
            details.add(new Explainer(translator, scope.query(), budget));
        }
        for (NestedHits list : asked.innerHits()) {
            details.add(new NestedHitFinder(scope.index(), list, translator, budget));
        }
        for (Query rescore : asked.rescores()) {
            details.add(rescoreBy(new Probe(translator, rescore, true, budget)));
        }
        return details;
    }

    private Detail rescoreBy(Probe probe) {
        return (hits, into) -> {
            float[] scores = probe.scores(hits);
            budget.keep((long) BYTES_PER_VALUE * scores.length);
            for (int i = 0; i < scores.length; i++) {
                into.get(i)
                        .withArrayProperty(HitDetails.RESCORE)
                        .add(Float.isNaN(scores[i]) ? null : Float.valueOf(scores[i]));
            }
        };
    }

    private Detail nameOf(String name, Probe probe) {
        return (hits, into) -> {
            float[] scores = probe.scores(hits);
            for (int i = 0; i < scores.length; i++) {
                if (!Float.isNaN(scores[i])) {
                    budget.keep(BYTES_PER_VALUE + 2L * name.length());
                    into.get(i).withArrayProperty("matched_queries").add(name);
                }
            }
        };
    }

    private Detail valuesOf(DocValueField field) {
        Function<Key, JsonNode> renderer = field.renderer();
        return (hits, into) -> {
            budget.spendOnDetails((long) Probe.STEPS_TO_OPEN * hits.size());
            for (int i = 0; i < hits.size(); i++) {
                for (Key key : keysOf(hits.get(i), field.column())) {
                    budget.keep(BYTES_PER_VALUE
                            + key.termBytes()
                            + field.format().format().length());
                    into.get(i)
                            .withObjectProperty("fields")
                            .withArrayProperty(field.column().path())
                            .add(renderer.apply(key));
                }
            }
        };
    }

    private List<Key> keysOf(TopHits.Candidate hit, SearchColumn column) throws IOException {
        if (column.path().equals("_id")) {
            return List.of(Key.of(hit.segment().leaf().documents().id(hit.doc())));
        }
        FieldReader values = FieldReader.of(hit.segment(), scope.index(), column, null);
        List<Key> keys = new ArrayList<>();
        values.read(new int[] {hit.doc()}, 1, batch -> {
            for (int i = 0; i < batch.size; i++) {
                keys.add(
                        column.hasTerms()
                                ? Key.of(values.column()
                                        .termOf((int) batch.values[i])
                                        .utf8ToString())
                                : Key.of(batch.values[i]));
            }
        });
        Collections.sort(keys);
        return keys;
    }
}
