package dev.shardlog.index.details;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.hits.SourceField;
import dev.shardlog.query.hits.SourcePaths;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Shows a search's {@code fields}. */
record SourceValues(List<SourceField> fields, SourceFilter shown, Budget budget) implements Detail {
    private static final int BYTES_PER_VALUE = 64;

    @Override
    public void add(List<TopHits.Candidate> hits, List<ObjectNode> into) throws IOException {
        for (int i = 0; i < hits.size(); i++) {
            byte[] source = hits.get(i)
                    .segment()
                    .leaf()
                    .documents()
                    .read(hits.get(i).doc())
                    .source();
            long parsedBytes = SearchMemory.parsedBytes(source);
            budget.borrow(parsedBytes);
            budget.spendOnDetails(source.length + fields.size());
            Map<SourcePaths, List<JsonNode>> values =
                    gather(source, shown, fields.stream().map(SourceField::sourcePaths), budget);
            for (SourceField field : fields) {
                show(field, values, into.get(i));
            }
            budget.borrow(-parsedBytes);
        }
    }

    private void show(SourceField field, Map<SourcePaths, List<JsonNode>> values, ObjectNode hit) throws IOException {
        ArrayNode list = hit.arrayNode();
        for (JsonNode value : requireNonNull(values.get(field.sourcePaths()))) {
            budget.spendOnDetails(BYTES_PER_VALUE);
            JsonNode rendered = field.render(value);
            if (rendered != null) {
                budget.keep(BYTES_PER_VALUE + 2L * rendered.toString().length());
                list.add(
                        field.normalizer() == null
                                ? rendered
                                : list.stringNode(normalized(field.normalizer(), rendered.asString(), budget)));
            }
        }
        if (!list.isEmpty()) {
            // As in OpenSearch, they replace the same field's doc values.
            hit.withObjectProperty("fields").set(field.path(), list);
        }
    }

    static String normalized(Analysis normalizer, String keyword, Budget budget) throws IOException {
        return budget.analysing(keyword, () -> Analyzers.normalizeStored(normalizer, keyword));
    }

    /** For each list of paths, what lies at any of them, with arrays taken apart. A field that is hidden shows only if it has {@code store}. */
    static Map<SourcePaths, List<JsonNode>> gather(
            byte[] source, SourceFilter shown, Stream<SourcePaths> wanted, Budget budget) {
        if (shown.equals(SourceFilter.ALL)) {
            return gather(source, wanted, budget);
        }
        Map<SourcePaths, List<JsonNode>> values = new HashMap<>();
        wanted.collect(Collectors.groupingBy(SourcePaths::stored))
                .forEach((stored, paths) -> values.putAll(
                        gather(stored ? source : budget.filtering.apply(shown, source), paths.stream(), budget)));
        return values;
    }

    private static Map<SourcePaths, List<JsonNode>> gather(byte[] source, Stream<SourcePaths> wanted, Budget budget) {
        List<Taker> all =
                wanted.distinct().map(each -> new Taker(each, new TreeMap<>())).toList();
        Map<String, List<Taker>> takers = new HashMap<>();
        for (Taker taker : all) {
            List<String> paths = taker.wanted().paths();
            budget.spendOnDetails(paths.size());
            paths.forEach(path ->
                    takers.computeIfAbsent(path, first -> new ArrayList<>()).add(taker));
        }
        gather("", 0, Json.read(source), takers);
        Map<SourcePaths, List<JsonNode>> values = new HashMap<>();
        all.forEach(taker -> values.put(taker.wanted(), taker.drain()));
        return values;
    }

    private static void gather(String path, int arrays, JsonNode json, Map<String, List<Taker>> takers) {
        if (json.isArray() && !isPoint(json, takers.get(path))) {
            json.forEach(element -> gather(path, arrays + 1, element, takers));
        } else if (takers.containsKey(path)) {
            takers.get(path).forEach(taker -> taker.add(arrays, json));
        } else {
            json.forEachEntry(
                    (name, member) -> gather(path.isEmpty() ? name : path + "." + name, arrays, member, takers));
        }
    }

    private static boolean isPoint(JsonNode array, @Nullable List<Taker> takers) {
        return takers != null
                && takers.getFirst().wanted().points()
                && array.path(0).isNumber();
    }

    /** Collects values by the number of arrays around them. */
    private record Taker(SourcePaths wanted, Map<Integer, List<JsonNode>> byDepth) {
        void add(int arrays, JsonNode value) {
            byDepth.computeIfAbsent(wanted.stored() ? 0 : arrays, first -> new ArrayList<>())
                    .add(value);
        }

        List<JsonNode> drain() {
            List<JsonNode> values =
                    byDepth.values().stream().flatMap(List::stream).toList();
            byDepth.clear();
            return values;
        }
    }
}
