package dev.shardlog.index.matching;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Matches what all of some match, and none of some others. The cheapest leads, and the rest narrow what it finds. */
final class AllOf extends Matcher {
    private final List<Matcher> required;
    private final List<Matcher> excluded;
    private final Effort effort;
    private @Nullable Matcher lead;
    private long leadCost;

    static Matcher of(List<Matcher> required, List<Matcher> excluded) {
        return required.size() == 1 && excluded.isEmpty() ? required.getFirst() : new AllOf(required, excluded);
    }

    private AllOf(List<Matcher> required, List<Matcher> excluded) {
        this.required = required;
        this.excluded = excluded;
        this.effort = Collections.max(List.of(effortOf(required), effortOf(excluded)));
        required.sort(Comparator.comparing(Matcher::effort));
    }

    private Matcher lead() throws IOException {
        if (lead == null) {
            leadCost = Long.MAX_VALUE;
            for (Matcher matcher : required) {
                long cost = matcher.cost(leadCost);
                if (cost < leadCost || lead == null) {
                    lead = matcher;
                    leadCost = cost;
                }
            }
        }
        return requireNonNull(lead);
    }

    @Override
    public Effort effort() {
        return effort;
    }

    @Override
    @Nullable
    Matcher approximation() {
        List<Matcher> some = new ArrayList<>();
        required.stream().map(Matcher::approximation).filter(Objects::nonNull).forEach(some::add);
        return some.isEmpty() ? null : of(some, List.of());
    }

    @Override
    public long cost(long enough) throws IOException {
        lead();
        return leadCost;
    }

    @Override
    public int next(int doc) throws IOException {
        return lead().next(doc);
    }

    @Override
    public void addTo(Window window) throws IOException {
        Window found = window.spare();
        lead().addTo(found);
        narrow(found, lead);
        window.add(found);
    }

    @Override
    public void retain(Window window) throws IOException {
        narrow(window, null);
    }

    private void narrow(Window window, @Nullable Matcher done) throws IOException {
        for (Matcher matcher : required) {
            if (!matcher.equals(done) && !window.isEmpty()) {
                matcher.retain(window);
            }
        }
        for (Matcher matcher : excluded) {
            if (!window.isEmpty()) {
                Window unwanted = window.spare().set(window);
                matcher.retain(unwanted);
                window.remove(unwanted);
            }
        }
    }
}
