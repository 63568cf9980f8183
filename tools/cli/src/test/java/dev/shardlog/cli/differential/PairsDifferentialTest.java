package dev.shardlog.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tries each part of a search in {@code pairs.txt} on each field of {@code pairs.json} that it suits, and then pairs of a query and
 * another part. Shardlog reaches its documents by partial updates. OpenSearch gets them whole, since replaced ones count in its scores.
 */
@Tag("outside")
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class PairsDifferentialTest {
    private static final int DOCUMENTS = 40;
    private static final int PAIRS = 1500;

    /** Values that documents have, and that no query may name. */
    private static final Set<String> MALFORMED = Set.of("", "many", "2026-02-30");

    private record Part(List<String> fields, String template) {}

    private final RandomGenerator random = new Random(SearchDifferentialTest.SEED);
    private final JsonNode shop = Api.JSON.readTree(resource("pairs.json"));
    private final JsonNode fields = expanded(shop.get("fields"));

    PairsDifferentialTest() throws IOException {}

    private static String resource(String name) throws IOException {
        try (InputStream in = requireNonNull(PairsDifferentialTest.class.getResourceAsStream(name))) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }

    /** An entry with {@code each} stands for one field for each value of that option. */
    private static JsonNode expanded(JsonNode listed) {
        ObjectNode all = Api.JSON.createObjectNode();
        listed.forEachEntry((name, field) -> {
            if (!field.has("each")) {
                all.set(name, field);
            }
            field.path("each")
                    .forEachEntry((option, values) -> values.forEach(value -> {
                        JsonNode one = field.deepCopy();
                        one.withObjectProperty("mapping").set(option, value);
                        all.set(name + "_" + value.asString(), one);
                    }));
        });
        return all;
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private ObjectNode values(double share) {
        ObjectNode document = Api.JSON.createObjectNode();
        fields.forEachEntry((name, field) -> {
            List<JsonNode> values = field.get("values").valueStream().toList();
            int first = random.nextInt(values.size());
            // OpenSearch's [fields] leaves out all the values of a field if one is malformed.
            boolean mayBeSeveral = !field.get("mapping").has("ignore_malformed") && !field.has("single");
            if (random.nextDouble() < share && random.nextInt(5) > 0) {
                document.set(name, values.get(first));
            } else if (mayBeSeveral && random.nextDouble() < share / 2) {
                document.putArray(name).add(values.get(first)).add(values.get((first + 1) % values.size()));
            }
        });
        return document;
    }

    private void load(Twins twins) {
        ObjectNode index = Api.JSON.createObjectNode();
        index.putObject("settings").set("analysis", shop.get("analysis"));
        ObjectNode properties = index.withObject("/mappings/properties");
        properties.putObject("id").put("type", "long");
        fields.forEachEntry((name, field) -> properties.set(name, field.get("mapping")));
        twins.send("PUT", "/pairs", index.toString());
        StringBuilder whole = new StringBuilder();
        StringBuilder inSteps = new StringBuilder();
        for (int id = 0; id < DOCUMENTS; id++) {
            ObjectNode document = values(0.8).put("id", id);
            ObjectNode change = values(0.05);
            String action = "{\"%s\":{\"_id\":\"" + id + "\"}}\n%s\n";
            inSteps.append(action.formatted("index", document));
            inSteps.append(action.formatted("update", "{\"doc\":" + change + "}"));
            whole.append(action.formatted("index", document.setAll(change)));
        }
        assertThat(List.of(
                        twins.theirs.succeed("POST", "/pairs/_bulk?refresh", whole.toString()),
                        twins.ours.succeed("POST", "/pairs/_bulk?refresh&timeout=60s", inSteps.toString())))
                .noneMatch(answer -> answer.get("errors").booleanValue());
    }

    private Part partOf(String line) {
        String[] columns = line.split(" \\| ", 2);
        Set<String> kinds = Set.of(columns[0].split(" ", -1));
        return new Part(
                fields.propertyNames().stream()
                        .filter(name ->
                                kinds.contains(fields.get(name).get("kind").asString()) && !kinds.contains("-" + name))
                        .toList(),
                columns[1]);
    }

    private String fill(Part part, String field) {
        List<JsonNode> values = fields.get(field)
                .get("values")
                .valueStream()
                .filter(value -> !value.isNull() && !MALFORMED.contains(textOf(value)))
                .toList();
        JsonNode one = any(values);
        JsonNode other = any(values);
        return part.template()
                .replace("$F", field)
                .replace("$G", any(part.fields()))
                .replace("$V", one.toString())
                .replace("$W", other.toString())
                .replace("$S", textOf(one))
                .replace("$T", textOf(other));
    }

    private static String textOf(JsonNode value) {
        return value.asString(value.toString());
    }

    private static void search(Twins twins, String members) {
        // No hit has an _ignored here, as the manual says, and a profile is each server's own.
        twins.search("/pairs/_search?filter_path=-hits.hits._ignored,-profile", (ObjectNode)
                Api.JSON.readTree("{\"size\":50,\"_source\":false," + members + "}"));
    }

    @Test
    void pairsOfFeaturesAgreeOnEveryKindOfField() throws IOException {
        // The shared cluster has one partition.
        try (Servers servers = Servers.start("2")) {
            compare(servers.twins());
        }
    }

    private void compare(Twins twins) throws IOException {
        load(twins);
        List<Part> parts = resource("pairs.txt")
                .lines()
                .filter(line -> !line.startsWith("#"))
                .map(this::partOf)
                .toList();
        List<Part> queries = parts.stream()
                .filter(part -> part.template().startsWith("\"query\""))
                .toList();
        List<Part> others =
                parts.stream().filter(part -> !queries.contains(part)).toList();

        parts.forEach(part -> part.fields().forEach(field -> search(twins, fill(part, field))));
        for (int n = 0; n < PAIRS; n++) {
            Part query = any(queries);
            Part other = any(others);
            search(twins, fill(query, any(query.fields())) + "," + fill(other, any(other.fields())));
        }

        twins.assertAgreed();
    }
}
