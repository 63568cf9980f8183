package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.SourceFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint's segment whose fields do not fit the heap. Its Lucene index stays closed, and its documents go into new segments,
 * {@linkplain Schema#SET_ASIDE set aside}.
 */
final class ClosedSegment implements Closeable {
    /** For indexing a document that has no fields of its own. */
    private static final int DOCUMENT_BYTES = 256;

    private final SharedFiles files;
    private final Checkpoints.Target target;
    private final List<Integer> shards;
    private final SourceFile sources;
    private final SourceFile.Reader reader;
    private final List<SegmentBuilder.Input> batch = new ArrayList<>();
    private long batchBytes;

    /** @param shards the others' documents are left out */
    ClosedSegment(SharedFiles files, Checkpoint.Part part, List<Integer> shards, Checkpoints.Target target)
            throws IOException {
        this.files = files;
        this.target = target;
        this.shards = shards;
        IndexInput in =
                new SegmentFolder(files, part.id(), part.files()).openInput(StoredSegment.SOURCES, IOContext.DEFAULT);
        try {
            this.sources = new SourceFile(in, part.id());
            this.reader = sources.newReader();
        } catch (IOException | RuntimeException unreadable) {
            IOUtils.closeWhileHandlingException(in);
            throw unreadable;
        }
    }

    /** Reads only the count with which Lucene's file of them begins, since reading them is what fills the heap. */
    static int fieldsOf(SharedFiles files, Checkpoint.Part part) throws IOException {
        SegmentFolder folder = new SegmentFolder(files, part.id(), part.files());
        int fields = fieldsIn(folder);
        for (int number : folder.spaces()) {
            fields += fieldsIn(folder.space(number));
        }
        return fields;
    }

    private static int fieldsIn(SegmentFolder folder) throws IOException {
        int fields = 0;
        for (SegmentCommitInfo commit : SegmentInfos.readLatestCommit(folder)) {
            SegmentInfo info = commit.info;
            try (Directory inner = info.getUseCompoundFile()
                            ? info.getCodec().compoundFormat().getCompoundReader(folder, info)
                            : folder;
                    IndexInput in =
                            inner.openInput(IndexFileNames.segmentFileName(info.name, "", "fnm"), IOContext.DEFAULT)) {
                CodecUtil.readIndexHeader(in);
                fields += in.readVInt();
            }
        }
        return fields;
    }

    /** @param changed null if the document has the row that it was indexed with */
    void take(int doc, @Nullable Row changed) throws IOException {
        SourceFile.Entry entry = reader.entry(doc);
        Row row = changed != null ? changed : entry.row();
        if (shards.contains(row.shard())) {
            batch.add(new SegmentBuilder.Input(
                    row, entry.text(row), null, !row.scope().equals(Notes.INDEX)));
            batchBytes += DOCUMENT_BYTES + row.bytes().length + row.textBytes();
        }
        if (batchBytes >= target.options().batchBytes() / 4) {
            flush();
        }
    }

    /** Makes the documents that it has taken live. */
    void flush() throws IOException {
        if (!batch.isEmpty()) {
            TableSegment built = target.shown()
                    .add(target.builder().invert(files.newId(), batch, Set.of(), sources.positions(), Long.MAX_VALUE));
            while (!built.isInstalled()) {
                target.shown().revive(built, built.installed++);
            }
            batch.clear();
            batchBytes = 0;
        }
    }

    @Override
    public void close() throws IOException {
        sources.close();
    }
}
