package dev.shardlog.index.store;

import dev.shardlog.index.columns.SegmentColumns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A segment without the fields of the indexes that have no document left in it. Lucene's merges would keep those for ever. */
final class LiveFields extends FilterLeafReader {
    private final FieldInfos fields;

    LiveFields(LeafReader segment) throws IOException {
        super(segment);
        this.fields = new FieldInfos(of(segment, scopesIn(segment, segment.getLiveDocs())));
    }

    /** @param live null if all are */
    static Set<String> scopesIn(LeafReader segment, @Nullable Bits live) throws IOException {
        Set<String> scopes = new HashSet<>();
        TermsEnum all = Terms.getTerms(segment, Schema.INDEX).iterator();
        for (BytesRef scope = all.next(); scope != null; scope = all.next()) {
            PostingsEnum docs = all.postings(null, PostingsEnum.NONE);
            int doc = docs.nextDoc();
            while (doc != DocIdSetIterator.NO_MORE_DOCS && live != null && !live.get(doc)) {
                doc = docs.nextDoc();
            }
            if (doc != DocIdSetIterator.NO_MORE_DOCS) {
                scopes.add(scope.utf8ToString());
            }
        }
        return scopes;
    }

    /** At least those that a merge would keep, with each {@link ChildSpace}'s named apart. */
    static List<String> namesIn(TableSegment segment) throws IOException {
        Set<String> scopes = scopesIn(segment.stored.reader(), segment.live);
        List<String> names = new ArrayList<>();
        Arrays.stream(of(segment.stored.reader(), scopes)).forEach(field -> names.add(field.name));
        for (SegmentColumns.Children each : segment.stored.columns().children()) {
            Arrays.stream(of(each.space().reader(), scopes))
                    .forEach(field -> names.add("/" + each.space().number() + field.name));
        }
        return names;
    }

    private static FieldInfo[] of(LeafReader segment, Set<String> scopes) {
        return StreamSupport.stream(segment.getFieldInfos().spliterator(), false)
                .filter(field -> !field.name.contains("/") || scopes.contains(Schema.indexOf(field.name)))
                .toArray(FieldInfo[]::new);
    }

    @Override
    public FieldInfos getFieldInfos() {
        return fields;
    }

    @Override
    public @Nullable Terms terms(String name) throws IOException {
        return fields.fieldInfo(name) == null ? null : in.terms(name);
    }

    /** The folder checks each block that a merge reads, so Lucene need not read every file once more. */
    @Override
    public void checkIntegrity() {}

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }
}
