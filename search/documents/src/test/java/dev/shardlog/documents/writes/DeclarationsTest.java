package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Growth;
import dev.shardlog.documents.mapping.IndexTemplates;
import dev.shardlog.documents.mapping.Shortages;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What is declared of an index while it takes writes. JSON is written with single quotes. */
class DeclarationsTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "a.b", " ");
    private static final List<String> SCALARS = List.of("1", "2.5", "1e999", "'x'", "'2026-01-31'", "true", "null");
    private static final List<String> FIELDS = List.of(
            "{'enabled':false}",
            "{'type':'object','dynamic':false}",
            "{'type':'object','dynamic':'strict'}",
            "{'type':'object','dynamic':true}",
            "{'type':'object','dynamic':false,'properties':{'b':{'type':'long'}}}",
            "{'type':'long'}",
            "{'type':'keyword','copy_to':'c'}",
            "{'type':'text'}",
            "{'type':'date','format':'epoch_second'}");

    private final OneShard shard = new OneShard();

    private static JsonNode json(String text) {
        return Json.read(text.replace('\'', '"').getBytes(UTF_8));
    }

    private static void declare(OneShard on, Declaration declared) {
        on.state = on.state.apply(on.mappings.extend(on.state, "shop", declared));
    }

    private Outcome put(String document) throws IOException {
        return shard.apply(Write.upsert("shop", "1", document.replace('\'', '"')));
    }

    private static String any(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static String document(Random random, int depth) {
        return "{'" + any(random, NAMES) + "':" + value(random, depth) + "}";
    }

    private static String value(Random random, int depth) {
        return switch (depth == 0 ? 0 : random.nextInt(4)) {
            case 0, 1 -> any(random, SCALARS);
            case 2 -> document(random, depth - 1);
            default -> "[" + value(random, depth - 1) + "," + value(random, depth - 1) + "]";
        };
    }

    private static String mappings(Random random) {
        return switch (random.nextInt(6)) {
            case 0 -> "{'dynamic':'" + any(random, List.of("true", "false", "strict")) + "'}";
            case 1 ->
                "{'date_detection':" + random.nextBoolean() + ",'dynamic_templates':[{'t':{'match':'"
                        + any(random, NAMES) + "','mapping':" + any(random, FIELDS) + "}}]}";
            default -> "{'properties':{'" + any(random, NAMES) + "':" + any(random, FIELDS) + "}}";
        };
    }

    @Test
    void aReplayUnderTheLastMappingDecidesEveryWriteAsItWasFirstDecided() throws IOException {
        int declared = 0;
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            OneShard first = new OneShard();
            declare(first, new Declaration(Map.of()));
            List<Boolean> refusals = new ArrayList<>();
            for (int step = 0; step < 16; step++) {
                if (random.nextInt(3) > 0) {
                    String doc = document(random, 3).replace('\'', '"');
                    refusals.add(first.apply(
                                    random.nextBoolean()
                                            ? Write.upsert("shop", "p" + step % 3, doc)
                                            : Write.set("shop", "p" + step % 3, doc))
                            .isRefusal());
                } else {
                    JsonNode request = json(mappings(random));
                    declared += catchThrowableOfType(
                                            Failure.class,
                                            () -> declare(first, Declaration.ofMappings(first.mapping(), request)))
                                    == null
                            ? 1
                            : 0;
                }
            }
            OneShard replay = new OneShard();
            replay.state = first.state;
            assertThat(replay.applyPage(first.log))
                    .as("seed %d", seed)
                    .extracting(Outcome::isRefusal)
                    .isEqualTo(refusals);
            Stream.of("p0", "p1", "p2")
                    .forEach(id -> assertThat(replay.source(id)).isEqualTo(first.source(id)));
        }
        assertThat(declared).isGreaterThan(3000);
    }

    @Test
    void aWriteThatFoundNoRoomForItsFieldStaysRejectedOnceSuchFieldsAreIgnored() throws IOException {
        declare(shard, new Declaration(Map.of()));
        Growth shortage = new Growth(shard.state);
        shortage.refuse(Shortages.Kind.FIELDS, 0, 0, 1, LogRecord.LATEST_RULES);
        shard.state = shard.state.apply(shortage.command());
        declare(shard, Declaration.ofMappings(shard.mapping(), json("{'dynamic':false}")));
        assertThat(put("{'a':1}").reason()).contains("more than 400000 fields");
        assertThat(put("{'a':1}").isRefusal()).isFalse();
    }

    @Test
    void anObjectThatIsNotEnabledTakesMoreNamesThanAnIndexHasFields() throws IOException {
        declare(shard, Declaration.ofNewIndex(json("{'mappings':{'properties':{'raw':{'enabled':false}}}}")));
        assertThat(put(IntStream.range(0, 20_000)
                                .mapToObj(n -> "'k" + n + "':1")
                                .collect(Collectors.joining(",", "{'raw':{", "}}")))
                        .isRefusal())
                .isFalse();
        assertThat(shard.mapping().fields()).containsOnlyKeys("raw");
        assertThat(put("{'raw':{'" + "k".repeat(600) + "':{'a':1}}}").reason()).contains("the limit is 512");
    }

    @Test
    void aDocumentThatWouldMakeTooManyGramsIsRejectedEvenIfItGrowsByPatches() throws IOException {
        declare(
                shard,
                Declaration.ofNewIndex(
                        json(
                                "{'settings':{'analysis':{'filter':{'grams':{'type':'ngram','max_gram':51}},'analyzer':{'default':{'tokenizer':'keyword','filter':'grams'}}}}}")));
        String text = "x".repeat(50_000);
        assertThat(put("{'a':'" + text + "'}").isRefusal()).isFalse();
        assertThat(shard.apply(Write.set("shop", "1", "{\"b\":\"" + text + "\"}"))
                        .reason())
                .contains("more words");
    }

    @Test
    void aNumberRestatesTheNullValueThatAnEarlierReleaseMadeOfIt() {
        String mappings = """
                {'properties':{'o':{'properties':{'k':{'type':'keyword','null_value':%s}}},'n':{'type':'long','null_value':%s}}}""";
        declare(shard, Declaration.ofNewIndex(json("{'mappings':" + mappings.formatted("'42.50'", "0") + "}")));

        assertThat(Declaration.ofMappings(shard.mapping(), json(mappings.formatted("42.50", "-0")))
                        .fields())
                .isEmpty();
        for (String other : List.of("42.51", "'42.5'")) {
            assertThatThrownBy(() -> Declaration.ofMappings(shard.mapping(), json(mappings.formatted(other, "0"))))
                    .hasMessageContaining("mapper [o.k] cannot be changed");
        }
    }

    @Test
    void settingsCannotChangeHowAFieldIsIndexedOrTakeAwayWhatItNames() {
        declare(
                shard,
                Declaration.ofNewIndex(
                        json(
                                "{'settings':{'analysis.analyzer.typed.tokenizer':'letter'},'mappings':{'properties':{'t':{'type':'text','search_analyzer':'typed'}}}}")));
        assertThatThrownBy(() ->
                        Declaration.ofSettings(shard.mapping(), json("{'analysis.analyzer.default.type':'french'}")))
                .hasMessageContaining("indexes [t] cannot be changed");
        assertThatThrownBy(() -> Declaration.ofSettings(shard.mapping(), json("{'analysis.analyzer.typed':null}")))
                .hasMessageContaining("[typed]");
    }

    @Test
    void aCreationThatWasPlannedBeforeATemplateConflicts() {
        Command.Put stale = new Creations(shard.state).command(List.of("shop"));
        shard.state =
                shard.state.apply(IndexTemplates.LEGACY.put(shard.state, "all", json("{'index_patterns':'*'}"), false));
        assertThatThrownBy(() -> shard.state.apply(stale))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.CONFLICT));
    }

    @Test
    void aTemplateWhoseSettingsAreAtTheirLimitsCreatesItsIndex() {
        JsonNode template = json("{'index_patterns':'*','settings':{'analysis.filter.a.b.c.d.e.type':'stop','max_"
                + "x".repeat(252) + "':1}}");
        Declaration checked = IndexTemplates.LEGACY.check(template);
        shard.state = shard.state.apply(IndexTemplates.LEGACY.put(shard.state, "all", template, false));

        shard.state = shard.state.apply(new Creations(shard.state).command(List.of("shop")));

        assertThat(shard.mapping().definition())
                .usingRecursiveComparison()
                .comparingOnlyFields("stored")
                .isEqualTo(checked.definition());
    }

    @Test
    void theEnglishAnalyserOfEarlierReleasesKeepsItsMeaning() {
        byte[] stored = Wire.encode(Map.of(
                "type",
                "TEXT",
                "indexed",
                true,
                "docValues",
                false,
                "ignoreAbove",
                Field.NO_LIMIT,
                "analyzer",
                "ENGLISH",
                "fields",
                Map.of()));
        assertThat(Wire.decode(stored, Field.class))
                .isEqualTo(Declaration.ofNewIndex(
                                json("{'mappings':{'properties':{'t':{'type':'text','analyzer':'english'}}}}"))
                        .fields()
                        .get("t"));
    }
}
