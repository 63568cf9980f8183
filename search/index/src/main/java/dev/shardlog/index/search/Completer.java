package dev.shardlog.index.search;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.writes.CompletionInput;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.store.CompletionKeys;
import dev.shardlog.index.store.CompletionTerms;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.suggest.Completing;
import dev.shardlog.query.suggest.Completing.Category;
import dev.shardlog.query.suggest.Completing.Option;
import dev.shardlog.query.suggest.Lookup;
import dev.shardlog.query.suggest.Words;
import dev.shardlog.runtime.Utf8Order;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Answers one {@link Lookup} of a completion suggester, from {@link CompletionTerms}. */
final class Completer {
    static final int STEPS_FOR_A_TERM = 10;
    private static final int STEPS_FOR_A_SEEK = 50;
    private static final int OPTION_BYTES = 256;

    private final Lookup lookup;
    private final Completing asked;
    private final Budget budget;
    private final int mostBoost;
    private final Shortlist best;

    Completer(Lookup lookup, Completing asked, Budget budget) {
        this.lookup = lookup;
        this.asked = asked;
        this.budget = budget;
        this.best = new Shortlist(asked, budget);
        this.mostBoost =
                asked.categories().stream().mapToInt(Category::boost).max().orElse(0);
    }

    Words run(List<SearchedSegment> segments) throws IOException {
        CompletionKeys keys = CompletionKeys.ofPrefix(requireNonNull(lookup.analysis()), asked.field(), lookup.text());
        for (BytesRef key = keys.next(); key != null; key = keys.next()) {
            budget.spendOnDetails(STEPS_FOR_A_SEEK * (1L + segments.size()));
            TypedPrefix prefix = new TypedPrefix(key, asked.typos(), budget);
            for (SearchedSegment segment : segments) {
                scan(segment, prefix);
            }
        }
        List<Option> options = new ArrayList<>();
        for (Shortlist.Found found : best.finish()) {
            Option option = found.option();
            byte[] source = asked.source() == null
                    ? option.source()
                    : budget.filtering.apply(
                            asked.shown(),
                            asked.source(),
                            found.segment().leaf().documents().read(found.doc()).source());
            budget.keep(
                    OPTION_BYTES + 2L * (option.text().length() + option.id().length()) + source.length);
            options.add(new Option(option.text(), option.score(), option.id(), option.categories(), source));
        }
        return Words.ofCompletions(options);
    }

    private void scan(SearchedSegment segment, TypedPrefix prefix) throws IOException {
        boolean bestFirst = prefix.isExact() && prefix.certain.length <= CompletionTerms.HEAD_BYTES;
        BytesRef start = CompletionTerms.startOf(prefix.certain, bestFirst);
        TermsEnum terms = Terms.getTerms(segment.reader(), Schema.scoped(lookup.index(), lookup.path()))
                .iterator();
        for (BytesRef term = seek(terms, start); term != null && StringHelper.startsWith(term, start); ) {
            budget.spendOnDetails(STEPS_FOR_A_TERM);
            int fit = prefix.fitOf(term);
            BytesRef shared = BytesRef.deepCopyOf(new BytesRef(term.bytes, term.offset, Math.abs(fit)));
            term = fit < 0
                    ? seekPast(terms, shared)
                    : scanAlike(segment, terms, shared, prefix.likenessOf(shared), bestFirst);
        }
    }

    /** Goes through the terms with one start, from the term in hand. Returns the next term that may matter. */
    private @Nullable BytesRef scanAlike(
            SearchedSegment segment, TermsEnum terms, BytesRef start, int likeness, boolean bestFirst)
            throws IOException {
        PostingsEnum docs = null;
        List<InputBlock> blocks = List.of();
        int next = 0;
        BytesRef term = terms.term();
        for (int read = 1; term != null && StringHelper.startsWith(term, start); read++) {
            budget.spendOnDetails(STEPS_FOR_A_TERM);
            if (mayBeAmongBest(term, likeness)) {
                docs = terms.postings(docs, PostingsEnum.NONE);
                offerAll(segment, docs, CompletionTerms.inputOf(term), likeness);
            } else if (bestFirst && isDecided(term, likeness)) {
                return null;
            }
            if (read == InputBlock.TERMS && !bestFirst) {
                blocks = InputBlock.covering(segment, Schema.scoped(lookup.index(), lookup.path()), start, budget);
                next = InputBlock.firstAfter(blocks, term);
            }
            term = terms.next();
            if (next < blocks.size() && blocks.get(next).first().equals(term)) {
                int wanted = next;
                while (startsWith(blocks, wanted, start)
                        && !mayBeAmongBest(blocks.get(wanted).mostWeight(), blocks.get(wanted)::leastText, likeness)) {
                    wanted++;
                }
                if (wanted > next) {
                    term = startsWith(blocks, wanted, start)
                            ? seek(terms, blocks.get(wanted).first())
                            : seekPast(terms, start);
                }
                next = wanted + 1;
            }
        }
        return term;
    }

