package dev.shardlog.index.matching;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Leaves matching to another, and only scores. */
abstract class ScoringMatcher extends Matcher {
    private final Matcher matching;

    ScoringMatcher(Matcher matching) {
        this.matching = matching;
    }

    @Override
    public final Effort effort() {
        return matching.effort();
    }

    @Override
    final @Nullable Matcher approximation() {
        return matching.approximation();
    }

    @Override
    public final long cost(long enough) throws IOException {
        return matching.cost(enough);
    }

    @Override
    public final int next(int doc) throws IOException {
        return matching.next(doc);
    }

    @Override
    public final void addTo(Window window) throws IOException {
        matching.addTo(window);
    }

    @Override
    public final void retain(Window window) throws IOException {
        matching.retain(window);
    }
}
