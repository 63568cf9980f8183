package dev.shardlog.index.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.CompletionInput;
import dev.shardlog.documents.writes.DocumentWalker;
import dev.shardlog.documents.writes.NestedObjects;
import dev.shardlog.documents.writes.ParsedSource;
import dev.shardlog.index.analysis.WorkMeter;
import dev.shardlog.index.text.AsciiWords;
import dev.shardlog.index.text.Words;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Makes the terms of one document, of every type of field and of all its nested objects, and counts the bytes and steps as it goes.
 * Judging a write, indexing it and changing its columns all go through here, so they agree. The counts depend on the document and
 * its fields alone, and decide which writes are rejected: they may not change without new rules for the log.
 */
final class TermMaker implements DocumentWalker.Sink {
    /** Takes the terms. */
    interface Output {
        Output NOWHERE = new Output() {};

        /** A text whose analyser {@linkplain Analysis#isPlain is plain}, so that its length bounds its cost. */
        default void plainText(String path, Field field, String text, Analysis analysis) {}

        /** Must call {@code maker} once. */
        default void words(String path, Field field, Consumer<Words> maker) {
            maker.accept((word, step) -> {});
        }

        default void keyword(String path, Field field, String term) {}

        default void number(String path, Field field, long value) {}
    }

    /** @param strict whether to stop at the first thing that has to be left out */
    record Bounds(long bytes, long steps, boolean strict) {
        /** A document past these is rejected. */
        static final Bounds LIMIT = new Bounds(96 << 20, WorkMeter.MOST_STEPS, true);

        /**
         * For a document that has been accepted. They leave room for what {@linkplain Cost#isLightFor light} changes add, so only a
         * write under earlier rules reaches them.
         */
        static final Bounds APPLIED = new Bounds(128 << 20, WorkMeter.MOST_STEPS * 3 / 2, false);
    }

    private static final Logger LOG = LoggerFactory.getLogger(TermMaker.class);

    private static final int BYTES_PER_TERM = 16;

    /** A word of one letter, and its space. */
    private static final int BYTES_PER_PLAIN_BYTE = 9;

    /** For what no part of an analyser charges: starting it, and reading the text once. */
    private static final int STEPS_PER_TEXT = 64;

    private static final int STEPS_PER_CHAR = 8;

    /** From so many characters on, copying a text is quicker than counting its bytes. */
    private static final int LONG_TEXT = 32;

    private final Mapping mapping;
    private final Bounds bounds;
    private final WorkMeter meter = WorkMeter.ofThread();
    private final long builtBefore = meter.buildingSteps();
    private Output output;
    private long bytes;
    private long steps;
    private @Nullable String loss;

    TermMaker(Mapping mapping, Bounds bounds, Output output) {
        this.mapping = mapping;
        this.bounds = bounds;
        this.output = output;
    }

    Mapping mapping() {
        return mapping;
    }

    /** Makes all the terms of a source that fits the mapping, only to count them. */
    static TermMaker tried(Mapping mapping, byte[] source, Bounds bounds) {
        TermMaker maker = new TermMaker(mapping, bounds, Output.NOWHERE);
        maker.contain(() -> {
            if (mapping.definition().nests()) {
                NestedObjects objects = NestedObjects.of(mapping, source);
                objects.root().walk(maker);
                objects.children().forEach(child -> child.walk(maker));
            } else {
                var _ = DocumentWalker.walk(mapping, source, maker);
            }
        });
        return maker;
    }

    /** The same for one that may have been parsed. Its values come in another order, on which only the reason of a loss depends. */
    static TermMaker tried(Mapping mapping, byte[] source, @Nullable ParsedSource parsed, Bounds bounds) {
        if (parsed != null) {
            TermMaker maker = new TermMaker(mapping, bounds, Output.NOWHERE);
            maker.contain(() -> parsed.walk(maker));
            if (!mapping.definition().nests() || (maker.loss == null && !maker.isSpent())) {
                return maker;
            }
        }
        return tried(mapping, source, bounds);
    }

    /**
     * Runs a walk that reads nothing but the document and its mapping. Whatever that throws is the document's loss, since stopping
     * would only meet the same document again, on every replica.
     */
    void contain(Runnable walk) {
        try {
            walk.run();
        } catch (Failure refused) {
            loss = loss != null ? loss : refused.getMessage();
        } catch (JacksonException unreadable) {
            // Release 0.2.0 could take a name that is no UTF-8.
            loss = loss != null ? loss : unreadable.getOriginalMessage();
        } catch (RuntimeException | StackOverflowError bug) {
            LOG.error("a document of [{}] cannot be indexed because of a bug", mapping.name(), bug);
            loss = loss != null ? loss : "an internal error: " + bug.getClass().getName();
        }
    }

