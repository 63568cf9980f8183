package dev.shardlog.index.analysis;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/** An analyser that refuses a text, with a {@link Failure}, if the {@link WorkMeter} stops it or one of its parts throws. */
final class GuardedAnalyzer extends AnalyzerWrapper implements Accountable {
    private static final Reuse REUSE = new Reuse();

    /** Keeps a thread's parts for its next text, until they are dropped. */
    private static final class Reuse extends ReuseStrategy {
        @Override
        public @Nullable TokenStreamComponents getReusableComponents(Analyzer analyzer, String field) {
            return (TokenStreamComponents) getStoredValue(analyzer);
        }

        @Override
        public void setReusableComponents(Analyzer analyzer, String field, TokenStreamComponents parts) {
            setStoredValue(analyzer, parts);
        }

        void drop(Analyzer analyzer) {
            setStoredValue(analyzer, null);
        }
    }

    private final Analyzer inner;
    private final int growth;
    private final boolean synonyms;
    private final long recipeBytes;

    /** @param recipeBytes the heap that its recipe and its plain word lists take */
    GuardedAnalyzer(Analyzer inner, Analysis analysis, long recipeBytes) {
        super(REUSE);
        this.inner = inner;
        this.growth = analysis.growth();
        this.synonyms = analysis.recipe().contains("synonym");
        this.recipeBytes = recipeBytes;
    }

    /** See {@link ChainAnalyzer#isFlat}. */
    boolean isFlat() {
        return inner instanceof ChainAnalyzer chain && chain.isFlat();
    }

    @Override
    public long ramBytesUsed() {
        return recipeBytes + (inner instanceof Accountable sized ? sized.ramBytesUsed() : 0);
    }

    @Override
    protected Analyzer getWrappedAnalyzer(String field) {
        return inner;
    }

    @Override
    protected TokenStreamComponents wrapComponents(String field, TokenStreamComponents parts) {
        return new TokenStreamComponents(parts.getSource(), new Guard(parts.getTokenStream()));
    }

    @Override
    protected Reader wrapReader(String field, Reader reader) {
        try {
            String text = reader.readAllAsString();
            WorkMeter.ofThread().begin(text.length(), growth, synonyms);
            return new StringReader(text);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    @Override
    protected Reader wrapReaderForNormalization(String field, Reader reader) {
        return wrapReader(field, reader);
    }

    private final class Guard extends TokenFilter {
        private boolean broken;

        Guard(TokenStream input) {
            super(input);
        }

        @Override
        public void reset() {
            attempt(input::reset);
        }

        @Override
        public boolean incrementToken() {
            try {
                return !broken && input.incrementToken();
            } catch (IOException | RuntimeException | AssertionError | StackOverflowError error) {
                throw giveUp(error);
            }
        }

        @Override
        public void end() {
            attempt(input::end);
        }

        @Override
        public void close() {
            attempt(input::close);
            // Buffers never shrink, and each thread has its own for every analyser.
            if (!WorkMeter.ofThread().wasShortText()) {
                REUSE.drop(GuardedAnalyzer.this);
            }
        }

        private void attempt(IORunnable step) {
            try {
                if (!broken) {
                    step.run();
                }
            } catch (IOException | RuntimeException | AssertionError | StackOverflowError error) {
                throw giveUp(error);
            }
        }

        private Failure giveUp(Throwable error) {
            broken = true;
            // Parts that have thrown may keep some of that text, and which text comes next differs between replicas.
            REUSE.drop(GuardedAnalyzer.this);
            // The JVM leaves out the message of an exception that it has thrown often, and reasons must agree between
            // replicas.
            return error instanceof Failure refused
                    ? refused
                    : Failure.invalid("a part of the analyser fails on the text with "
                            + error.getClass().getSimpleName());
        }
    }
}
