package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The analysers and normalisers that one index can name. Only an indexer can tell whether their parts are well formed. */
public final class Analyses {
    static final String DEFAULT = "default";
    static final String DEFAULT_SEARCH = "default_search";

    private static final int MOST_DEFINED = 128;
    private static final int MOST_PARTS = 24;
    private static final int MOST_RECIPE_CHARS = 4 << 20;
    private static final int MOST_GROWTH = 1024;

    private static final Map<String, Analysis> BUILT_IN = Stream.of("""
            standard simple whitespace keyword stop pattern snowball arabic armenian basque bengali brazilian bulgarian catalan cjk czech
            danish dutch english estonian finnish french galician german greek hindi hungarian indonesian irish italian latvian lithuanian
            norwegian persian portuguese romanian russian sorani spanish swedish turkish""".split("\\s+"))
            .collect(Collectors.toUnmodifiableMap(name -> name, name -> new Analysis('"' + name + '"', 1)));

    private static final Pattern NORMALIZING = Pattern.compile(
            "lowercase|uppercase|asciifolding|trim|elision|cjk_width|decimal_digit|scandinavian_folding|[a-z]+_normalization|mapping|pattern_replace");

    private final JsonNode settings;
    private final Map<String, Analysis> analyzers = new TreeMap<>();
    private final Map<String, Analysis> normalizers = new TreeMap<>();
    private final Map<List<Object>, Analysis> shingled = new ConcurrentHashMap<>();
    private long recipeChars;

    /** @param settings what lies under {@code index.analysis} */
    Analyses(JsonNode settings) {
        this.settings = settings;
        Json.allow("analysis", settings, "analyzer", "normalizer", "tokenizer", "filter", "char_filter");
        settings.properties()
                .forEach(group -> Json.members(group.getKey(), group.getValue())
                        .forEach(each -> Json.members(each.getKey(), each.getValue())));
        if (settings.path("analyzer").size() + settings.path("normalizer").size() > MOST_DEFINED) {
            throw Failure.invalid("an index may define at most " + MOST_DEFINED + " analysers and normalisers");
        }
        if (settings.path("analyzer").has(Field.OLD_ENGLISH)) {
            throw Failure.invalid("no analyser may be called [" + Field.OLD_ENGLISH + "]");
        }
        settings.path("analyzer").forEachEntry((name, json) -> analyzers.put(name, counted(define(json))));
        settings.path("normalizer")
                .forEachEntry((name, json) -> normalizers.put(name, counted(defineNormalizer(json))));
    }

    private Analysis counted(Analysis analysis) {
        recipeChars += analysis.recipe().length();
        if (recipeChars > MOST_RECIPE_CHARS) {
            throw Failure.invalid("an index's analysers may have " + MOST_RECIPE_CHARS
                    + " characters together, counting each use of a word list");
        }
        return analysis;
    }

    /** Whether a filter of this type changes characters, and never the number of words. */
    public static boolean normalizes(String type) {
        return NORMALIZING.matcher(type).matches();
    }

    public Analysis named(String name) {
        Analysis found = analyzers.getOrDefault(name, BUILT_IN.get(name.equals(DEFAULT) ? "standard" : name));
        if (found == null) {
            throw Failure.invalid(
                    "[analyzer] [" + name + "] is not supported: it is neither built in nor in the index's settings");
        }
        return found;
    }

    /** It is kept, since a recipe may be long. */
    Analysis shingled(Analysis plain, Shingles shingles, boolean indexing) {
        return shingled.computeIfAbsent(List.of(plain, shingles, indexing), first -> shingles.over(plain, indexing));
    }

    public Analysis normalizer(String name) {
        Analysis found = normalizers.get(name);
        if (found == null && !name.equals("lowercase")) {
            throw Failure.invalid("normalizer [" + name + "] is not in the index's settings");
        }
        return found != null
                ? found
                : new Analysis("{\"type\":\"custom\",\"tokenizer\":\"keyword\",\"filter\":\"lowercase\"}", 1);
    }

    /** The name of the analyser that cuts what is sought in a text field. */
    public String searchNameOf(Field field) {
        return requireNonNullElse(
                field.options().searchAnalyzer(),
                defines(DEFAULT_SEARCH) ? DEFAULT_SEARCH : requireNonNullElse(field.analyzer(), DEFAULT));
    }

