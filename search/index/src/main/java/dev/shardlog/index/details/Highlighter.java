package dev.shardlog.index.details;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.index.hits.TopHits;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.query.hits.Highlight;
import dev.shardlog.query.hits.SourcePaths;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.queries.Query;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.highlight.SimpleHTMLEncoder;
import org.apache.lucene.search.uhighlight.Passage;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Marks the query's words in the sources of hits. No offsets are stored, so it analyses the texts again. */
final class Highlighter implements Detail {
    private static final int MAX_CHARS = 1_000_000;
    private static final int STEPS_PER_CHAR = 8;
    private static final int STEPS_PER_FIELD = 500;
    private static final int FRAGMENT_BYTES = 128;

    /** @param stepsPerChar more for each phrase and pattern that is tried on a text */
    private record Prepared(Highlight field, @Nullable WordFinder finder, long stepsPerChar, Fragments fragments) {}

    private final List<Prepared> fields = new ArrayList<>();
    private final SourceFilter shown;
    private final Budget budget;

    Highlighter(List<Highlight> asked, Set<String> booleans, SourceFilter shown, Query query, Budget budget)
            throws IOException {
        this.shown = shown;
        this.budget = budget;
        for (Highlight field : asked) {
            var sought = SoughtWords.of(requireNonNullElse(field.query(), query), field, booleans, budget);
            if (!sought.isEmpty() || field.cutting().charsWithoutMatch() > 0) {
                long steps = STEPS_PER_CHAR
                        + sought.stream()
                                .filter(each -> !(each instanceof TermQuery))
                                .count()
                        + sought.size() / 16;
                fields.add(new Prepared(
                        field,
                        sought.isEmpty() ? null : new WordFinder(field.analysis(), sought, budget, steps),
                        steps,
                        new Fragments(
                                field.cutting(),
                                field.cutting().fragments() == 0 || field.analysis() == null,
                                budget)));
            }
        }
    }

    @Override
    public void add(List<TopHits.Candidate> hits, List<ObjectNode> into) throws IOException {
        for (int i = 0; i < hits.size() && !fields.isEmpty(); i++) {
            byte[] bytes = hits.get(i)
                    .segment()
                    .leaf()
                    .documents()
                    .read(hits.get(i).doc())
                    .source();
            long parsedBytes = SearchMemory.parsedBytes(bytes);
            budget.spendOnDetails(bytes.length);
            budget.borrow(parsedBytes);
            Map<SourcePaths, List<JsonNode>> values = SourceValues.gather(
                    bytes, shown, fields.stream().map(each -> each.field().sourcePaths()), budget);
            for (Prepared each : fields) {
                String text = textOf(
                        each.field(), requireNonNull(values.get(each.field().sourcePaths())));
                for (Passage passage : text.isEmpty() ? List.<Passage>of() : passagesOf(each, text)) {
                    String marked = mark(text, passage, each.field().marking());
                    if (!marked.isEmpty()) {
                        into.get(i)
                                .withObjectProperty("highlight")
                                .withArrayProperty(each.field().path())
                                .add(marked);
                    }
                }
                if (each.finder() != null) {
                    each.finder().release();
                }
            }
            budget.borrow(-parsedBytes);
        }
    }

    private List<Passage> passagesOf(Prepared each, String text) throws IOException {
        if (text.length() > MAX_CHARS) {
            throw Failure.invalid("[" + each.field().path() + "] of a hit has over " + MAX_CHARS
                    + " characters, which is the limit for [highlight]");
        }
        budget.spendOnDetails(STEPS_PER_FIELD + text.length() * each.stepsPerChar());
        List<Passage> passages = each.finder() == null
                ? List.of()
                : each.fragments().around(text, each.finder().find(text));
        return passages.isEmpty() && each.field().cutting().charsWithoutMatch() > 0
                ? each.fragments().opening(text)
                : passages;
    }

    private String mark(String text, Passage passage, Highlight.Marking marking) {
        budget.keep(FRAGMENT_BYTES
                + (marking.escapesHtml() ? 6L : 2L) * passage.getLength()
                + 2L
                        * passage.getNumMatches()
                        * (marking.before().length() + marking.after().length()));
        UnaryOperator<String> encoder =
                marking.escapesHtml() ? SimpleHTMLEncoder::htmlEncode : UnaryOperator.identity();
        StringBuilder marked = new StringBuilder();
        int done = passage.getStartOffset();
        for (int i = 0; i < passage.getNumMatches(); i++) {
            int start = passage.getMatchStarts()[i];
            int end = passage.getMatchEnds()[i];
            while (i + 1 < passage.getNumMatches() && passage.getMatchStarts()[i + 1] < end) {
                end = Math.max(end, passage.getMatchEnds()[++i]);
            }
            end = Math.min(end, passage.getEndOffset());
            marked.append(encoder.apply(text.substring(done, start)))
                    .append(marking.before())
                    .append(encoder.apply(text.substring(start, end)))
                    .append(marking.after());
            done = end;
        }
        return marked.append(encoder.apply(text.substring(done, passage.getEndOffset())))
                .toString()
                .trim();
    }

    private String textOf(Highlight field, List<JsonNode> values) throws IOException {
        StringJoiner joined = new StringJoiner(String.valueOf(WordFinder.SEPARATOR));
        for (JsonNode value : values) {
            String text = value.isNull() ? field.nullValue() : value.asString();
            if (text != null && text.length() <= field.ignoreAbove() && joined.length() <= MAX_CHARS) {
                joined.add(
                        field.normalizer() == null ? text : SourceValues.normalized(field.normalizer(), text, budget));
            }
        }
        return joined.toString();
    }
}
