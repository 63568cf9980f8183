package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Finds documents by key in one view of a Lucene index. It is for one thread. */
public final class Lookup {
    private static final class Keys {
        final LeafReader segment;
        final KeyFilter filter;
        final TermsEnum terms;
        final BinaryDocValues documents;

        @Nullable
        PostingsEnum postings;

        Keys(LeafReader segment, KeyFilter filter) throws IOException {
            this.filter = filter;
            this.segment = segment;
            this.terms = Terms.getTerms(segment, Schema.KEY).iterator();
            this.documents = Schema.documentsOf(segment);
        }
    }

    private final List<Keys> newestFirst = new ArrayList<>();

    Lookup(IndexReader reader, KeyFilters filters) throws IOException {
        for (LeafReaderContext leaf : reader.leaves().reversed()) {
            newestFirst.add(new Keys(leaf.reader(), filters.of(leaf.reader())));
        }
    }

    public @Nullable Document find(String key) throws IOException {
        BytesRef term = new BytesRef(key);
        long hash = KeyFilter.hash(term);
        for (Keys keys : newestFirst) {
            if (keys.filter.mayHold(hash) && keys.terms.seekExact(term)) {
                PostingsEnum docs = keys.terms.postings(keys.postings, PostingsEnum.NONE);
                keys.postings = docs;
                Bits live = keys.segment.getLiveDocs();
                for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                    if (live == null || live.get(doc)) {
                        // Lucene promises only forward reads, but a column with a value for every document is an array.
                        // The check stops the node if a later version changes that.
                        Document document = Schema.read(keys.documents, doc);
                        Invariants.require(key.endsWith(document.id()), "a key leads to its own document");
                        return document;
                    }
                }
            }
        }
        return null;
    }
}
