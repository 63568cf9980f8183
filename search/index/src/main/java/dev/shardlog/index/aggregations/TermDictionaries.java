package dev.shardlog.index.aggregations;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.postings.TermOrder;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the terms of the keywords that are aggregated, alike in all segments, so that a facet counts into one array. A
 * dictionary only grows. When they take too much in all, some are given up, and later searches start new ones. Any thread may call.
 */
public final class TermDictionaries {
    static final int TERM_BYTES = 160;

    private volatile long mostBytes;
    private final Map<String, TermDictionary> byField = new ConcurrentHashMap<>();
    private volatile long bytes;
    private final AtomicLong serials = new AtomicLong();

    public TermDictionaries(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    public void resize(long most) {
        mostBytes = most;
        if (bytes > most) {
            makeRoom();
        }
    }

    private synchronized void count(TermDictionary dictionary, long more) {
        if (!dictionary.givenUp) {
            dictionary.ownBytes += more;
            bytes = bytes + more;
            makeRoom();
        }
    }

    /** All that was derived by a dictionary goes with it. So those that lie idle go first, and then the largest. */
    private synchronized void makeRoom() {
        if (bytes <= mostBytes) {
            return;
        }
        record Candidate(String field, TermDictionary dictionary, boolean used) {}
        List<Candidate> all = new ArrayList<>();
        byField.forEach((field, dictionary) -> all.add(new Candidate(field, dictionary, dictionary.used)));
        all.sort(Comparator.comparing(Candidate::used).thenComparingLong(each -> -each.dictionary().ownBytes));
        for (Candidate each : all) {
            each.dictionary().used = false;
            if (bytes > mostBytes - mostBytes / 4) {
                byField.remove(each.field());
                each.dictionary().givenUp = true;
                bytes = bytes - each.dictionary().ownBytes;
            }
        }
    }

    TermDictionary of(String field) {
        TermDictionary known = byField.get(field);
        TermDictionary dictionary = known != null ? known : start(field);
        if (!dictionary.used) {
            dictionary.used = true;
        }
        return dictionary;
    }

    private synchronized TermDictionary start(String field) {
        TermDictionary dictionary = byField.computeIfAbsent(field, first -> new TermDictionary());
        dictionary.used = true;
        count(dictionary, TERM_BYTES + 2L * field.length());
        return dictionary;
    }

    /** Null if it has been given up. */
    @Nullable
    TermDictionary find(String field, long serial) {
        TermDictionary known = byField.get(field);
        return known != null && known.serial() == serial ? known : null;
    }

    /** Whether so many terms of one field leave room for others. */
    boolean mayHold(int terms) {
        return (long) TERM_BYTES * terms <= mostBytes / 2;
    }

    private record Numbering(long dictionary) {}

    /** The terms of one field. Common ones are met first, so their numbers are low and their counts lie together. */
    final class TermDictionary {
        private final Numbering numbering = new Numbering(serials.incrementAndGet());
        private final Map<Key, Integer> ids = new ConcurrentHashMap<>();
        private volatile Key[] keys = new Key[1];
        private volatile long[] prefixes = new long[1];
        private volatile int size;
        private volatile boolean givenUp;

        /** Whether a search has asked for it since room was last made. */
        private volatile boolean used;

        private long ownBytes;

        boolean isGivenUp() {
            return givenUp;
        }

        /** Stands for it in the keys of a cache, without keeping it. */
        long serial() {
            return numbering.dictionary();
        }

        int size() {
            return size;
        }

        Key keyOf(int id) {
            // Reading the size orders this after the term's arrival, however its number got here.
            int known = Objects.checkIndex(id, size);
            return keys[known];
        }

        /** Its first eight bytes, in their order. */
        long prefixOf(int id) {
            int known = Objects.checkIndex(id, size);
            return prefixes[known];
        }

        /** Negative if it lacks the term. */
        int find(Key key) {
            return ids.getOrDefault(key, -1);
        }

        /** @param memory pays for a new term, so that one search cannot fill the heap */
        int idOf(Key key, LongConsumer memory) {
            Integer known = ids.get(key);
            if (known != null) {
                return known;
            }
            memory.accept(TERM_BYTES + key.termBytes());
            count(this, TERM_BYTES + key.termBytes());
            return add(key);
        }

        private synchronized int add(Key key) {
            return ids.computeIfAbsent(key, first -> {
                int id = size;
                Key[] grown = ArrayUtil.grow(keys, id + 1);
                grown[id] = key;
                keys = grown;
                long[] starts = ArrayUtil.grow(prefixes, id + 1);
                starts[id] = TermOrder.keyOf(new BytesRef(requireNonNull(key.term())));
                prefixes = starts;
                size = id + 1;
                return id;
            });
        }

        /**
         * For each of a segment's own terms, 0 until it is first met, and then its number here plus 1. The place after those is 1
         * once all have been looked up.
         */
        AtomicIntegerArray idsIn(SearchedSegment segment, int builtTerms) throws IOException {
            return segment.kept(
                    numbering,
                    () -> segment.required(
                            numbering,
                            Integer.BYTES * (builtTerms + 1L),
                            () -> new AtomicIntegerArray(builtTerms + 1)));
        }
    }
}
