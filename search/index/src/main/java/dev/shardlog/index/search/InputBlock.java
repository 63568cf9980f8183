package dev.shardlog.index.search;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.store.CompletionTerms;
import dev.shardlog.runtime.Utf8Order;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** Bounds on some {@link CompletionTerms} that follow each other, so that a long prefix can pass over those that cannot be suggested. */
record InputBlock(BytesRef first, int mostWeight, String leastText) {
    static final int TERMS = 64;

    private static final int BYTES = 128;

    private record CacheKey(String field, BytesRef head) {}

    /** In their order, blocks that cover at least the terms with this start. Longer starts share those of their first bytes. */
    static List<InputBlock> covering(SearchedSegment segment, String field, BytesRef start, Budget budget)
            throws IOException {
        BytesRef head = BytesRef.deepCopyOf(
                new BytesRef(start.bytes, start.offset, Math.min(start.length, 1 + CompletionTerms.HEAD_BYTES)));
        CacheKey key = new CacheKey(field, head);
        return segment.kept(
                key,
                () -> segment.cached(
                        key,
                        () -> read(Terms.getTerms(segment.reader(), field).iterator(), head, budget),
                        blocks -> blocks.stream().mapToLong(InputBlock::bytes).sum()));
    }

    /** The place of the first block that begins after a term. */
    static int firstAfter(List<InputBlock> blocks, BytesRef term) {
        return Math.abs(1
                + Collections.binarySearch(
                        blocks, new InputBlock(term, 0, ""), Comparator.comparing(InputBlock::first)));
    }

    private long bytes() {
        return BYTES + first.length + 2L * leastText.length();
    }

    private static List<InputBlock> read(TermsEnum terms, BytesRef head, Budget budget) throws IOException {
        List<InputBlock> blocks = new ArrayList<>();
        BytesRef term = Completer.seek(terms, head);
        for (int count = 0; term != null && StringHelper.startsWith(term, head); count++, term = terms.next()) {
            budget.spendOnDetails(Completer.STEPS_FOR_A_TERM);
            int weight = CompletionTerms.weightOf(term);
            String text = CompletionTerms.inputOf(term).text();
            if (count % TERMS == 0) {
                blocks.add(new InputBlock(BytesRef.deepCopyOf(term), weight, text));
                budget.borrow(blocks.getLast().bytes());
            } else {
                blocks.add(blocks.removeLast().with(weight, text));
            }
        }
        return blocks;
    }

    private InputBlock with(int weight, String text) {
        return new InputBlock(
                first, Math.max(mostWeight, weight), Utf8Order.compare(text, leastText) < 0 ? text : leastText);
    }
}