    boolean defines(String analyzer) {
        return analyzers.containsKey(analyzer);
    }

    /** All but the built-in ones. */
    public List<Analysis> defined() {
        return Stream.concat(analyzers.values().stream(), normalizers.values().stream())
                .toList();
    }

    /** It is the same on every node, and changes with any analyser. */
    public int checksum() {
        byte[] json = Json.write(settings);
        return Bytes.crc32c(json, 0, json.length);
    }

    long recipeChars() {
        return recipeChars;
    }

    /** Reads the definition of an analyser, whose parts may be names. */
    public Analysis define(JsonNode json) {
        if (json.path("type").asString("").startsWith("_")) {
            throw Failure.invalid("no analyser's [type] starts with an underscore");
        }
        if (json.has("type") && !Json.scalar("type", json.get("type")).equals("custom")) {
            return new Analysis(json.toString(), 1);
        }
        if (!json.has("tokenizer")) {
            throw Failure.invalid("an analyser needs a [type] or a [tokenizer]");
        }
        ObjectNode recipe =
                Json.object().put("type", "custom").set("tokenizer", part("tokenizer", json.get("tokenizer")));
        double growth = growthOf(recipe.get("tokenizer"));
        for (String kind : List.of("char_filter", "filter")) {
            if (Json.elements(json.path(kind)).size() > MOST_PARTS) {
                throw Failure.invalid("[" + kind + "] may list at most " + MOST_PARTS);
            }
            for (JsonNode listed : Json.elements(json.path(kind))) {
                recipe.withArrayProperty(kind).add(part(kind, listed));
                growth *= growthOf(part(kind, listed));
            }
        }
        if (growth > MOST_GROWTH) {
            throw Failure.invalid("an analyser may make at most " + MOST_GROWTH
                    + " words of each character; use fewer sizes of n-grams and shingles");
        }
        return new Analysis(recipe.toString(), (int) growth);
    }

    public Analysis defineNormalizer(JsonNode json) {
        Json.allow("normalizer", json, "type", "filter", "char_filter");
        for (String kind : List.of("char_filter", "filter")) {
            for (JsonNode listed : Json.elements(json.path(kind))) {
                if (!normalizes(typeOf(part(kind, listed)))) {
                    throw Failure.invalid(
                            "a normaliser may not use the " + kind + " [" + typeOf(part(kind, listed)) + "]");
                }
            }
        }
        return define(
                Json.object().setAll((ObjectNode) json).put("type", "custom").put("tokenizer", "keyword"));
    }

    private JsonNode part(String kind, JsonNode listed) {
        return listed.isObject()
                ? listed
                : requireNonNullElse(settings.path(kind).get(Json.scalar(kind, listed)), listed);
    }

    /** The type of a recipe or of one of its parts, which may be given as just that. */
    public static String typeOf(JsonNode part) {
        String type = Json.scalar("type", part.isObject() ? part.path("type") : part);
        return type.equals("nGram") ? "ngram" : type.equals("edgeNGram") ? "edge_ngram" : type;
    }

    private static double growthOf(JsonNode part) {
        return switch (typeOf(part)) {
            case "ngram" -> Math.max(1, Json.count(part, "max_gram", 2) - Json.count(part, "min_gram", 1) + 1.0);
            case "shingle" -> Math.max(1, Json.count(part, "max_shingle_size", 2));
            case "edge_ngram",
                    "word_delimiter",
                    "word_delimiter_graph",
                    "keyword_repeat",
                    "path_hierarchy",
                    "cjk_bigram",
                    "synonym",
                    "synonym_graph" -> 2;
            // Only one listed word of each length can start at a character.
            case "dictionary_decompounder" ->
                Json.flag(part, "only_longest_match", false)
                        ? 2
                        : 1
                                + (double) Json.scalars("word_list", part.path("word_list")).stream()
                                        .map(String::length)
                                        .filter(length -> length <= Json.count(part, "max_subword_size", 15))
                                        .distinct()
                                        .count();
            case "asciifolding" -> Json.flag(part, "preserve_original", false) ? 2 : 1;
            default -> 1;
        };
    }
}
