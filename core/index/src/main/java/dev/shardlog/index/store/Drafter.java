package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.DocumentWalker;
import dev.shardlog.index.segment.SegmentDraft;
import dev.shardlog.index.segment.TextDraft;
import dev.shardlog.runtime.Invariants;
import java.util.HashMap;
import java.util.Map;

/** Puts documents into one {@link SegmentDraft}, as {@link Schema} lays them out. */
final class Drafter implements DocumentWalker.Sink {
    private final SegmentDraft draft = new SegmentDraft();
    private final AsciiWords ascii = new AsciiWords();

    /** Lucene's names, by index and path, which saves joining and hashing one for each value. */
    private final Map<String, Map<String, String>> names = new HashMap<>();

    private String index = "";
    private Map<String, String> namesInIndex = new HashMap<>();
    private int doc;

    SegmentDraft draft() {
        return draft;
    }

    void add(String key, int shard, Mapping mapping, Document document) {
        index = mapping.index();
        namesInIndex = names.computeIfAbsent(index, first -> new HashMap<>());
        doc = draft.addDocument();
        draft.keyword(Schema.KEY, true, false).add(doc, key);
        draft.keyword(Schema.INDEX, true, false).add(doc, index);
        draft.keyword(Schema.SHARD, true, false).add(doc, Integer.toString(shard));
        draft.binary(Schema.STORED).add(doc, Schema.encode(document));
        Map<String, Field> missing = DocumentWalker.walk(mapping, document.source(), this);
        Invariants.require(missing.isEmpty(), "an applied document has only mapped fields");
    }

    @Override
    public void text(String path, Field field, String text) {
        TextDraft words = draft.text(nameOf(path));
        words.begin(doc);
        boolean plain = field.analysis() == Analysis.STANDARD && ascii.add(text, words);
        words.end(plain ? 0 : Analyzers.add(field.analysis(), text, words));
    }

    @Override
    public void keyword(String path, Field field, String term) {
        if (field.indexed() || field.docValues()) {
            draft.keyword(nameOf(path), field.indexed(), field.docValues()).add(doc, term);
        }
    }

    @Override
    public void number(String path, Field field, long value) {
        if (field.indexed() || field.docValues()) {
            draft.number(nameOf(path), field.indexed(), field.docValues()).add(doc, value);
        }
    }

    private String nameOf(String path) {
        return namesInIndex.computeIfAbsent(path, first -> Schema.scoped(index, first));
    }
}
