package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.ChildSpace;
import dev.shardlog.index.columns.LiveColumns;
import dev.shardlog.index.columns.SegmentColumns;
import dev.shardlog.index.columns.SegmentDocuments;
import dev.shardlog.index.sources.Packing;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.SourceFile;
import dev.shardlog.query.hits.PackedSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.ConjunctionUtils;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Documents that were indexed together: a Lucene index of one segment with no deletions, and a {@link SourceFile}. It never
 * changes, needs no other file, and means the same on every copy of a partition. Any thread may use it while it holds a
 * reference, and after the last {@link #release} its files are deleted, unless a checkpoint has them.
 */
public final class StoredSegment {
    static final String SOURCES = "docs";

    private final String id;
    private final List<IndexFiles.Identity> files;
    private final CodecReader reader;
    private final SourceFile sources;
    private final long bytes;
    private final int fields;

    /** Null if no document is. */
    private final @Nullable FixedBitSet setAside;

    private final ChangedRows changed;
    private final SegmentColumns columns;

    private StoredSegment(
            String id,
            List<IndexFiles.Identity> files,
            CodecReader reader,
            List<ChildSpace> spaces,
            SourceFile sources,
            LiveColumns all)
            throws IOException {
        this.id = id;
        this.files = List.copyOf(files);
        this.reader = reader;
        this.sources = sources;
        this.bytes = files.stream().mapToLong(IndexFiles.Identity::length).sum();
        this.fields = reader.getFieldInfos().size()
                + spaces.stream()
                        .mapToInt(space -> space.reader().getFieldInfos().size())
                        .sum();
        this.setAside = setAsideIn(reader);
        ChangedRows rows = new ChangedRows(sources.documents());
        this.changed = rows;
        long fileBytes = bytes;
        this.columns =
                all.prepare(reader, spaces, () -> new Shown(sources, rows.freeze(), fileBytes, rows.outdatedBytes()));
    }

    private static @Nullable FixedBitSet setAsideIn(CodecReader reader) throws IOException {
        Terms indexes = reader.terms(Schema.SET_ASIDE);
        if (indexes == null) {
            return null;
        }
        FixedBitSet docs = new FixedBitSet(reader.maxDoc());
        for (TermsEnum each = indexes.iterator(); each.next() != null; ) {
            docs.or(each.postings(null, PostingsEnum.NONE));
        }
        return docs;
    }

    /** See {@link Schema#SET_ASIDE}. */
    boolean isSetAside(int doc) {
        return setAside != null && setAside.get(doc);
    }

    /** Live or not. */
    DocIdSetIterator setAsideOf(String scope) throws IOException {
        return documentsWith(new Term(Schema.SET_ASIDE, scope));
    }

    /** Its documents as one view shows them. */
    private record Shown(SourceFile sources, ChangedRows.Frozen changed, long fileBytes, LongSupplier outdated)
            implements SegmentDocuments {
        @Override
        public long outdatedBytes() {
            return outdated.getAsLong();
        }

        @Override
        public Document read(int doc) throws IOException {
            SourceFile.Entry entry = sources.newReader().entry(doc);
            Row row = changed.rowOf(doc, entry);
            return row.with(entry.text(row));
        }

        @Override
        public Stored read(int doc, Packing packing) throws IOException {
            SourceFile.Entry entry = sources.newReader().entry(doc);
            Row row = changed.rowOf(doc, entry);
            PackedSource packed = entry.packed(row, packing);
            return new Stored(packed == null ? row.with(entry.text(row)) : row.withoutSource(), packed);
        }

        @Override
        public Document withoutSource(int doc) throws IOException {
            Row newer = changed.get(doc);
            return (newer != null ? newer : sources.newReader().row(doc)).withoutSource();
        }
    }

    /** The caller gets one reference. */
    static StoredSegment open(SharedFiles shared, LiveColumns columns, String id, List<String> names)
            throws IOException {
        SegmentFolder folder = new SegmentFolder(shared, id, names);
        List<IndexFiles.Identity> files = new ArrayList<>();
        for (String name : names) {
            files.add(IndexFiles.identify(shared.folder(), name));
        }
        IndexInput in = folder.openInput(SOURCES, IOContext.DEFAULT);
        List<DirectoryReader> nested = new ArrayList<>();
        try (DirectoryReader index = DirectoryReader.open(folder)) {
            SourceFile sources = new SourceFile(in, id);
            if (index.leaves().size() != 1 || index.numDocs() != sources.documents() || index.hasDeletions()) {
                throw new CorruptIndexException("its index and its sources do not belong together", id);
            }
            CodecReader reader = (CodecReader) index.leaves().getFirst().reader();
            List<ChildSpace> spaces = new ArrayList<>();
            for (int number : folder.spaces()) {
                nested.add(DirectoryReader.open(folder.space(number)));
                spaces.add(new ChildSpace(
                        number, reader, nested.getLast().leaves().getFirst().reader()));
            }
            StoredSegment segment = new StoredSegment(id, files, reader, spaces, sources, columns);
            shared.hold(names);
            reader.getReaderCacheHelper().addClosedListener(key -> {
                IOUtils.closeWhileHandlingException(sources);
                IOUtils.closeWhileHandlingException(nested);
                shared.release(names);
            });
            reader.incRef();
            return segment;
        } catch (IOException | RuntimeException unreadable) {
            IOUtils.closeWhileHandlingException(in);
            IOUtils.closeWhileHandlingException(nested);
            throw unreadable;
        }
    }

    public String id() {
        return id;
    }

    public List<IndexFiles.Identity> files() {
        return files;
    }

    List<String> names() {
        return files.stream().map(IndexFiles.Identity::name).toList();
    }

    /** By shard. Each document reflects every write to it below these. */
    public Map<Integer, Long> positions() {
        return sources.positions();
    }

    public int documents() {
        return sources.documents();
    }

    /** How many nested objects they have. */
    long children() {
        return columns.children().stream()
                .mapToLong(each -> each.space().reader().maxDoc())
                .sum();
    }

    public long bytes() {
        return bytes;
    }

    /** How many Lucene fields it has. */
    public int fields() {
        return fields;
    }

    public StoredSegment retain() {
        reader.incRef();
        return this;
    }

    boolean tryRetain() {
        return reader.tryIncRef();
    }

    public void release() throws IOException {
        reader.decRef();
    }

    /** Stands for this opening of it, and does not keep its fields on the heap once it is closed. */
    Object identity() {
        return reader.getReaderCacheHelper().getKey();
    }

    CodecReader reader() {
        return reader;
    }

    SourceFile sources() {
        return sources;
    }

    /** This and {@link #columns} belong to the table that it is installed in. */
    ChangedRows changed() {
        return changed;
    }

    SegmentColumns columns() {
        return columns;
    }

    /** Live or not. */
    DocIdSetIterator documentsOf(int shard) throws IOException {
        return documentsWith(Schema.shardTerm(shard));
    }

    DocIdSetIterator documentsOf(int shard, String scope) throws IOException {
        return ConjunctionUtils.intersectIterators(List.of(documentsOf(shard), documentsOf(scope)));
    }

    DocIdSetIterator documentsOf(String scope) throws IOException {
        return documentsWith(new Term(Schema.INDEX, scope));
    }

    private DocIdSetIterator documentsWith(Term term) throws IOException {
        PostingsEnum docs = reader.postings(term, PostingsEnum.NONE);
        return docs == null ? DocIdSetIterator.empty() : docs;
    }
}
