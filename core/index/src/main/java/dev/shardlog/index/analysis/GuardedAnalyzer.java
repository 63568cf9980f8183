package dev.shardlog.index.analysis;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.runtime.Printable;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An analyser whose words end where one of its parts throws, as the {@link WorkMeter} does. */
final class GuardedAnalyzer extends AnalyzerWrapper implements Accountable {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedAnalyzer.class);

    /** One short word may stand for so many synonyms. */
    private static final int STEPS_FOR_SYNONYMS = 1 << 17;

    /** Parts that have thrown may keep some of that text, and which text comes next differs between replicas. */
    private static final ReuseStrategy UNLESS_BROKEN = new ReuseStrategy() {
        @Override
        public @Nullable TokenStreamComponents getReusableComponents(Analyzer analyzer, String field) {
            return getStoredValue(analyzer) instanceof TokenStreamComponents kept
                            && kept.getTokenStream() instanceof Guard guard
                            && !guard.broken
                    ? kept
                    : null;
        }

        @Override
        public void setReusableComponents(Analyzer analyzer, String field, TokenStreamComponents parts) {
            setStoredValue(analyzer, parts);
        }
    };

    private final Analyzer inner;
    private final int growth;
    private final long freeSteps;
    private final AtomicBoolean warned = new AtomicBoolean();

    GuardedAnalyzer(Analyzer inner, Analysis analysis) {
        super(UNLESS_BROKEN);
        this.inner = inner;
        this.growth = analysis.growth();
        this.freeSteps = analysis.recipe().contains("synonym") ? STEPS_FOR_SYNONYMS : 0;
    }

    /** See {@link ChainAnalyzer#isFlat}. */
    boolean isFlat() {
        return inner instanceof ChainAnalyzer chain && chain.isFlat();
    }

    @Override
    public long ramBytesUsed() {
        return inner instanceof Accountable sized ? sized.ramBytesUsed() : 0;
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
            WorkMeter.ofThread().begin(text.length(), growth, freeSteps);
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
            } catch (IOException | RuntimeException | AssertionError error) {
                giveUp(error);
                return false;
            }
        }

        @Override
        public void end() {
            attempt(input::end);
            if (broken) {
                endAttributes();
            }
        }

        @Override
        public void close() {
            attempt(input::close);
        }

        private void attempt(IORunnable step) {
            try {
                if (!broken) {
                    step.run();
                }
            } catch (IOException | RuntimeException | AssertionError error) {
                giveUp(error);
            }
        }

        private void giveUp(Throwable error) {
            broken = true;
            if (!warned.getAndSet(true)) {
                LOG.warn(
                        "an analyser has left out the rest of a text, and may do so again: {}",
                        Printable.line(error.toString()));
            }
        }
    }
}
