package dev.shardlog.index.matching;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the parents that have a child which meets some conditions, from a {@link Summary}. */
final class SummaryMatcher extends Matcher {
    private record HabitsKey(String index, String path) {}

    /**
     * How one search uses summaries. Those conditions that are {@link Habits}, such as "in stock", are in the recipe.
     *
     * @param range the one other condition, if there is one
     */
    record Plan(Conditions all, Summary.Recipe recipe, Wanted.@Nullable Between range) {
        /** Null if no summary would help. It counts as a vote, so a search asks once. */
        static @Nullable Plan of(Clause children, String index, Join join) throws IOException {
            Conditions all = Conditions.of(children);
            if (all == null) {
                return null;
            }
            String path = join.children().path();
            Habits habits = join.children().cached(new HabitsKey(index, path), Habits::new, any -> 256);
            List<Clause> usual = new ArrayList<>();
            List<Clause> others = new ArrayList<>();
            all.all().forEach(condition -> (habits.vote(condition) ? usual : others).add(condition));
            // Each summary is refreshed for every change, so there is none for a rare mixture of habits.
            if (others.size() > 1 || (usual.size() > 1 && !habits.vote(usual))) {
                return null;
            }
            Conditions standing = new Conditions(usual);
            String parents = join.parents().path();
            if (others.isEmpty()) {
                return new Plan(all, new Summary.Recipe(index, parents, path, standing, Summary.Kind.ANY, "", 0), null);
            }
            // A single value is rare, and is found sooner from the children's side.
            return others.getFirst() instanceof ValueClause value
                            && value.wanted().ranges() instanceof Wanted.Between range
                            && range.from() < range.to()
                    ? new Plan(
                            all,
                            new Summary.Recipe(index, parents, path, standing, Summary.Kind.SPREAD, value.field(), 0),
                            range)
                    : null;
        }

        /** Null if the segment has no summary yet, or it would leave every match in doubt. */
        @Nullable
        Matcher open(Join join) throws IOException {
            Summary.Reader summary = recipe.parents().equals(join.parents().path()) ? Summary.read(join, recipe) : null;
            if (summary == null) {
                return null;
            }
            if (range == null) {
                return new SummaryMatcher(join, summary, all, 0, 0);
            }
            long low = 1L << summary.bandOf(range.from());
            long high = 1L << summary.bandOf(range.to());
            return low == high ? null : new SummaryMatcher(join, summary, all, (high - low) & ~low, low | high);
        }
    }

    private final Join join;
    private final Summary.Reader summary;
    private final Conditions conditions;

    /** The bands that lie within the range, and those that have its ends. There are none of either if it has no range. */
    private final long inner;

    private final long outer;

    private SummaryMatcher(Join join, Summary.Reader summary, Conditions conditions, long inner, long outer) {
        this.join = join;
        this.summary = summary;
        this.conditions = conditions;
        this.inner = inner;
        this.outer = outer;
    }

    @Override
    public Effort effort() {
        return outer == 0 ? Effort.BIT : Effort.COLUMN;
    }

    @Override
    public long cost(long enough) {
        return summary.likelyCount();
    }

    @Override
    public int next(int doc) {
        return doc;
    }

    @Override
    public void addTo(Window window) throws IOException {
        Window found = window.spare().fill();
        retain(found);
        window.add(found);
    }

    @Override
    public void retain(Window window) throws IOException {
        Window sure = window.spare().set(window);
        if (outer == 0) {
            sure.retain(summary.cells());
        }
        Window unsure = sure.spare();
        if (outer != 0) {
            sift(sure, unsure);
        }

        Window changed = unsure.spare();
        summary.forChanged(window.base(), window.end(), changed::add);
        if (changed.isMarked()) {
            changed.retain(window);
            sure.remove(changed);
            unsure.add(changed);
        }
        if (!unsure.isEmpty()) {
            Families.retain(unsure, join, conditions);
            sure.add(unsure);
        }
        window.set(sure);
    }

    private void sift(Window sure, Window unsure) {
        int[] docs = sure.docs();
        int size = sure.size();
        int[] doubted = unsure.overwrittenDocs(size);
        long[] spreads = summary.cells();
        int kept = 0;
        int doubts = 0;
        for (int i = 0; i < size; i++) {
            int doc = docs[i];
            int within = -Long.bitCount(spreads[doc] & inner) >>> 31;
            docs[kept] = doc;
            kept += within;
            doubted[doubts] = doc;
            doubts += (-Long.bitCount(spreads[doc] & outer) >>> 31) & ~within;
        }
        sure.truncate(kept);
        unsure.truncate(doubts);
    }
}
