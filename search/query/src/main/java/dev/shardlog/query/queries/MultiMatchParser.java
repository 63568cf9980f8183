package dev.shardlog.query.queries;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Shingles;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Reads a {@code multi_match}, as a {@link DisMax} of its fields. */
final class MultiMatchParser {
    private enum Type {
        BEST_FIELDS,
        MOST_FIELDS,
        CROSS_FIELDS,
        PHRASE,
        PHRASE_PREFIX,
        BOOL_PREFIX
    }

    private final FieldQueries fields;

    MultiMatchParser(FieldQueries fields) {
        this.fields = fields;
    }

    Query parse(JsonNode options) {
        MatchOptions.allow("multi_match", options, MatchOptions.FOR_WORDS, "fields", "type", "tie_breaker", "slop");
        Type type = Json.choice(options, "type", Type.BEST_FIELDS);
        if (type == Type.BOOL_PREFIX && Json.count(options, "slop", 0) != 0) {
            throw Failure.invalid("[slop] is not supported with type [bool_prefix]");
        }
        Map<String, Float> patterns = patternsOf(Json.scalars("fields", options.path("fields")));
        MatchOptions match = MatchOptions.parse(options, patterns.containsKey("*"));
        if (match.fuzziness() != null
                && (type == Type.CROSS_FIELDS || type == Type.PHRASE || type == Type.PHRASE_PREFIX)) {
            throw Failure.invalid("[fuzziness] is not supported with type [" + Json.label(type) + "]");
        }
        float tieBreaker =
                DisMax.parseTieBreaker(options, type == Type.MOST_FIELDS || type == Type.BOOL_PREFIX ? 1 : 0);
        List<Query> any = new ArrayList<>();
        // As in OpenSearch, fields are blended only if their analysers have the same name.
        Map<String, List<Match.Weighted>> blended = new LinkedHashMap<>();
        boosts(patterns).forEach((path, boost) -> {
            Field field = match.fieldAt(fields, path);
            if (type == Type.CROSS_FIELDS
                    && field != null
                    && (field.type() == FieldType.TEXT || match.cutsValuesOf(field))) {
                String analyzer = requireNonNullElse(
                        match.analyzer(), fields.mapping().analyses().searchNameOf(field));
                blended.computeIfAbsent(analyzer, first -> new ArrayList<>())
                        .add(new Match.Weighted(
                                path,
                                boost,
                                match.cutsValuesOf(field) ? WordValues.of(fields, path, field, match, false) : null));
            } else {
                Query one = switch (type) {
                    case PHRASE -> MatchPhrase.on(fields, path, match);
                    case PHRASE_PREFIX -> PhrasePrefix.on(fields, path, match, options);
                    case BOOL_PREFIX -> BoolPrefix.on(fields, path, match);
                    default -> Match.on(fields, path, match);
                };
                any.add(new Boost(one, boost));
            }
        });
        blended.values().forEach(group -> any.add(blend(group, tieBreaker, match)));
        return new DisMax(any, tieBreaker);
    }

    /** The field with the shortest shingles cuts the text for all. In OpenSearch, the hashes of their names pick one. */
    private Query blend(List<Match.Weighted> group, float tieBreaker, MatchOptions match) {
        Match.Weighted cutting = Collections.min(group, Comparator.comparingInt(each -> wordsPerTerm(each.path())));
        return group.size() > 1
                ? Match.of(
                        group, tieBreaker, match.analysisOf(fields, requireNonNull(fields.leaf(cutting.path()))), match)
                : new Boost(Match.on(fields, cutting.path(), match), cutting.boost());
    }

    private int wordsPerTerm(String path) {
        Shingles shingles = fields.shinglesOf(path);
        return shingles == null || shingles.role() == Shingles.Role.WORDS ? 1 : shingles.words();
    }

    /** The fields that a list stands for, with their boosts. */
    Map<String, Float> fieldsOf(List<String> listed) {
        return boosts(patternsOf(listed));
    }

    /** Reads fields such as {@code title^3} and {@code attributes.*}. Of one that is listed twice, the last boost stands. */
    private Map<String, Float> patternsOf(List<String> listed) {
        Map<String, Float> patterns = new TreeMap<>();
        for (String weighted : listed.isEmpty() ? List.of("*") : listed) {
            int caret = weighted.indexOf('^');
            fields.countClause();
            patterns.put(
                    caret < 0 ? weighted : weighted.substring(0, caret),
                    caret < 0 ? 1 : Boost.parseFactor(weighted.substring(caret + 1)));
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
}
