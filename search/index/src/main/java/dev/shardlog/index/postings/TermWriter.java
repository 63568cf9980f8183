package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Writes one field's terms, which come in order, in groups of 16.
 *
 * <pre>
 * field: | groups | index |
 * group: | where its first term's postings start | terms |
 * term:  | bytes shared with the term before it in the group | other bytes: count, and those |
 *        | 2 * documents, + 1 if it has repeats | sum of the repeats, if any | bytes of its postings |
 * index: | {@linkplain TermOrder#keyOf key} of the first term: 64 | where the group starts: 64 |, for each group
 * </pre>
 */
final class TermWriter {
    static final int GROUP_TERMS = 16;
    static final int INDEX_ENTRY_BYTES = 2 * Long.BYTES;

    private final Output out;
    private final long termsAt;
    private final BytesRefBuilder previous = new BytesRefBuilder();
    private long[] index = new long[2];
    private int indexed;
    private long postingsAt;
    private long terms;
    private long sumDocFreq;
    private long sumTotalTermFreq;

    TermWriter(Output out, long postingsAt) {
        this.out = out;
        this.termsAt = out.position();
        this.postingsAt = postingsAt;
    }

    void add(BytesRef term, int docFreq, long totalTermFreq, long postingsEnd) throws IOException {
        out.reserve(6 * Output.NUMBER_BYTES + term.length);
        int shared = 0;
        if (terms++ % GROUP_TERMS == 0) {
            index = ArrayUtil.grow(index, indexed + 2);
            index[indexed++] = TermOrder.keyOf(term);
            index[indexed++] = out.position();
            out.number(postingsAt);
        } else {
            shared = TermOrder.sharedBytes(previous.get(), term);
        }
        out.number(shared);
        out.number(term.length - shared);
        out.bytes(term.bytes, term.offset + shared, term.length - shared);
        out.number(2L * docFreq + Long.signum(totalTermFreq - docFreq));
        if (totalTermFreq > docFreq) {
            out.number(totalTermFreq - docFreq);
        }
        out.number(postingsEnd - postingsAt);
        previous.copyBytes(term);
        postingsAt = postingsEnd;
        sumDocFreq += docFreq;
        sumTotalTermFreq += totalTermFreq;
    }

    FieldSummary finish(int docCount) throws IOException {
        long indexAt = out.position();
        for (int i = 0; i < indexed; i++) {
            out.reserve(Long.BYTES);
            out.int64(index[i]);
        }
        return new FieldSummary(termsAt, indexAt, postingsAt, terms, sumDocFreq, sumTotalTermFreq, docCount);
    }
}
