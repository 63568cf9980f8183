package dev.shardlog.index.postings;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;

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
    /** The term before, but only if its keys do not hold all of it. */
    private final BytesRefBuilder previous = new BytesRefBuilder();

    private long previousKey;
    private long previousSecondKey;
    private int previousLength;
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
        int shared = follow(term);
        if (terms++ % GROUP_TERMS == 0) {
            index = ArrayUtil.grow(index, indexed + 2);
            index[indexed++] = previousKey;
            index[indexed++] = out.position();
            out.number(postingsAt);
            shared = 0;
        }
        out.number(shared);
        out.number(term.length - shared);
        out.bytes(term.bytes, term.offset + shared, term.length - shared);
        out.number(2L * docFreq + Long.signum(totalTermFreq - docFreq));
        if (totalTermFreq > docFreq) {
            out.number(totalTermFreq - docFreq);
        }
        out.number(postingsEnd - postingsAt);
        postingsAt = postingsEnd;
        sumDocFreq += docFreq;
        sumTotalTermFreq += totalTermFreq;
    }

    /** Makes it the previous term, and returns how many bytes it shares with the last one. */
    private int follow(BytesRef term) {
        long key = TermOrder.keyOf(term);
        long secondKey = TermOrder.secondKeyOf(term);
        int bits = Long.numberOfLeadingZeros(key ^ previousKey);
        bits += (bits / Long.SIZE) * Long.numberOfLeadingZeros(secondKey ^ previousSecondKey);
        int shared = Math.min(bits / Byte.SIZE, Math.min(term.length, previousLength));
        if (term.length > TermOrder.KEYS_BYTES) {
            if (shared == TermOrder.KEYS_BYTES && previousLength > shared) {
                shared = StringHelper.bytesDifference(previous.get(), term);
            }
            previous.copyBytes(term);
        }
        previousKey = key;
        previousSecondKey = secondKey;
        previousLength = term.length;
        return shared;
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
