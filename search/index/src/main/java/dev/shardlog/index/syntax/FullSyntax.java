package dev.shardlog.index.syntax;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.query.queries.MatchAll;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Lucene's classic syntax, for {@code query_string}. */
final class FullSyntax extends QueryParser {
    /** Stands for a {@code ~} with no number. */
    private static final float USUAL_DISTANCE = 1000;

    private static final Pattern COMPARISON = Pattern.compile("(?s)([<>])(=?)(.+)");

    private final Leaves leaves;
    private final Mapping mapping;
    private final JsonNode options;

    /** The last words that stood together with no operator. */
    private @Nullable Query run;

    FullSyntax(Leaves leaves, Mapping mapping, JsonNode options) {
        super(null, Analyzers.of(Analysis.STANDARD));
        this.leaves = leaves;
        this.mapping = mapping;
        this.options = options;
        setDefaultOperator(leaves.needsAll() ? AND_OPERATOR : OR_OPERATOR);
        setPhraseSlop(Json.count(options, "phrase_slop", 0));
    }

    @Nullable
    Query read(String text) {
        try {
            return text.isBlank() ? null : parse(text);
        } catch (ParseException | IllegalArgumentException malformed) {
            throw Failure.invalid("[query_string] cannot read its query: "
                    + String.valueOf(malformed.getMessage()).lines().findFirst().orElse(""));
        }
    }

    @Override
    protected @Nullable Query getFieldQuery(@Nullable String given, String text, boolean quoted) {
        String name = given == null && options.hasNonNull("default_field")
                ? Json.scalar("default_field", options.get("default_field"))
                : given;
        if ("_exists_".equals(name)) {
            return leaves.exists(text);
        }
        java.util.regex.Matcher comparison = COMPARISON.matcher(text);
        if (name != null && !comparison.matches() && options.has("time_zone") && isDate(name)) {
            return leaves.range(name, text, true, text, true);
        }
        if ((name == null && !options.path("fields").isEmpty()) || !comparison.matches()) {
            Query words = leaves.words(name, text);
            run = text.contains(" ") ? words : null;
            return words;
        }
        boolean inclusive = !comparison.group(2).isEmpty();
        return comparison.group(1).equals(">")
                ? leaves.range(name, comparison.group(3), inclusive, null, true)
                : leaves.range(name, null, true, comparison.group(3), inclusive);
    }

    private boolean isDate(String path) {
        Field field = mapping.searchable(path);
        return field != null && field.type() == FieldType.DATE;
    }

    @Override
    protected @Nullable Query getFieldQuery(@Nullable String name, String text, int slop) {
        return "_exists_".equals(name) ? leaves.exists(text) : leaves.phrase(name, text, slop);
    }

    /** As in OpenSearch, each word of a run counts toward {@code minimum_should_match}. */
    @Override
    protected void addClause(List<BooleanClause> clauses, int conjunction, int modifier, @Nullable Query query) {
        boolean spreads =
                query != null && query.equals(run) && options.has("minimum_should_match") && !leaves.needsAll();
        super.addClause(
                clauses, conjunction, modifier, spreads ? new Leaf(Minimums.spread(Leaf.unwrap(query))) : query);
        run = null;
    }

    @Override
    protected Query getRangeQuery(
            @Nullable String name, @Nullable String from, @Nullable String to, boolean withFrom, boolean withTo) {
        return leaves.range(name, from, withFrom, to, withTo);
    }

    @Override
    protected float getFuzzyDistance(Token mark, String text) {
        return mark.image.length() == 1 ? USUAL_DISTANCE : Math.min(2, Float.parseFloat(mark.image.substring(1)));
    }

    @Override
    protected Query getFuzzyQuery(@Nullable String name, String text, float distance) {
        return leaves.fuzzy(
                name,
                text,
                distance == USUAL_DISTANCE
                        ? options.path("fuzziness").asString("AUTO")
                        : String.valueOf((int) distance));
    }

    @Override
    protected @Nullable Query getPrefixQuery(@Nullable String name, String text) {
        return leaves.prefix(name, text);
    }

    @Override
    protected Query getWildcardQuery(@Nullable String name, String text) {
        if (text.equals("*")) {
            return leaves.isEveryField(name) ? new Leaf(new MatchAll()) : leaves.exists(name);
        }
        if ((text.startsWith("*") || text.startsWith("?")) && !Json.flag(options, "allow_leading_wildcard", true)) {
            throw Failure.invalid("[" + text + "] starts with a wildcard, and [allow_leading_wildcard] is false");
        }
        return leaves.pattern(name, "wildcard", text);
    }

    @Override
    protected Query getRegexpQuery(@Nullable String name, String text) {
        return leaves.pattern(name, "regexp", text);
    }
}
