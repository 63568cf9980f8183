package dev.shardlog.index.postings;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The open files of a {@link FieldsWriter}. Any thread may call. */
final class FieldsReader extends FieldsProducer {
    private final IndexInput terms;
    private final IndexInput postings;
    private final Map<String, FieldTerms> fields = new HashMap<>();

    private FieldsReader(IndexInput terms, IndexInput postings, FieldInfos infos) throws IOException {
        this.terms = terms;
        this.postings = postings;
        IndexInput in = terms.clone();
        in.seek(in.length() - CodecUtil.footerLength() - Long.BYTES);
        in.seek(in.readLong());
        for (int left = in.readVInt(); left > 0; left--) {
            FieldInfo field = infos.fieldInfo(in.readVInt());
            if (field == null) {
                throw new CorruptIndexException("it has the terms of an unknown field", in);
            }
            fields.put(field.name, new FieldTerms(terms, postings, field.getIndexOptions(), FieldSummary.read(in)));
        }
    }

    static FieldsReader open(SegmentReadState state) throws IOException {
        List<IndexInput> opened = new ArrayList<>();
        try {
            return new FieldsReader(
                    open(state, SegmentCodec.File.TERMS, opened),
                    open(state, SegmentCodec.File.POSTINGS, opened),
                    state.fieldInfos);
        } catch (IOException | RuntimeException unreadable) {
            IOUtils.closeWhileHandlingException(opened);
            throw unreadable;
        }
    }

    private static IndexInput open(SegmentReadState state, SegmentCodec.File file, List<IndexInput> opened)
            throws IOException {
        String name = IndexFileNames.segmentFileName(state.segmentInfo.name, state.segmentSuffix, file.extension);
        opened.add(state.directory.openInput(name, state.context));
        IndexInput in = opened.getLast().clone();
        CodecUtil.checkIndexHeader(
                in,
                file.format,
                SegmentCodec.VERSION,
                SegmentCodec.VERSION,
                state.segmentInfo.getId(),
                state.segmentSuffix);
        CodecUtil.retrieveChecksum(in);
        return opened.getLast();
    }

    @Override
    public Iterator<String> iterator() {
        return fields.keySet().stream().sorted().iterator();
    }

    @Override
    public @Nullable Terms terms(String field) {
        return fields.get(field);
    }

    @Override
    public int size() {
        return fields.size();
    }

    @Override
    public void checkIntegrity() throws IOException {
        CodecUtil.checksumEntireFile(terms);
        CodecUtil.checksumEntireFile(postings);
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(terms, postings);
    }
}
