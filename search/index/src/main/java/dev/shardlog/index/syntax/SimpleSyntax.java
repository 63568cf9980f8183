package dev.shardlog.index.syntax;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.values.Json;
import dev.shardlog.index.store.Analyzers;
import dev.shardlog.runtime.Failure;
import java.util.Locale;
import java.util.Map;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Lucene's syntax that takes any text, for {@code simple_query_string}. */
final class SimpleSyntax extends SimpleQueryParser {
    private final Leaves leaves;

    SimpleSyntax(Leaves leaves, JsonNode options) {
        super(Analyzers.of(Analysis.STANDARD), Map.of(), flagsOf(options));
        this.leaves = leaves;
        setDefaultOperator(leaves.needsAll() ? BooleanClause.Occur.MUST : BooleanClause.Occur.SHOULD);
    }

    private static int flagsOf(JsonNode options) {
        if (!options.has("flags") || options.get("flags").isInt()) {
            return options.path("flags").asInt(-1);
        }
        int all = 0;
        for (String name : Json.scalar("flags", options.get("flags"))
                .toUpperCase(Locale.ROOT)
                .split("\\|", -1)) {
            all |= switch (name) {
                case "ALL", "" -> -1;
                case "NONE" -> 0;
                case "AND" -> AND_OPERATOR;
                case "OR" -> OR_OPERATOR;
                case "NOT" -> NOT_OPERATOR;
                case "PREFIX" -> PREFIX_OPERATOR;
                case "PHRASE" -> PHRASE_OPERATOR;
                case "PRECEDENCE" -> PRECEDENCE_OPERATORS;
                case "ESCAPE" -> ESCAPE_OPERATOR;
                case "WHITESPACE" -> WHITESPACE_OPERATOR;
                case "FUZZY" -> FUZZY_OPERATOR;
                case "NEAR", "SLOP" -> NEAR_OPERATOR;
                default -> throw Failure.invalid("[flags] [" + name + "] is not supported");
            };
        }
        return all;
    }

    @Override
    protected @Nullable Query newDefaultQuery(String text) {
        return leaves.words(null, text);
    }

    @Override
    protected Query newFuzzyQuery(String text, int fuzziness) {
        return leaves.fuzzy(null, text, String.valueOf(fuzziness));
    }

    @Override
    protected @Nullable Query newPhraseQuery(String text, int slop) {
        return leaves.phrase(null, text, slop);
    }

    @Override
    protected @Nullable Query newPrefixQuery(String text) {
        return leaves.prefix(null, text);
    }
}
