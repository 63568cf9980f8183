package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;

/**
 * Reads a partition as releases 0.1.0 and 0.2.0 stored it: one Lucene index, whose commit has the positions, and in which a
 * document is a binary doc value.
 *
 * <pre>
 * | CRC32C of the rest: 4 | version: 8 | seq_no: 8 | id length: 4 | id | source |
 * </pre>
 */
final class OldIndex {
    private static final String STORED = "_stored";
    private static final int HEADER_BYTES = 24;

    interface Sink {
        void take(int shard, String scope, Document document) throws IOException;
    }

    private final Directory folder;
    private final SegmentInfos commit;

    OldIndex(Directory folder) throws IOException {
        this.folder = folder;
        this.commit = SegmentInfos.readLatestCommit(folder);
    }

    static boolean exists(Directory folder) throws IOException {
        return DirectoryReader.indexExists(folder);
    }

    /** Throws unless it is of these shards. */
    Collection<String> filesOf(String clusterId, List<Integer> shards) throws IOException {
        String owner = commit.getUserData().get("owner");
        if (!("shardlog index 1, cluster " + clusterId + ", shards " + shards).equals(owner)) {
            throw new CorruptIndexException("the files are of " + owner, "the commit");
        }
        return commit.files(true);
    }

    long[] positions() {
        return Arrays.stream(
                        requireNonNull(commit.getUserData().get("positions")).split(","))
                .mapToLong(Long::parseLong)
                .toArray();
    }

    String lineage() {
        return HexFormat.of().formatHex(commit.getId());
    }

    void forEach(Sink sink) throws IOException {
        try (DirectoryReader index = DirectoryReader.open(folder)) {
            for (LeafReaderContext leaf : index.leaves()) {
                LeafReader segment = leaf.reader();
                String[] shards = termsByDocument(segment, Schema.SHARD);
                String[] scopes = termsByDocument(segment, Schema.INDEX);
                BinaryDocValues stored = DocValues.getBinary(segment, STORED);
                Bits live = segment.getLiveDocs();
                for (int doc = 0; doc < segment.maxDoc(); doc++) {
                    if (live == null || live.get(doc)) {
                        Document document = decode(stored.advanceExact(doc) ? stored.binaryValue() : new BytesRef());
                        sink.take(Integer.parseInt(shards[doc]), scopes[doc], document);
                    }
                }
            }
        }
    }

    private static String[] termsByDocument(LeafReader segment, String field) throws IOException {
        String[] byDocument = new String[segment.maxDoc()];
        TermsEnum terms = Terms.getTerms(segment, field).iterator();
        for (BytesRef term = terms.next(); term != null; term = terms.next()) {
            String text = term.utf8ToString();
            PostingsEnum docs = terms.postings(null, PostingsEnum.NONE);
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                byDocument[doc] = text;
            }
        }
        return byDocument;
    }

    private static Document decode(BytesRef value) throws IOException {
        byte[] bytes = value.bytes;
        int at = value.offset;
        if (value.length < HEADER_BYTES || !Bytes.isIntact(bytes, at, value.length)) {
            throw new CorruptIndexException("a document fails its checksum", STORED);
        }
        int idLength = Bytes.getInt(bytes, at + 20);
        return new Document(
                new String(bytes, at + HEADER_BYTES, idLength, UTF_8),
                Bytes.getLong(bytes, at + 4),
                Bytes.getLong(bytes, at + 12),
                Arrays.copyOfRange(bytes, at + HEADER_BYTES + idLength, at + value.length));
    }
}
