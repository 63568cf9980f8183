package dev.shardlog.index.columns;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;

/**
 * A Lucene index beside a segment's own, whose documents are the {@linkplain NestedObjects children} at some nested paths. They lie in
 * the order of their documents, their <b>roots</b>, and then of their paths and ordinals. So a root's numbers stay few, and a child's
 * value is one cell. It never changes, and any thread may call.
 */
public final class ChildSpace {
    /** Paths share so many spaces by their hash, which bounds a segment's files however many there are. It is stored. */
    public static final int COUNT = 8;

    /** The field that has a child's index and path, as one term. */
    public static final String PATH = "_path";

    private final int number;
    private final LeafReader reader;
    /** For each root and one more, its first child. */
    private final PackedLongValues starts;

    private final Map<String, Integer> pathNumbers = new HashMap<>();
    /** That of each child. Null if all have the same. */
    private final PackedInts.@Nullable Mutable paths;

    public ChildSpace(int number, LeafReader roots, LeafReader reader) throws IOException {
        this.number = number;
        this.reader = reader;
        PackedLongValues.Builder sums =
                PackedLongValues.monotonicBuilder(PackedInts.COMPACT).add(0);
        NumericDocValues counts = DocValues.getNumeric(roots, countField(number));
        long sum = 0;
        for (int root = 0; root < roots.maxDoc(); root++) {
            sum += counts.advanceExact(root) ? counts.longValue() : 0;
            sums.add(sum);
        }
        if (sum != reader.maxDoc()) {
            throw new CorruptIndexException(
                    "its documents and their nested objects do not belong together", reader.toString());
        }
        this.starts = sums.build();
        for (TermsEnum each = Terms.getTerms(reader, PATH).iterator(); each.next() != null; ) {
            pathNumbers.put(each.term().utf8ToString(), pathNumbers.size());
        }
        this.paths = pathNumbers.size() == 1 ? null : pathsOfChildren();
    }

    private PackedInts.Mutable pathsOfChildren() throws IOException {
        PackedInts.Mutable all = PackedInts.getMutable(
                reader.maxDoc(), PackedInts.bitsRequired(pathNumbers.size() - 1), PackedInts.COMPACT);
        for (Map.Entry<String, Integer> path : pathNumbers.entrySet()) {
            PostingsEnum children = reader.postings(new Term(PATH, path.getKey()), PostingsEnum.NONE);
            for (int child = children.nextDoc(); child != NO_MORE_DOCS; child = children.nextDoc()) {
                all.set(child, path.getValue());
            }
        }
        return all;
    }

    /** The space of a path's children. */
    public static int numberOf(String path) {
        return Math.floorMod(path.hashCode(), COUNT);
    }

    /** The column that says how many children each root has in a space. */
    public static String countField(int number) {
        return "_children" + number;
    }

    public int number() {
        return number;
    }

    public LeafReader reader() {
        return reader;
    }

    /** Its children end where those of the next root start. */
    int startOf(int root) {
        return (int) starts.get(root);
    }

    /**
     * Negative if it has no such child.
     *
     * @param path with its index, as in {@link #PATH}
     */
    public int childOf(int root, String path, int ordinal) {
        Integer wanted = pathNumbers.get(path);
        if (wanted == null) {
            return -1;
        }
        int first = startOf(root);
        int end = startOf(root + 1);
        while (paths != null && first < end && paths.get(first) != wanted) {
            first++;
        }
        return first + ordinal < end ? first + ordinal : -1;
    }

    public int rootOf(int child) {
        int low = 0;
        for (int high = (int) starts.size() - 1; high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (startOf(middle) <= child) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