    private static boolean startsWith(List<InputBlock> blocks, int place, BytesRef start) {
        return place < blocks.size()
                && StringHelper.startsWith(blocks.get(place).first(), start);
    }

    static @Nullable BytesRef seek(TermsEnum terms, BytesRef least) throws IOException {
        return terms.seekCeil(least) == TermsEnum.SeekStatus.END ? null : terms.term();
    }

    /** UTF-8 has no byte that would overflow. */
    private static @Nullable BytesRef seekPast(TermsEnum terms, BytesRef start) throws IOException {
        BytesRef beyond = BytesRef.deepCopyOf(start);
        beyond.bytes[beyond.length - 1]++;
        return seek(terms, beyond);
    }

    /** As in OpenSearch, a zero is left out of the product. */
    private static float scoreOf(int weight, long boost) {
        return boost == 0 ? weight : weight == 0 ? boost : (float) weight * boost;
    }

    private boolean mayBeAmongBest(BytesRef term, int likeness) {
        return mayBeAmongBest(
                CompletionTerms.weightOf(term),
                () -> CompletionTerms.inputOf(term).text(),
                likeness);
    }

    private boolean mayBeAmongBest(int weight, Supplier<String> text, int likeness) {
        Option last = best.last();
        if (last == null) {
            return true;
        }
        float most = scoreOf(weight, (long) mostBoost + likeness);
        return most > last.score() || (most == last.score() && Utf8Order.compare(text.get(), last.text()) <= 0);
    }

    /** Whether no term with a lower weight can tie with the last. Weights of 0 and 1 may score alike, as may those that a float rounds. */
    private boolean isDecided(BytesRef term, int likeness) {
        int weight = CompletionTerms.weightOf(term);
        return weight == 0
                || scoreOf(weight - 1, (long) mostBoost + likeness)
                        < requireNonNull(best.last()).score();
    }

    private void offerAll(SearchedSegment segment, PostingsEnum docs, CompletionInput input, int likeness)
            throws IOException {
        for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
            budget.spendOnDetails(STEPS_FOR_A_TERM
                    + (long) asked.categories().size() * (1 + input.categories().size()));
            if (!segment.leaf().live().get(doc)) {
                continue;
            }
            int boost = asked.categories().isEmpty() ? 0 : -1;
            List<String> fitting = List.of();
            for (Category category : asked.categories()) {
                String value = category.boost() > boost ? valueOf(category, input, segment, doc) : null;
                if (value != null) {
                    boost = category.boost();
                    fitting = List.of(CompletionInput.category(category.context(), value));
                }
            }
            if (boost >= 0) {
                float score = scoreOf(input.weight(), (long) boost + likeness);
                best.offer(new Shortlist.Found(
                        new Option(
                                input.text(), score, segment.leaf().documents().id(doc), fitting, new byte[0]),
                        segment,
                        doc));
            }
        }
    }

    /** The first value of the input or its document that the category takes, if any. */
    private @Nullable String valueOf(Category category, CompletionInput input, SearchedSegment segment, int doc)
            throws IOException {
        List<String> values = input.categories().stream()
                .filter(own -> CompletionInput.contextOf(own) == category.context())
                .map(own -> own.substring(1))
                .collect(Collectors.toCollection(ArrayList::new));
        if (category.column() != null) {
            // Each term's documents start anew, and a reader goes only forward.
            ColumnReader column = segment.column(Schema.scoped(lookup.index(), category.column()), true);
            column.read(new int[] {doc}, 1, batch -> {
                budget.spendOnDetails((long) STEPS_FOR_A_TERM * (1 + batch.size));
                for (int i = 0; i < batch.size; i++) {
                    values.add(column.termOf((int) batch.values[i]).utf8ToString());
                }
            });
        }
        return values.stream().filter(category::takes).min(Utf8Order::compare).orElse(null);
    }
}
