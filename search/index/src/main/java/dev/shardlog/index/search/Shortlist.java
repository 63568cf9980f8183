package dev.shardlog.index.search;

import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.query.suggest.Completing;
import dev.shardlog.query.suggest.Completing.Option;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The completions of one partition that may be in the answer. That takes them best first, and passes over those whose document it has
 * taken, or whose text it has, if duplicates are skipped. Another partition may take a text, so a document's other inputs are kept then.
 */
final class Shortlist {
    private static final int FOUND_BYTES = 256;

    record Found(Option option, SearchedSegment segment, int doc) {}

    private final Completing asked;
    private final Budget budget;
    private final NavigableSet<Found> kept = new TreeSet<>(Comparator.comparing(Found::option, Option.BEST_FIRST));
    private @Nullable Option last;
    private int trimAt;
    private int counted;

    Shortlist(Completing asked, Budget budget) {
        this.asked = asked;
        this.budget = budget;
        this.trimAt = asked.size();
    }

    /** Nothing worse can be in the answer. Null while anything can. */
    @Nullable
    Option last() {
        return last;
    }

    void offer(Found found) {
        if ((last != null && Option.BEST_FIRST.compare(last, found.option()) <= 0) || !kept.add(found)) {
            return;
        }
        if (kept.size() > counted) {
            counted++;
            budget.borrow(FOUND_BYTES + 2L * found.option().text().length());
        }
        if (kept.size() >= trimAt) {
            trim(false);
            trimAt = kept.size() + kept.size() / 2 + 1;
        }
    }

    /** Best first. */
    Collection<Found> finish() {
        trim(true);
        return kept;
    }

    /** @param complete whether all have been offered */
    private void trim(boolean complete) {
        int size = asked.size();
        boolean skips = asked.skipsDuplicates();
        // A better option, from here or elsewhere, can displace two: one for its document, and one for its text.
        int enough = skips ? 2 * size : size;
        Map<String, Integer> ofDocument = new HashMap<>();
        Map<String, Integer> ofText = new HashMap<>();
        Set<List<String>> pairs = new HashSet<>();
        Set<String> takenDocuments = new HashSet<>();
        Set<String> takenTexts = new HashSet<>();
        for (Iterator<Found> each = kept.iterator(); each.hasNext(); ) {
            Option option = each.next().option();
            int better = ofDocument.getOrDefault(option.id(), 0);
            if (takenDocuments.size() == enough
                    || better >= (skips ? size : 1)
                    || (skips && ofText.getOrDefault(option.text(), 0) >= size)
                    || !pairs.add(List.of(option.id(), option.text()))) {
                each.remove();
                continue;
            }
            ofDocument.put(option.id(), better + 1);
            // At its best input a document is still free, so that text goes no further.
            ofText.merge(option.text(), complete && better == 0 ? size : 1, Integer::sum);
            if (!takenDocuments.contains(option.id()) && (!skips || takenTexts.add(option.text()))) {
                takenDocuments.add(option.id());
                last = takenDocuments.size() == enough ? option : last;
            }
        }
    }
}
