package dev.shardlog.index.postings;

import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link TermWriter} wrote. A seek bisects the index in the file, so an open field keeps nothing on the heap. */
final class TermReader extends BaseTermsEnum {
    private static final int GROUP_TERMS = TermWriter.GROUP_TERMS;

    private final FieldTerms field;
    private final Input in;
    private final long size;
    private final BytesRef term = new BytesRef(4 * Long.BYTES);
    private @Nullable RandomAccessInput index;
    private long ord = -1;
    private int docFreq;
    private long repeats;
    private long postingsAt;
    private long postingsEnd;

    /** @param in at the field's first term */
    TermReader(FieldTerms field, Input in) {
        this.field = field;
        this.in = in;
        this.size = field.size();
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
        if (ord + 1 >= size) {
            ord = size;
            return null;
        }
        in.load(3 * Output.NUMBER_BYTES);
        postingsAt = ++ord % GROUP_TERMS == 0 ? in.number() : postingsEnd;
        int shared = (int) in.number();
        int rest = (int) in.number();
        in.load(rest + 3 * Output.NUMBER_BYTES);
        term.length = shared + rest;
        if (term.length > term.bytes.length) {
            term.bytes = ArrayUtil.grow(term.bytes, term.length);
        }
        in.bytes(term.bytes, shared, rest);
        long docs = in.number();
        docFreq = (int) (docs >>> 1);
        repeats = (docs & 1) == 0 ? 0 : in.number();
        postingsEnd = postingsAt + in.number();
        return term;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public SeekStatus seekCeil(BytesRef sought) throws IOException {
        BytesRef target = sought.bytes == term.bytes ? BytesRef.deepCopyOf(sought) : sought;
        long key = TermOrder.keyOf(target);
        boolean ahead = ord >= 0 && ord < size && compareTo(target, key) < 0;
        long from = ord;
        long group = groupOf(target, key, ahead);
        if (!ahead || ord != from || group != ord / GROUP_TERMS) {
            goBefore(group);
        }
        while (next() != null) {
            int order = compareTo(target, key);
            if (order >= 0) {
                return order == 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
            }
        }
        return SeekStatus.END;
    }

    /** The last group that does not start after the target, or else the first. A target that is ahead is mostly near. */
    private long groupOf(BytesRef target, long key, boolean ahead) throws IOException {
        long low = ahead ? ord / GROUP_TERMS : 0;
        long high = field.groups();
        for (long step = 1; ahead && low + step < high; step *= 2) {
            if (startsAfter(low + step, target, key)) {
                high = low + step;
            } else {
                low += step;
            }
        }
        while (high - low > 1) {
            long middle = (low + high) >>> 1;
            if (startsAfter(middle, target, key)) {
                high = middle;
            } else {
                low = middle;
            }
        }
        return low;
    }

    /** If the index cannot tell, it moves to the group's first term. */
    private boolean startsAfter(long group, BytesRef target, long key) throws IOException {
        long first = index().readLong(group * TermWriter.INDEX_ENTRY_BYTES);
        if (first != key) {
            return first > key;
        }
        seekExact(group * GROUP_TERMS);
        return TermOrder.breakTie(term, target) > 0;
    }

    private int compareTo(BytesRef target, long key) {
        long own = TermOrder.keyOf(term);
        return own == key ? TermOrder.breakTie(term, target) : Long.compare(own, key);
    }

    private void goBefore(long group) throws IOException {
        in.seek(index().readLong(group * TermWriter.INDEX_ENTRY_BYTES + Long.BYTES));
        ord = group * GROUP_TERMS - 1;
    }

    private RandomAccessInput index() throws IOException {
        if (index == null) {
            index = field.newIndex();
        }
        return index;
    }

    @Override
    public void seekExact(long target) throws IOException {
        goBefore(Objects.checkIndex(target, size) / GROUP_TERMS);
        while (ord < target) {
            next();
        }
    }

    @Override
    public long ord() {
        return ord;
    }

    @Override
    public BytesRef term() {
        return term;
    }

    @Override
    public int docFreq() {
        return docFreq;
    }

    @Override
    public long totalTermFreq() {
        return docFreq + repeats;
    }

    long postingsAt() {
        return postingsAt;
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
        BlockPostings postings = reuse instanceof BlockPostings used && used.isOf(field)
                ? used
                : new BlockPostings(field, field.newBlockReader(FieldTerms.SEARCH_AHEAD_BYTES));
        return postings.start(
                this, field.hasPositions() && PostingsEnum.featureRequested(flags, PostingsEnum.POSITIONS));
    }

    @Override
    public ImpactsEnum impacts(int flags) {
        return new SlowImpactsEnum(postings(null, flags));
    }
}
