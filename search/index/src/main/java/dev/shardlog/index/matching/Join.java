package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.index.columns.ChildSpace;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.store.Schema;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/**
 * Which objects at a nested path, the <b>children</b>, lie within which of a segment's documents or outer objects, the <b>parents</b>.
 * A parent's children follow each other, and come after those of earlier parents. Any thread may call.
 */
public final class Join {
    /** The parent of what lies at another path. */
    public static final int NONE = -1;

    private record CacheKey(String countField, boolean listsParents) {}

    /**
     * @param starts for each parent and one more; with no children, those of the next
     * @param parents for each child. Null if there was no room, and a parent is then sought among the starts
     */
    private record Links(int[] starts, char[] counts, int @Nullable [] parents, int mostChildren) {}

    private final String index;
    private final SearchedSegment parents;
    private final SearchedSegment children;
    private final Links links;

    private Join(String index, SearchedSegment parents, SearchedSegment children, Links links) {
        this.index = index;
        this.parents = parents;
        this.children = children;
        this.links = links;
    }

    /** Null if none of these parents has a child at the path. */
    public static @Nullable Join of(SearchedSegment parents, String index, String path) throws IOException {
        Join last = parents.lastJoin;
        if (last != null && last.children.path().equals(path) && last.index.equals(index)) {
            return last;
        }
        String field = Schema.scoped(index, path);
        String countField = Schema.descendantsOf(field, parents.path());
        SearchedSegment children = NestedObjects.liesWithin(path, parents.path()) && parents.mayHave(countField)
                ? parents.at(index, path)
                : null;
        if (children == null) {
            return null;
        }
        Links links = parents.kept(new CacheKey(countField, true), () -> linksOf(parents, countField, children, field));
        Join join = new Join(index, parents, children, links);
        parents.lastJoin = join;
        return join;
    }

    /** The same from the other end. */
    public static @Nullable Join above(SearchedSegment children, String index, String path) throws IOException {
        SearchedSegment parents = children.at(index, path);
        return parents == null ? null : of(parents, index, children.path());
    }

    private static Links linksOf(SearchedSegment parents, String countField, SearchedSegment children, String path)
            throws IOException {
        long bytes = (long) (Integer.BYTES + Character.BYTES) * parents.maxDoc();
        Links whole = parents.cachedIfRoom(
                new CacheKey(countField, true),
                bytes + (long) Integer.BYTES * children.maxDoc(),
                () -> load(parents.reader(), countField, children.reader(), path, true));
        return whole != null
                ? whole
                : parents.required(
                        new CacheKey(countField, false),
                        bytes,
                        () -> load(parents.reader(), countField, children.reader(), path, false));
    }

    private static Links load(
            LeafReader parents, String countField, LeafReader children, String path, boolean listsParents)
            throws IOException {
        int[] starts = new int[parents.maxDoc() + 1];
        char[] counts = new char[parents.maxDoc()];
        int[] parentOf = new int[listsParents ? children.maxDoc() : 0];
        Arrays.fill(parentOf, NONE);
        NumericDocValues stored = DocValues.getNumeric(parents, countField);
        DocIdSetIterator members = requireNonNullElse(
                children.postings(new Term(ChildSpace.PATH, path), PostingsEnum.NONE), DocIdSetIterator.empty());
        int most = 0;
        int child = members.nextDoc();
        for (int parent = 0; parent < counts.length; parent++) {
            starts[parent] = Math.min(child, children.maxDoc());
            counts[parent] = (char) (stored.advanceExact(parent) ? stored.longValue() : 0);
            most = Math.max(most, counts[parent]);
            for (int left = counts[parent]; left > 0; left--, child = members.nextDoc()) {
                if (listsParents) {
                    parentOf[child] = parent;
                }
            }
        }
        starts[counts.length] = children.maxDoc();
        return new Links(starts, counts, listsParents ? parentOf : null, most);
    }

    /** The same links, to another instant of the children. */
    Join withChildren(SearchedSegment other) {
        return new Join(index, parents, other, links);
    }

    public SearchedSegment parents() {
        return parents;
    }

    public SearchedSegment children() {
        return children;
    }

    /** Its first child. It may be asked for the number after the last parent. */
    public int startOf(int parent) {
        return links.starts[parent];
    }

    public int endOf(int parent) {
        return links.starts[parent] + links.counts[parent];
    }

    public int parentOf(int child) {
        int[] listed = links.parents;
        if (listed != null) {
            return listed[child];
        }
        int parent = DocSet.seek(links.starts, 0, links.counts.length, child + 1) - 1;
        return parent >= 0 && child < endOf(parent) ? parent : NONE;
    }

    /** Of one parent. */
    public int mostChildren() {
        return links.mostChildren;
    }
}
