package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.runtime.Failure;

/** Bounds how many more words a document is indexed as, through n-grams, shingles, completions and copies, than its size accounts for. */
public final class ExtraWords implements DocumentWalker.Sink {
    /** A document with more is rejected, so this never changes. */
    public static final int MOST = 4 << 20;

    static final String TOO_MANY = "its analysers, completions and [copy_to] could make over " + MOST
            + " more words of the document, which is the limit";

    /** What a copy costs besides its text. */
    private static final int PER_COPY = 8;

    /** The same for an input of a completion. */
    private static final int PER_INPUT = 32;

    private final Mapping mapping;
    private long words;

    private ExtraWords(Mapping mapping) {
        this.mapping = mapping;
    }

    /** @param source one whose fields are all mapped, so that no later mapping changes the result */
    static void check(Mapping mapping, byte[] source) {
        if (mapping.definition().multiplies()) {
            var _ = DocumentWalker.walk(mapping, source, new ExtraWords(mapping));
        }
    }

    /** It stops at once, since counting an input of a completion takes as long as what it adds. */
    private void add(long more) {
        words += more;
        if (words > MOST) {
            throw Failure.invalid(TOO_MANY);
        }
    }

    @Override
    public void text(String path, Field field, String text) {
        add((mapping.analysisOf(field).growth() - 1L) * text.length());
    }

    @Override
    public void completion(String path, Field field, CompletionInput input) {
        long categoryChars =
                input.categories().stream().mapToLong(String::length).sum();
        add((long) mapping.analysisOf(field).growth()
                * (PER_INPUT + input.text().length() + categoryChars));
    }

    @Override
    public void copy(Field target, String value) {
        add((1L + target.fields().size()) * (value.length() + PER_COPY));
    }
}
