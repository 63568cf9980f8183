package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The steps of parsing that involve an analyser. Only indexers have those, so elsewhere it notes that they must parse again. */
final class QueryAnalysis {
    private static final Pattern BETWEEN_WILDCARDS = Pattern.compile("\\\\.|([^*?\\\\]+)");

    private final Mapping mapping;
    private final QueryString.@Nullable Syntax syntax;
    private boolean leftUnread;

    QueryAnalysis(Mapping mapping, QueryString.@Nullable Syntax syntax) {
        this.mapping = mapping;
        this.syntax = syntax;
    }

    void leaveToIndexers() {
        leftUnread |= syntax == null;
    }

    boolean hasLeftUnread() {
        return leftUnread;
    }

    /** The same on an indexer. Elsewhere a long recipe gets a stand-in, so that its word lists do not travel with the search. */
    Analysis light(Analysis analysis) {
        if (syntax != null || !analysis.isLong()) {
            return analysis;
        }
        leaveToIndexers();
        return Analysis.STANDARD;
    }

    /** The words of a text, by position. There are none until an indexer parses again. */
    List<List<String>> positions(Analysis analysis, String text) {
        leaveToIndexers();
        return syntax == null ? List.of() : syntax.positions(analysis, text);
    }

    String normalize(Field field, String text) {
        Analysis normalizer = mapping.normalizerOf(field);
        if (normalizer == null) {
            return text;
        }
        leaveToIndexers();
        return syntax == null ? text : syntax.normalize(normalizer, text);
    }

    TermPattern normalize(Field field, TermPattern pattern) {
        String text = pattern.kind() != TermPattern.Kind.WILDCARD
                ? normalize(field, pattern.text())
                : BETWEEN_WILDCARDS
                        .matcher(pattern.text())
                        .replaceAll(part -> Matcher.quoteReplacement(
                                part.group(1) == null ? part.group() : normalize(field, part.group())));
        return new TermPattern(pattern.kind(), text, pattern.ignoresCase(), pattern.operators(), pattern.mostWork());
    }
}
