package dev.shardlog.index.postings;

import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;

/**
 * Writes a segment's two files. Numbers of no stated width take seven bits a byte.
 *
 * <pre>
 * postings: | header | each term's {@linkplain BlockWriter blocks} | footer |
 * terms:    | header | each {@linkplain TermWriter field} | summaries | where they start: 64 | footer |
 * summaries: | count | each field's number and {@link FieldSummary} |
 * </pre>
 */
final class FieldsWriter extends FieldsConsumer {
    private static final Set<IndexOptions> SUPPORTED =
            Set.of(IndexOptions.DOCS, IndexOptions.DOCS_AND_FREQS, IndexOptions.DOCS_AND_FREQS_AND_POSITIONS);

    private record Part(Fields fields, DocMap map) {}

    private final SegmentWriteState state;

    FieldsWriter(SegmentWriteState state) {
        this.state = state;
    }

    @Override
    public void write(Fields fields, NormsProducer norms) throws IOException {
        writeFiles(state.fieldInfos, List.of(new Part(fields, new DocMap(0, state.segmentInfo.maxDoc(), null))));
    }

    @Override
    public void merge(MergeState merge, NormsProducer norms) throws IOException {
        Invariants.require(!merge.needsIndexSort, "a merge keeps the order of the documents");
        List<Part> parts = new ArrayList<>();
        for (int i = 0, first = 0; i < merge.maxDocs.length; i++) {
            DocMap map = new DocMap(first, merge.maxDocs[i], merge.liveDocs[i]);
            first = map.end();
            if (merge.fieldsProducers[i] != null) {
                merge.fieldsProducers[i].checkIntegrity();
                parts.add(new Part(merge.fieldsProducers[i], map));
            }
        }
        writeFiles(merge.mergeFieldInfos, parts);
    }

    private void writeFiles(FieldInfos fields, List<Part> parts) throws IOException {
        try (IndexOutput termsFile = create(SegmentCodec.File.TERMS);
                IndexOutput postingsFile = create(SegmentCodec.File.POSTINGS)) {
            Output terms = begin(termsFile, SegmentCodec.File.TERMS);
            Output postings = begin(postingsFile, SegmentCodec.File.POSTINGS);
            BlockWriter blocks = new BlockWriter(postings, state.segmentInfo.maxDoc());
            Map<Integer, FieldSummary> summaries = new TreeMap<>();
            for (FieldInfo field : fields) {
                if (field.getIndexOptions() != IndexOptions.NONE) {
                    summaries.put(field.number, writeField(field, parts, terms, blocks));
                }
            }
            summaries.values().removeIf(summary -> summary.terms() == 0);
            terms.flush();
            postings.flush();
            writeSummaries(summaries, termsFile);
            CodecUtil.writeFooter(termsFile);
            CodecUtil.writeFooter(postingsFile);
        }
    }

    private IndexOutput create(SegmentCodec.File file) throws IOException {
        return state.directory.createOutput(
                IndexFileNames.segmentFileName(state.segmentInfo.name, state.segmentSuffix, file.extension),
                state.context);
    }

    private Output begin(IndexOutput out, SegmentCodec.File file) throws IOException {
        CodecUtil.writeIndexHeader(
                out, file.format, SegmentCodec.VERSION, state.segmentInfo.getId(), state.segmentSuffix);
        return new Output(out);
    }

    private static FieldSummary writeField(FieldInfo field, List<Part> parts, Output out, BlockWriter blocks)
            throws IOException {
        IndexOptions options = field.getIndexOptions();
        Invariants.require(SUPPORTED.contains(options) && !field.hasPayloads(), "no field has offsets or payloads");
        blocks.startField(options == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS);
        TermWriter terms = new TermWriter(out, blocks.position());
        List<TermSource> sources = new ArrayList<>();
        for (Part part : parts) {
            Terms own = part.fields().terms(field.name);
            if (parts.size() == 1
                    && own instanceof PlacedTerms placed
                    && options == IndexOptions.DOCS_AND_FREQS_AND_POSITIONS
                    && part.map().isIdentity()) {
                writePlaced(placed.sorted(), terms, blocks);
            } else if (own != null) {
                sources.add(TermSource.of(own, options, part.map()));
            }
        }
        new TermMerger(sources).writeTo(terms, blocks);
        return terms.finish(blocks.docCountOfField());
    }

    private static void writePlaced(PlacedTerms.Sorted sorted, TermWriter terms, BlockWriter blocks)
            throws IOException {
        BytesRef term = new BytesRef(sorted.text());
        for (int rank = 0; rank < sorted.size(); rank++) {
            term.offset = sorted.textStarts()[rank];
            term.length = sorted.textStarts()[rank + 1] - term.offset;
            blocks.copy(sorted.places(), sorted.placeStarts()[rank], sorted.placeStarts()[rank + 1]);
            blocks.endTerm(term, terms);
        }
    }

    private static void writeSummaries(Map<Integer, FieldSummary> summaries, IndexOutput out) throws IOException {
        long start = out.getFilePointer();
        out.writeVInt(summaries.size());
        for (Map.Entry<Integer, FieldSummary> field : summaries.entrySet()) {
            out.writeVInt(field.getKey());
            field.getValue().write(out);
        }
        out.writeLong(start);
    }

    @Override
    public void close() {}
}
