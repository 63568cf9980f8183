package dev.shardlog.index.text;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** The text fields of a batch of documents, which come in rising order. It is for one thread. */
public final class InvertedText {
    /** Between the values of an array, so that no phrase spans two. */
    public static final int POSITION_GAP = 100;

    private final Map<String, FieldWords> fields = new HashMap<>();
    private final List<String> ofDocument = new ArrayList<>();
    private final AsciiWords ascii = new AsciiWords();

    public boolean has(String name) {
        return fields.containsKey(name);
    }

    /** @param standard whether the analyser is Lucene's standard one, without stop words */
    public void add(int doc, String name, String text, Analyzer analyzer, boolean standard) {
        FieldWords field = beginValue(doc, name);
        if (standard && AsciiWords.isPlain(text) && ascii.add(text, field)) {
            return;
        }
        // Half of a surrogate pair at the end of the tokeniser's buffer costs words, so dividing would change which.
        if (!standard || !UnicodeUtil.validUTF16String(text)) {
            field.analyse(analyzer, text);
            return;
        }
        for (int from = 0; from < text.length(); ) {
            int plainEnd = AsciiWords.endOfPlain(text, from);
            int to = plainEnd > from ? plainEnd : AsciiWords.endOfOther(text, from);
            String piece = text.substring(from, to);
            if (plainEnd == from || !ascii.add(piece, field)) {
                field.analyse(analyzer, piece);
            }
            from = to;
        }
    }

    /** Begins a value whose words the caller makes. */
    public Words value(int doc, String name) {
        return beginValue(doc, name);
    }

    private FieldWords beginValue(int doc, String name) {
        FieldWords field = fields.computeIfAbsent(name, first -> new FieldWords());
        if (!field.endsWith(doc)) {
            ofDocument.add(name);
        }
        field.begin(doc, POSITION_GAP);
        return field;
    }

    /** Makes the latest document's field score as if it had one word, as a field without norms does. */
    public void forgetLength(String name) {
        requireNonNull(fields.get(name)).forgetLength();
    }

    /** Tells each field of the latest document whose norm leaves out some words, and how many. */
    public void endDocument(ObjIntConsumer<String> wordsPastNorm) {
        for (String name : ofDocument) {
            int words = requireNonNull(fields.get(name)).wordsPastNorm();
            if (words > 0) {
                wordsPastNorm.accept(name, words);
            }
        }
        ofDocument.clear();
    }

    /** @param rest the same documents with their other fields, and with each of these as a text field that has no words */
    public LeafReader over(LeafReader rest) {
        return new FilterLeafReader(rest) {
            private @Nullable String lastName;
            private @Nullable Terms last;

            @Override
            public @Nullable Terms terms(String name) throws IOException {
                FieldWords field = fields.get(name);
                if (field == null) {
                    return in.terms(name);
                }
                if (!name.equals(lastName)) {
                    last = field.wordCount == 0 ? null : new FieldPostings(field);
                    lastName = name;
                }
                return last;
            }

            @Override
            public @Nullable NumericDocValues getNormValues(String name) throws IOException {
                FieldWords field = fields.get(name);
                return field == null ? in.getNormValues(name) : field.norms();
            }

            @Override
            public @Nullable CacheHelper getCoreCacheHelper() {
                return null;
            }

            @Override
            public @Nullable CacheHelper getReaderCacheHelper() {
                return null;
            }
        };
    }
}
