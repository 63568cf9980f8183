package dev.shardlog.index.store;

import dev.shardlog.query.model.TieOrder;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TieOrder#hash} of every document, 4 bytes each. A segment's are taken from its keys: before a view
 * shows it, or, if it is very large and nothing has been searched, when a search first needs them. Any thread may call.
 */
public final class TieHashes {
    private static final int BLOCK = 64;

    /** An indexer that only serves gets should not keep the hashes of all its documents. */
    private static final int MOST_DOCUMENTS_UNASKED = 2_000_000;

    private final Map<IndexReader.CacheKey, Slot> bySegment = new ConcurrentHashMap<>();
    private volatile boolean asked;

    /** One segment's hashes. */
    public static final class Table {
        private final int[] hashes;
        private final int[] leastInBlock;

        private Table(LeafReader segment) throws IOException {
            hashes = new int[segment.maxDoc()];
            leastInBlock = new int[Math.ceilDiv(hashes.length, BLOCK)];
            Arrays.fill(leastInBlock, Integer.MAX_VALUE);
            TermsEnum keys = Terms.getTerms(segment, Schema.KEY).iterator();
            PostingsEnum docs = null;
            for (BytesRef key = keys.next(); key != null; key = keys.next()) {
                int id = key.offset;
                while (key.bytes[id] != '/') {
                    id++;
                }
                int hash = TieOrder.hash(key.bytes, id + 1, key.offset + key.length - id - 1);
                docs = keys.postings(docs, PostingsEnum.NONE);
                for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                    hashes[doc] = hash;
                    leastInBlock[doc / BLOCK] = Math.min(leastInBlock[doc / BLOCK], hash);
                }
            }
        }

        public int of(int doc) {
            return hashes[doc];
        }

        /** The first document from this one on whose hash is at most {@code most}. */
        public int next(int from, int most) {
            int doc = from;
            while (doc < hashes.length) {
                if (leastInBlock[doc / BLOCK] > most) {
                    doc += BLOCK - doc % BLOCK;
                } else if (hashes[doc] <= most) {
                    return doc;
                } else {
                    doc++;
                }
            }
            return DocIdSetIterator.NO_MORE_DOCS;
        }
    }

    /** Searches that meet a new segment together build its table once. */
    private static final class Slot {
        private @Nullable Table table;

        synchronized Table of(LeafReader segment) throws IOException {
            if (table == null) {
                table = new Table(segment);
            }
            return table;
        }
    }

    /** Takes a new segment before searches see it. They would all wait while the first read its keys. */
    void prepare(LeafReader segment) throws IOException {
        if (asked || segment.maxDoc() <= MOST_DOCUMENTS_UNASKED) {
            tableOf(segment);
        }
    }

    public Table of(LeafReader segment) throws IOException {
        if (!asked) {
            asked = true;
        }
        return tableOf(segment);
    }

    private Table tableOf(LeafReader segment) throws IOException {
        IndexReader.CacheHelper core = segment.getCoreCacheHelper();
        return bySegment
                .computeIfAbsent(core.getKey(), first -> {
                    core.addClosedListener(bySegment::remove);
                    return new Slot();
                })
                .of(segment);
    }
}
