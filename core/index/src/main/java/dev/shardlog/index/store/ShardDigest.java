package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.IndexerMessages;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.ConjunctionUtils;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;

/**
 * Hashes what a replica really holds for one shard. The hash is the sum of each document's SHA-256 (over its key,
 * version, seq_no and source), so it does not depend on their order in Lucene.
 *
 * @param newer by key, what is not in the view yet
 * @param leftOut the scopes that do not count: notes, and indexes that are dropped but not yet purged
 */
public record ShardDigest(int shard, IndexSearcher view, Map<String, RefreshBatch.Change> newer, Set<String> leftOut) {
    private static final int HASH_BITS = 256;

    /** Call once: it releases the view. */
    public IndexerMessages.Digest compute() throws IOException {
        Sum sum = new Sum(Bytes.newSha256());
        try {
            for (LeafReaderContext leaf : view.getIndexReader().leaves()) {
                TermsEnum indexes = Terms.getTerms(leaf.reader(), Schema.INDEX).iterator();
                for (BytesRef index = indexes.next(); index != null; index = indexes.next()) {
                    if (!leftOut.contains(index.utf8ToString())) {
                        addIndexed(leaf.reader(), index.utf8ToString(), indexes.postings(null, PostingsEnum.NONE), sum);
                    }
                }
            }
        } finally {
            IndexStore.release(view);
        }
        newer.forEach((key, change) -> {
            if (change.document() != null && !leftOut.contains(change.mapping().index())) {
                sum.add(key, change.document());
            }
        });
        return new IndexerMessages.Digest(
                sum.documents, "%064x".formatted(sum.total.mod(BigInteger.TWO.pow(HASH_BITS))));
    }

    private void addIndexed(LeafReader segment, String index, PostingsEnum inIndex, Sum sum) throws IOException {
        PostingsEnum inShard = segment.postings(new Term(Schema.SHARD, Integer.toString(shard)), PostingsEnum.NONE);
        if (inShard == null) {
            return;
        }
        Bits live = segment.getLiveDocs();
        BinaryDocValues documents = Schema.documentsOf(segment);
        DocIdSetIterator docs = ConjunctionUtils.intersectIterators(List.of(inIndex, inShard));
        for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
            if (live == null || live.get(doc)) {
                Document document = Schema.read(documents, doc);
                String key = Schema.scoped(index, document.id());
                if (!newer.containsKey(key)) {
                    sum.add(key, document);
                }
            }
        }
    }

    private static final class Sum {
        private final MessageDigest sha;
        BigInteger total = BigInteger.ZERO;
        long documents;

        Sum(MessageDigest sha) {
            this.sha = sha;
        }

        void add(String key, Document document) {
            sha.update(key.getBytes(UTF_8));
            total = total.add(new BigInteger(1, sha.digest(Schema.encode(document))));
            documents++;
        }
    }
}
