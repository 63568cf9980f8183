package dev.shardlog.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Stops the traffic that it matches until it is lifted. */
public abstract class Interception<T> {
    private final List<Interception<T>> inForce;
    private final Predicate<T> matches;
    private final boolean keeps;
    private final List<Runnable> held = new ArrayList<>();
    private int hits;

    /** Joins {@code inForce}. Unless it {@code keeps} what it stops, that is lost. */
    Interception(List<Interception<T>> inForce, Predicate<T> matches, boolean keeps) {
        this.inForce = inForce;
        this.matches = matches;
        this.keeps = keeps;
        inForce.add(this);
    }

    /** Whether one of {@code inForce} stops the item. If that one keeps it, {@code resume} runs when it is lifted. */
    static <T> boolean stops(List<Interception<T>> inForce, T item, Runnable resume) {
        for (Interception<T> rule : inForce) {
            if (rule.matches.test(item)) {
                rule.hits++;
                if (rule.keeps) {
                    rule.held.add(resume);
                }
                return true;
            }
        }
        return false;
    }

    /** How much it has stopped, which lets a test prove that it reached its interleaving. */
    public final int hits() {
        return hits;
    }

    /** Lets new traffic pass, and keeps what is already held until {@link #lift}. */
    public final void stopMatching() {
        inForce.remove(this);
    }

    /** Lets new traffic pass, and what was held go on, even if its senders have given up or died. */
    public final void lift() {
        stopMatching();
        held.forEach(Runnable::run);
        held.clear();
    }
}
