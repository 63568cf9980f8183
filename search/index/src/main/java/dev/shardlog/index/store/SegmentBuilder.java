package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.index.columns.LiveColumns;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.postings.SegmentCodec;
import dev.shardlog.index.sources.Dictionaries;
import dev.shardlog.index.sources.Dictionaries.Choice;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.SourceFile;
import dev.shardlog.index.sources.SourceWriter;
import dev.shardlog.index.sources.Vintage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Writes segments, from documents or from other segments. Any number of threads may call. */
final class SegmentBuilder {
    /** Up to here, its parts are in memory. A larger compound file would write all their bytes to the disk twice. */
    private static final double COMPOUND_MIB = 0.25;

    /**
     * @param mapping null if its index has been deleted
     * @param setAside whether it has been, and stays so
     */
    record Input(Row row, byte[] text, @Nullable Mapping mapping, boolean setAside) {}

    /** A segment to merge, with its columns and its rows at the same instant. */
    record Part(StoredSegment segment, View.Leaf leaf, ChangedRows.Frozen changed) {}

    private final SharedFiles files;
    private final LiveColumns columns;
    private final Dictionaries dictionaries = new Dictionaries();
    private final AtomicLong openFields = new AtomicLong();

    volatile ErasureClock clock = ErasureClock.STOPPED;

    SegmentBuilder(SharedFiles files, LiveColumns columns) {
        this.files = files;
        this.columns = columns;
    }

    /**
     * @param aside the indexes whose documents are {@linkplain Schema#SET_ASIDE set aside}
     * @param mostHeapBytes once the terms take more, the other inputs are left out
     */
    StoredSegment invert(
            String id, List<Input> inputs, Set<String> aside, Map<Integer, Long> positions, long mostHeapBytes)
            throws IOException {
        return invert(id, inputs, aside, positions, mostHeapBytes, false);
    }

    /** @param erases whether to compress by a dictionary of these documents alone, so that the result is not due again */
    StoredSegment invert(
            String id,
            List<Input> inputs,
            Set<String> aside,
            Map<Integer, Long> positions,
            long mostHeapBytes,
            boolean erases)
            throws IOException {
        try (Inverter inverter = new Inverter()) {
            int count = 0;
            while (count < inputs.size() && inverter.heapBytes() <= mostHeapBytes) {
                Input input = inputs.get(count++);
                if (input.setAside()
                        || (!aside.isEmpty() && aside.contains(input.row().scope()))) {
                    inverter.setAside(input.row(), input.text());
                } else {
                    inverter.add(input.row(), input.text(), input.mapping());
                }
            }
            return writeInverted(id, inputs.subList(0, count), inverter, positions, erases);
        }
    }

    private StoredSegment writeInverted(
            String id, List<Input> inputs, Inverter inverter, Map<Integer, Long> positions, boolean erases)
            throws IOException {
        long bytes = inputs.stream()
                .mapToLong(input -> (long) input.row().bytes().length + input.text().length)
                .sum();
        Dictionaries.Texts texts = index ->
                SourceWriter.sampleOf(inputs.get(index).row(), inputs.get(index).text());
        Choice dictionary = erases
                ? Dictionaries.ownOf(inputs.size(), bytes, texts, clock.nowMillis())
                : choose(inputs.size(), bytes, texts);
        return write(id, inputs.size(), dictionary, positions, (index, sources, folder) -> {
            index.addIndexes(SlowCodecReaderWrapper.wrap(inverter.finish()));
            for (Map.Entry<Integer, Inverter> space : inverter.spaces().entrySet()) {
                writeSpace(
                        folder.space(space.getKey()),
                        List.of(SlowCodecReaderWrapper.wrap(space.getValue().finish())));
            }
            for (Input input : inputs) {
                sources.add(input.row(), input.text());
            }
        });
    }

    /**
     * The live documents keep their order, and their changes become part of them. Their texts are copied with their
     * dictionaries, unless it {@code erases} or those are due to go. Then they are compressed again, by one of their own.
     */
    StoredSegment merge(String id, List<Part> parts, Map<Integer, Long> positions, boolean erases) throws IOException {
        int all = parts.stream().mapToInt(part -> part.segment().documents()).sum();
        long bytes = parts.stream()
                .mapToLong(part -> (long) ((double) part.segment().sources().plainBytes()
                        * part.leaf().liveCount()
                        / part.segment().documents()))
                .sum();
        Dictionaries.Texts texts = index -> sampleOf(parts, index);
        Vintage carried = carriedBy(parts);
        boolean afresh = erases || clock.hasPassedSince(carried.sinceMillis());
        Choice chosen = afresh ? Dictionaries.ownOf(all, bytes, texts, clock.nowMillis()) : choose(all, bytes, texts);
        int documents = parts.stream().mapToInt(part -> part.leaf().liveCount()).sum();
        return write(
                id,
                documents,
                afresh
                        ? chosen
                        : new Choice(chosen.dictionary(), chosen.vintage().and(carried)),
                positions,
                (index, sources, folder) -> PageCache.passingThrough(() -> {
                    copy(parts, index, sources, afresh);
                    copyChildren(parts, folder);
                }));
    }

