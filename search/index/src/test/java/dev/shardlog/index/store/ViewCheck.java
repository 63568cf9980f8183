package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.Values;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.DocumentWalker;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.index.columns.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;

/** A view, and what had been applied and was searchable when it was acquired. It may be checked much later. */
record ViewCheck(
        History history, List<Integer> shards, View view, long[] searchable, long[] applied, Set<String> setAside) {
    static ViewCheck of(History history, Copy copy) {
        return new ViewCheck(
                history,
                copy.shards,
                copy.store.acquire(),
                copy.store.searchable(),
                copy.applied.clone(),
                copy.store.setAside());
    }

    /** Closes the view. Returns the seq_no that it shows of each key. */
    Map<String, Long> run() throws IOException {
        Map<String, Long> shown = new HashMap<>();
        try (view) {
            for (View.Leaf leaf : view.leaves()) {
                List<Set<String>> indexed = indexed(leaf.current());
                TermsEnum keys = leaf.current().terms(Schema.KEY).iterator();
                for (BytesRef term = keys.next(); term != null; term = keys.next()) {
                    int doc = keys.postings(null).nextDoc();
                    String key = term.utf8ToString();
                    if (leaf.live().get(doc) && !key.startsWith(Notes.INDEX)) {
                        Document document = leaf.documents().read(doc);
                        assertThat(shown.put(key, document.seqNo()))
                                .as("%s is shown once", key)
                                .isNull();
                        checkState(history.lives.get(key), document);
                        // Searches of such an index are refused.
                        if (!setAside.contains(Schema.indexOf(key))) {
                            assertThat(indexed.get(doc))
                                    .as(new String(document.source(), UTF_8))
                                    .isEqualTo(expected(key, document));
                        }
                    }
                }
            }
        }
        history.lives.forEach((key, life) -> {
            int slot = shards.indexOf(life.shard());
            if (slot >= 0
                    && !key.startsWith(Notes.INDEX)
                    && life.before(searchable[slot]) != null
                    && !wasDeleted(life, searchable[slot], slot)) {
                assertThat(shown).containsKey(key);
            }
        });
        return shown;
    }

    private boolean wasDeleted(History.Life life, long from, int slot) {
        return life.states().subMap(from, applied[slot]).containsValue(Optional.<Document>empty());
    }

    /** It is a state that the document really had, no older than what is searchable, and not deleted since. */
    private void checkState(History.Life life, Document document) {
        int slot = shards.indexOf(life.shard());
        assertThat(document.seqNo()).isLessThan(applied[slot]);
        assertThat(StoreModelTest.describe(document))
                .isEqualTo(StoreModelTest.describe(life.before(document.seqNo() + 1)));
        assertThat(life.states().subMap(document.seqNo() + 1, Math.max(document.seqNo() + 1, searchable[slot])))
                .isEmpty();
        assertThat(wasDeleted(life, document.seqNo(), slot)).isFalse();
    }

    /** By document, the terms and the columns' values of the users' fields. */
    private List<Set<String>> indexed(LeafReader segment) throws IOException {
        List<Set<String>> all = Stream.<Set<String>>generate(TreeSet::new)
                .limit(segment.maxDoc())
                .toList();
        for (FieldInfo field : segment.getFieldInfos()) {
            if (!field.name.contains("/")) {
                continue;
            }
            TermsEnum terms = Terms.getTerms(segment, field.name).iterator();
            for (BytesRef term = terms.next(); term != null; term = terms.next()) {
                PostingsEnum docs = terms.postings(null);
                for (int doc = docs.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = docs.nextDoc()) {
                    all.get(doc).add(field.name + " has " + term.utf8ToString());
                }
            }
            if (field.getDocValuesType() == DocValuesType.SORTED_SET) {
                SortedSetDocValues values = segment.getSortedSetDocValues(field.name);
                while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                    for (int i = 0; i < values.docValueCount(); i++) {
                        all.get(values.docID())
                                .add(field.name + " is "
                                        + values.lookupOrd(values.nextOrd()).utf8ToString());
                    }
                }
            } else if (field.getDocValuesType() == DocValuesType.SORTED_NUMERIC) {
                SortedNumericDocValues values = segment.getSortedNumericDocValues(field.name);
                while (values.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                    for (int i = 0; i < values.docValueCount(); i++) {
                        all.get(values.docID()).add(numberOf(field.name, values.nextValue()));
                    }
                }
            }
        }
        return all;
    }

    /** Which of its two columns a dynamic number is in depends on when it was written. */
    private static String numberOf(String name, long value) {
        return name.endsWith(".")
                ? name.substring(0, name.length() - 1) + " is "
                        + BigDecimal.valueOf(Values.real(value))
                                .stripTrailingZeros()
                                .toPlainString()
                : name + " is " + value;
    }

    private Set<String> expected(String key, Document document) {
        String scope = Schema.indexOf(key);
        Set<String> facts = new TreeSet<>();
        DocumentWalker.walk(history.mappingOf(scope), document.source(), new DocumentWalker.Sink() {
            @Override
            public void text(String path, Field field, String text) {
                try {
                    Analyzers.words(history.mappingOf(scope).analysisOf(field), text, Integer.MAX_VALUE)
                            .forEach(word -> facts.add(Schema.scoped(scope, path) + " has " + word.text()));
                } catch (IOException impossible) {
                    throw new UncheckedIOException(impossible);
                }
            }

            @Override
            public void keyword(String path, Field field, String term) {
                if (field.indexed()) {
                    facts.add(Schema.scoped(scope, path) + " has " + term);
                }
                if (field.docValues()) {
                    facts.add(Schema.scoped(scope, path) + " is " + term);
                }
            }

            @Override
            public void number(String path, Field field, long value) {
                if (field.docValues()) {
                    facts.add(numberOf(Schema.scoped(scope, path), value));
                }
            }
        });
        return facts;
    }
}