    /** Chooses where the next terms go. */
    TermMaker into(Output next) {
        output = next;
        return this;
    }

    Cost cost() {
        return new Cost(bytes, steps, meter.buildingSteps() - builtBefore);
    }

    /** Why the first thing was left out. Null if nothing was. */
    @Nullable
    String loss() {
        return loss;
    }

    boolean isSpent() {
        return bytes > bounds.bytes() || steps > bounds.steps() || (bounds.strict() && loss != null);
    }

    private void lose(String path, String why) {
        loss = loss != null ? loss : "[" + path + "] cannot be indexed: " + why;
    }

    private static String tooLarge() {
        return "the terms of the document take over " + Bounds.LIMIT.bytes() + " bytes, which is the limit";
    }

    private static String tooLong() {
        return "its analysis makes a term that is longer than " + IndexWriter.MAX_TERM_LENGTH + " bytes";
    }

    /** Counts what needs no analysis. That has some room of its own, so a document whose words are cut off keeps its price. */
    private boolean admits(String path, long more) {
        long most = bounds.strict() ? bounds.bytes() : bounds.bytes() + bounds.bytes() / 4;
        bytes = Math.min(bytes + more, most + 1);
        if (bytes > most) {
            lose(path, tooLarge());
        }
        return bytes <= most;
    }

    private void analyse(String path, String text, IORunnable analysis) {
        steps += isSpent() ? 0 : STEPS_PER_TEXT + (long) STEPS_PER_CHAR * text.length();
        if (isSpent()) {
            lose(path, bytes > bounds.bytes() ? tooLarge() : WorkMeter.TOO_MANY_STEPS);
            return;
        }
        long before = meter.steps();
        try {
            meter.within(bounds.steps() - steps, analysis);
        } catch (Failure refused) {
            lose(path, refused.getMessage());
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        steps += meter.steps() - before;
    }

    private Words counted(String path, Words words) {
        return new Words() {
            @Override
            public void word(BytesRef word, int step) {
                BytesRef term = word;
                if (word.length > IndexWriter.MAX_TERM_LENGTH) {
                    lose(path, tooLong());
                    term = new BytesRef(Analyzers.fitted(word.utf8ToString()));
                }
                bytes += BYTES_PER_TERM + term.length;
                if (bytes > bounds.bytes()) {
                    throw Failure.invalid(tooLarge());
                }
                words.word(term, step);
            }

            @Override
            public void skip(int positions) {
                words.skip(positions);
            }
        };
    }

    private static int utf8Length(String text) {
        return text.length() >= LONG_TEXT && AsciiWords.isAscii(text)
                ? text.length()
                : UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length());
    }

    @Override
    public void text(String path, Field field, String text) {
        Analysis analysis = mapping.analysisOf(field);
        if (!analysis.isPlain()) {
            output.words(
                    path,
                    field,
                    words -> analyse(path, text, () -> counted(path, words).analyse(Analyzers.of(analysis), text)));
        } else if (admitsPlain(path, utf8Length(text))) {
            output.plainText(path, field, text, analysis);
        }
    }

    @Override
    public boolean textOfLength(String path, Field field, int textBytes) {
        boolean enough =
                output.equals(Output.NOWHERE) && mapping.analysisOf(field).isPlain();
        if (enough) {
            admitsPlain(path, textBytes);
        }
        return enough;
    }

    private boolean admitsPlain(String path, int textBytes) {
        return admits(path, BYTES_PER_PLAIN_BYTE * (1L + textBytes));
    }

    @Override
    public void completion(String path, Field field, CompletionInput input) {
        output.words(
                path,
                field,
                words -> analyse(
                        path,
                        input.text(),
                        () -> CompletionTerms.addTerms(
                                mapping.analysisOf(field),
                                requireNonNull(field.options().values().completion()),
                                input,
                                counted(path, words))));
    }

    @Override
    public void keyword(String path, Field field, String value) {
        Analysis normalizer = mapping.normalizerOf(field);
        String term = normalizer == null ? value : normalized(path, normalizer, value);
        if (admits(path, BYTES_PER_TERM + utf8Length(term))) {
            output.keyword(path, field, term);
        }
    }

    /** A value that the normaliser does not get through stays as it is. */
    private String normalized(String path, Analysis normalizer, String value) {
        String[] term = {value};
        analyse(path, value, () -> term[0] = Analyzers.normalize(normalizer, value));
        String fitted = Analyzers.fitted(term[0]);
        if (fitted.length() < term[0].length()) {
            lose(path, tooLong());
        }
        return fitted;
    }

    @Override
    public void number(String path, Field field, long value) {
        if (admits(path, BYTES_PER_TERM + Long.BYTES)) {
            output.number(path, field, value);
        }
    }
}
