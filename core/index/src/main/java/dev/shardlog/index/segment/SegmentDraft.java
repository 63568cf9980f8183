package dev.shardlog.index.segment;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.util.Counter;

/** A segment in the making, for one thread. A name keeps the kind of field that it was first asked for as. */
public final class SegmentDraft {
    private final Counter memory = Counter.newCounter();
    private final Map<String, DraftField> fields = new LinkedHashMap<>();
    private int documents;

    /** Starts the next document, and returns its number. */
    public int addDocument() {
        return documents++;
    }

    public TextDraft text(String name) {
        return (TextDraft) fields.computeIfAbsent(name, first -> new TextDraft(memory));
    }

    public KeywordDraft keyword(String name, boolean indexed, boolean docValues) {
        return (KeywordDraft) fields.computeIfAbsent(name, first -> new KeywordDraft(indexed, docValues, memory));
    }

    public NumberDraft number(String name, boolean indexed, boolean docValues) {
        return (NumberDraft) fields.computeIfAbsent(name, first -> new NumberDraft(indexed, docValues, memory));
    }

    public BinaryDraft binary(String name) {
        return (BinaryDraft) fields.computeIfAbsent(name, first -> new BinaryDraft(memory));
    }

    /** About how much it holds. Writing it takes as much again as the words of its largest field. */
    public long bytes() {
        return memory.get();
    }

    /** Adds it as one segment, which no deletion made before this call touches. */
    public void addTo(IndexWriter writer) throws IOException {
        if (documents > 0) {
            writer.addIndexes(SlowCodecReaderWrapper.wrap(new DraftReader(fields, documents)));
        }
    }
}
