package dev.shardlog.query.model;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the queries that take what a shopper typed: {@code match}, {@code match_phrase} and {@code multi_match}. */
final class MatchParser {
    private static final int MAX_TEXT_CHARS = 32_766;
    private static final List<String> COMMON = List.of("query", "analyzer", "zero_terms_query", "boost");
    private static final List<String> FOR_WORDS = List.of(
            "operator",
            "minimum_should_match",
            "fuzziness",
            "prefix_length",
            "max_expansions",
            "fuzzy_transpositions",
            "lenient");

    private enum Operator {
        OR,
        AND
    }

    private enum Wordless {
        NONE,
        ALL
    }

    private enum Type {
        BEST_FIELDS,
        MOST_FIELDS,
        CROSS_FIELDS,
        PHRASE
    }

    /** The options of any of the three, all read at once so that a bad one is refused whatever the field. */
    private record Match(
            String text,
            @Nullable Analysis analysis,
            Query wordless,
            boolean all,
            MinimumMatch minimum,
            @Nullable Fuzziness fuzziness,
            int slop,
            boolean lenient) {
        static Match parse(JsonNode options, boolean lenient) {
            String text = Json.scalar("query", options.path("query"));
            if (text.length() > MAX_TEXT_CHARS) {
                throw Failure.invalid("the text of a query is longer than " + MAX_TEXT_CHARS + " characters");
            }
            Fuzziness fuzziness = Fuzziness.parse(options, "fuzzy_transpositions");
            return new Match(
                    text,
                    options.has("analyzer") ? Analysis.parse(options, Analysis.STANDARD) : null,
                    Json.choice(options, "zero_terms_query", Wordless.NONE) == Wordless.ALL
                            ? new Query.All()
                            : new Query.None(),
                    Json.choice(options, "operator", Operator.OR) == Operator.AND,
                    MinimumMatch.parse(options),
                    options.has("fuzziness") ? fuzziness : null,
                    Json.count(options, "slop", 0),
                    Json.flag(options, "lenient", lenient));
        }

        Analysis analysisOf(Field field) {
            return analysis == null ? field.analysis() : analysis;
        }

        Query words(List<Query.Weighted> fields, float tieBreaker, Analysis cut) {
            return new Query.Words(fields, tieBreaker, cut, text, all, minimum, fuzziness, wordless);
        }
    }

    private final FieldQueries fields;

    MatchParser(FieldQueries fields) {
        this.fields = fields;
    }

    Query match(String path, JsonNode options) {
        allow("match", options, FOR_WORDS);
        return onField(path, Match.parse(options, false), false);
    }

    Query phrase(String path, JsonNode options) {
        allow("match_phrase", options, List.of(), "slop");
        return onField(path, Match.parse(options, false), true);
    }

    Query multiMatch(JsonNode options) {
        allow("multi_match", options, FOR_WORDS, "fields", "type", "tie_breaker", "slop");
        Type type = Json.choice(options, "type", Type.BEST_FIELDS);
        Map<String, Float> patterns = patternsOf(Json.scalars("fields", options.path("fields")));
        Match match = Match.parse(options, patterns.containsKey("*"));
        if (match.fuzziness() != null && (type == Type.CROSS_FIELDS || type == Type.PHRASE)) {
            throw Failure.invalid("[fuzziness] is not supported with type [" + Json.label(type) + "]");
        }
        float tieBreaker = tieBreaker(options, type == Type.MOST_FIELDS ? 1 : 0);
        List<Query> any = new ArrayList<>();
        Map<Analysis, List<Query.Weighted>> blended = new EnumMap<>(Analysis.class);
        boosts(patterns).forEach((path, boost) -> {
            Field field = path.equals("_id") ? null : fields.leaf(path);
            if (type == Type.CROSS_FIELDS && field != null && field.type() == FieldType.TEXT) {
                blended.computeIfAbsent(match.analysisOf(field), analysis -> new ArrayList<>())
                        .add(new Query.Weighted(path, boost));
            } else {
                any.add(new Query.Boost(onField(path, match, type == Type.PHRASE), boost));
            }
        });
        blended.forEach((analysis, group) -> any.add(
                group.size() > 1
                        ? match.words(group, tieBreaker, analysis)
                        : new Query.Boost(
                                onField(group.getFirst().path(), match, false),
                                group.getFirst().boost())));
        return new Query.Best(any, tieBreaker);
    }

    /** Reads fields such as {@code title^3} and {@code attributes.*}. Of one that is listed twice, the last boost stands. */
    private Map<String, Float> patternsOf(List<String> listed) {
        Map<String, Float> patterns = new TreeMap<>();
        for (String weighted : listed.isEmpty() ? List.of("*") : listed) {
            int caret = weighted.indexOf('^');
            fields.countClause();
            patterns.put(
                    caret < 0 ? weighted : weighted.substring(0, caret),
                    caret < 0 ? 1 : boost(weighted.substring(caret + 1)));
        }
        return patterns;
    }

    /** A field that several patterns fit gets all their boosts. */
    private Map<String, Float> boosts(Map<String, Float> patterns) {
        Map<String, Float> boosts = new TreeMap<>();
        patterns.forEach((pattern, boost) -> {
            for (String path : pattern.contains("*") ? fields.matching(pattern) : List.of(pattern)) {
                fields.countClause();
                boosts.merge(path, boost, (one, other) -> one * other);
            }
        });
        return boosts;
    }

    private Query onField(String path, Match match, boolean phrase) {
        Field field = path.equals("_id") ? null : fields.leaf(path);
        if (field != null && field.type() == FieldType.TEXT) {
            return phrase
                    ? new Query.Phrase(path, match.analysisOf(field), match.text(), match.slop(), match.wordless())
                    : match.words(List.of(new Query.Weighted(path, 1)), 0, match.analysisOf(field));
        }
        if (field != null && match.analysis() != null) {
            throw Failure.invalid("[analyzer] is not supported on field [" + path + "], which is not text");
        }
        try {
            return match.fuzziness() == null
                    ? fields.equalTo(path, match.text())
                    : fields.fuzzy(path, match.text(), match.fuzziness());
        } catch (Failure misfit) {
            if (match.lenient()) {
                return new Query.None();
            }
            throw misfit;
        }
    }

    private static void allow(String kind, JsonNode options, List<String> group, String... more) {
        Json.allow(
                kind,
                options,
                Stream.of(COMMON, group, List.of(more)).flatMap(List::stream).toArray(String[]::new));
    }

    static float tieBreaker(JsonNode options, float otherwise) {
        double share = Json.number(options, "tie_breaker", otherwise);
        if (share < 0 || share > 1) {
            throw Failure.invalid("[tie_breaker] must be from 0 to 1");
        }
        return (float) share;
    }

    static float boost(String text) {
        float factor = Values.decimal("boost", text).floatValue();
        if (factor < 0 || !Float.isFinite(factor)) {
            throw Failure.invalid("[boost] must be a finite number from 0 up");
        }
        return factor;
    }
}
