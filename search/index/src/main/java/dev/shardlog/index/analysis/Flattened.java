package dev.shardlog.index.analysis;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.FlattenGraphFilter;

/** The {@code flatten_graph} filter. Lucene's holds all the words of one stretch of a graph, at some hundred bytes each. */
final class Flattened extends TokenFilter {
    private static final int MOST_HELD = 1 << 16;

    private final Intake intake;

    private Flattened(Intake intake) {
        super(new FlattenGraphFilter(intake));
        this.intake = intake;
    }

    static TokenStream of(TokenStream input) {
        return new Flattened(new Intake(input));
    }

    @Override
    public boolean incrementToken() throws IOException {
        boolean more = input.incrementToken();
        intake.held--;
        return more;
    }

    private static final class Intake extends TokenFilter {
        private int held;

        Intake(TokenStream input) {
            super(input);
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (++held > MOST_HELD) {
                throw Failure.invalid("[flatten_graph] takes at most " + MOST_HELD + " words that overlap");
            }
            return input.incrementToken();
        }

        @Override
        public void reset() throws IOException {
            super.reset();
            held = 0;
        }
    }
}
