package dev.shardlog.query.suggest;

import dev.shardlog.runtime.Steps;

/** Counts a gateway's work on the suggestions of one search. Only one thread at a time may call. */
public final class SuggestSteps {
    /** Several times what a shopper's phrase takes. So many are the search's own, whatever the rest of its request spends. */
    private static final long OWN = 20_000;

    private static final long MOST_OF_REQUEST = 4_000_000;

    private final Steps request;
    private long own = OWN;

    /** @param request from {@link #ofRequest} */
    public SuggestSteps(Steps request) {
        this.request = request;
    }

    /** What all the searches of one request share. A step is a look at one spelling of one word. */
    public static Steps ofRequest() {
        return new Steps(
                MOST_OF_REQUEST,
                "comparing the corrections of one request's suggestions",
                "ask for fewer, or lower [max_errors]");
    }

    void spend(long steps) {
        long free = Math.min(own, steps);
        own -= free;
        if (steps > free) {
            request.spend(steps - free);
        }
    }
}
