package dev.shardlog.objectlog.catalog;

import static dev.shardlog.objectlog.catalog.Watermark.STRIDE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Finds the objects that a listing left out, by asking for each sequence where {@link Watermark} allows one. */
final class GapSearch {
    private final NavigableSet<Long> listed;
    private final LongFunction<CompletableFuture<Boolean>> exists;
    private final NavigableSet<Long> asked = new TreeSet<>();
    private final NavigableSet<Long> found = new TreeSet<>();

    private GapSearch(NavigableSet<Long> listed, LongFunction<CompletableFuture<Boolean>> exists) {
        this.listed = listed;
        this.exists = exists;
    }

    /** Gives the sequences that exist and are not listed, from {@code lowest} on. */
    static CompletableFuture<NavigableSet<Long>> run(
            Watermark watermark,
            long lowest,
            NavigableSet<Long> listed,
            LongFunction<CompletableFuture<Boolean>> exists) {
        GapSearch search = new GapSearch(listed, exists);
        List<Long> first = search.unasked(lowest, watermark.sequence() + STRIDE - 1);
        first.addAll(search.unaskedAfter(listed.tailSet(watermark.sequence(), true)));
        return search.ask(first);
    }

    private CompletableFuture<NavigableSet<Long>> ask(List<Long> sequences) {
        if (sequences.isEmpty()) {
            return completedFuture(found);
        }
        return Futures.all(sequences.stream().map(exists::apply).toList()).thenCompose(answers -> {
            List<Long> more = new ArrayList<>();
            for (int i = 0; i < sequences.size(); i++) {
                if (answers.get(i)) {
                    more.add(sequences.get(i));
                }
            }
            found.addAll(more);
            return ask(unaskedAfter(more));
        });
    }

    private List<Long> unaskedAfter(Collection<Long> objects) {
        List<Long> sequences = new ArrayList<>();
        for (long object : objects) {
            Long next = listed.higher(object);
            sequences.addAll(unasked(object + 1, Math.min(object + STRIDE, next == null ? Long.MAX_VALUE : next)));
        }
        return sequences;
    }

    private List<Long> unasked(long first, long last) {
        List<Long> sequences = new ArrayList<>();
        for (long sequence = first; sequence <= last; sequence++) {
            if (!listed.contains(sequence) && asked.add(sequence)) {
                sequences.add(sequence);
            }
        }
        return sequences;
    }
}