    private static void copy(List<Part> parts, IndexWriter index, SourceWriter sources, boolean afresh)
            throws IOException {
        List<CodecReader> readers = new ArrayList<>();
        for (Part part : parts) {
            readers.add(SlowCodecReaderWrapper.wrap(new LiveFields(part.leaf().current())));
            SourceFile.Reader reader = part.segment().sources().newReader();
            DocIdSetIterator docs = new BitSetIterator(part.leaf().live(), 0);
            for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                SourceFile.Entry entry = reader.entry(doc);
                Row row = part.changed().rowOf(doc, entry);
                if (afresh) {
                    sources.add(row, entry.text(row));
                } else {
                    sources.copy(row, entry);
                }
            }
        }
        index.addIndexes(readers.toArray(CodecReader[]::new));
    }

    private static void copyChildren(List<Part> parts, SegmentFolder folder) throws IOException {
        Map<Integer, List<CodecReader>> bySpace = new TreeMap<>();
        for (Part part : parts) {
            for (int i = 0; i < part.leaf().children().size(); i++) {
                View.Leaf children = part.leaf().children().get(i);
                if (children.liveCount() > 0) {
                    bySpace.computeIfAbsent(
                                    part.leaf()
                                            .segment()
                                            .children()
                                            .get(i)
                                            .space()
                                            .number(),
                                    first -> new ArrayList<>())
                            .add(SlowCodecReaderWrapper.wrap(new LiveFields(children.current())));
                }
            }
        }
        for (Map.Entry<Integer, List<CodecReader>> space : bySpace.entrySet()) {
            writeSpace(folder.space(space.getKey()), space.getValue());
        }
    }

    private static void writeSpace(SegmentFolder folder, List<CodecReader> readers) throws IOException {
        try (IndexWriter index = writerOf(folder)) {
            index.addIndexes(readers.toArray(CodecReader[]::new));
            index.commit();
        }
    }

    private static IndexWriter writerOf(SegmentFolder folder) throws IOException {
        TieredMergePolicy compound = new TieredMergePolicy();
        compound.setNoCFSRatio(1);
        compound.setMaxCFSSegmentSizeMB(COMPOUND_MIB);
        return new IndexWriter(
                folder,
                new IndexWriterConfig()
                        .setCodec(new SegmentCodec())
                        .setMergePolicy(compound)
                        .setMergeScheduler(new SerialMergeScheduler())
                        .setCommitOnClose(false));
    }

    private Choice choose(int count, long bytes, Dictionaries.Texts texts) throws IOException {
        ErasureClock now = clock;
        return dictionaries.choose(count, bytes, texts, now.nowMillis(), now.dividedBy(2)::hasPassedSince);
    }

    /** That of the dictionaries which a merge would take over from its inputs. */
    private Vintage carriedBy(List<Part> parts) {
        return parts.stream()
                .map(part -> part.segment().sources())
                .filter(SourceFile::hasDictionary)
                .map(sources -> new Vintage(sources.vintage().sinceMillis(), true))
                .reduce(new Vintage(clock.nowMillis(), false), Vintage::and);
    }

    /** A dictionary learns nothing of dead documents, or of rows that have been replaced. */
    private static byte[] sampleOf(List<Part> parts, int index) throws IOException {
        int doc = index;
        for (Part part : parts) {
            if (doc >= part.segment().documents()) {
                doc -= part.segment().documents();
            } else if (part.leaf().live().get(doc)) {
                SourceFile.Entry entry = part.segment().sources().newReader().entry(doc);
                Row row = part.changed().rowOf(doc, entry);
                return SourceWriter.sampleOf(row, entry.text(row));
            } else {
                break;
            }
        }
        return new byte[0];
    }

    private interface Filler {
        void fill(IndexWriter index, SourceWriter sources, SegmentFolder folder) throws IOException;
    }

    private StoredSegment write(String id, int documents, Choice choice, Map<Integer, Long> positions, Filler filler)
            throws IOException {
        SegmentFolder folder = new SegmentFolder(files, id, List.of());
        try {
            try (IndexWriter index = writerOf(folder);
                    SourceWriter sources = new SourceWriter(
                            folder.createOutput(StoredSegment.SOURCES, IOContext.DEFAULT),
                            documents,
                            choice.dictionary())) {
                filler.fill(index, sources, folder);
                sources.finish(id, positions, choice.vintage());
                index.commit();
            }
            return open(id, folder.names());
        } catch (IOException | RuntimeException failed) {
            IOUtils.deleteFilesIgnoringExceptions(folder, folder.names());
            throw failed;
        }
    }

    /** Does all that would hold up the thread that installs it. */
    StoredSegment open(String id, List<String> names) throws IOException {
        StoredSegment segment = StoredSegment.open(files, columns, id, names);
        int fields = segment.fields();
        openFields.addAndGet(fields);
        segment.reader().getReaderCacheHelper().addClosedListener(key -> openFields.addAndGet(-fields));
        return segment;
    }

    /** Those of every segment that it has opened, and that somebody still holds. */
    long openFields() {
        return openFields.get();
    }
}
