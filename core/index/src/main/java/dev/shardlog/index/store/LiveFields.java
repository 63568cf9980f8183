package dev.shardlog.index.store;

import java.io.IOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.stream.StreamSupport;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FilterCodecReader;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.OneMergeWrappingMergePolicy;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A segment without the fields of the indexes that have no document left in it. Lucene's merges would keep those for ever. */
final class LiveFields extends FilterCodecReader {
    private final FieldInfos fields;

    private LiveFields(CodecReader segment, FieldInfo[] fields) {
        super(segment);
        this.fields = new FieldInfos(fields);
    }

    static MergePolicy keptBy(MergePolicy policy) {
        return new OneMergeWrappingMergePolicy(
                policy,
                merge -> merge.segments.isEmpty()
                        ? merge
                        : new MergePolicy.OneMerge(merge.segments) {
                            @Override
                            public CodecReader wrapForMerge(CodecReader segment) throws IOException {
                                return of(segment);
                            }
                        });
    }

    static CodecReader of(CodecReader segment) throws IOException {
        Set<String> scopes = new HashSet<>();
        Bits live = segment.getLiveDocs();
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
        FieldInfo[] kept = StreamSupport.stream(segment.getFieldInfos().spliterator(), false)
                .filter(field -> !field.name.contains("/") || scopes.contains(Schema.indexOf(field.name)))
                .toArray(FieldInfo[]::new);
        return kept.length == segment.getFieldInfos().size() ? segment : new LiveFields(segment, kept);
    }

    @Override
    public FieldInfos getFieldInfos() {
        return fields;
    }

    @Override
    public FieldsProducer getPostingsReader() {
        FieldsProducer all = in.getPostingsReader();
        return new FieldsProducer() {
            @Override
            public Iterator<String> iterator() {
                return StreamSupport.stream(all.spliterator(), false)
                        .filter(name -> fields.fieldInfo(name) != null)
                        .iterator();
            }

            @Override
            public @Nullable Terms terms(String name) throws IOException {
                return fields.fieldInfo(name) == null ? null : all.terms(name);
            }

            @Override
            public int size() {
                return -1;
            }

            @Override
            public void checkIntegrity() throws IOException {
                all.checkIntegrity();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }
}
