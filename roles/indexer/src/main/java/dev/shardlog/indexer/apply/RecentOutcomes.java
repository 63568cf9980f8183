package dev.shardlog.indexer.apply;

import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of a partition's latest writes, until their gateways have asked for them. Sources have a budget of their
 * own, so that large ones push out nobody's outcome. It lives on the loop.
 */
public final class RecentOutcomes {
    /** Well past the longest that a gateway waits between a write's ack and its outcome. */
    static final Duration KEPT = Duration.ofMinutes(2);

    /** A page is forgotten as a whole, so it takes outcomes only while it is young and small. */
    private static final Duration PAGE_SPAN = Duration.ofSeconds(1);

    private static final int PAGES_IN_BUDGET = 512;
    private static final int PAGE_BYTES = 256;
    private static final int DETAIL_BYTES = 64;
    private static final List<Outcome.Kind> KINDS = List.of(Outcome.Kind.values());

    /** The outcomes at consecutive positions of one shard. */
    record Run(int slot, long from, List<Outcome> outcomes) {}

    /** Runs that follow each other, in a few arrays. The collector would spend much time on millions of objects. */
    private static final class Page {
        final int slot;
        final long from;
        final long sinceNs;
        final Map<Integer, byte[]> reasons = new HashMap<>();
        Map<Integer, byte[]> sources = Map.of();
        byte[] kinds = {};

        /** A version and a seq_no for each outcome, up to the last that is more than {@link Outcome#ACCEPTED}. */
        long[] numbers = {};

        int size;
        long reasonBytes;
        long sourceBytes;
        boolean lostSources;

        Page(int slot, long from, long sinceNs) {
            this.slot = slot;
            this.from = from;
            this.sinceNs = sinceNs;
        }

        @SuppressWarnings("EnumOrdinal") // It never leaves this class.
        void add(Outcome outcome) {
            kinds = ArrayUtil.grow(kinds, size + 1);
            kinds[size] = (byte) outcome.kind().ordinal();
            if (outcome.kind() != Outcome.Kind.ACCEPTED) {
                numbers = ArrayUtil.grow(numbers, 2 * size + 2);
                numbers[2 * size] = outcome.version();
                numbers[2 * size + 1] = outcome.seqNo();
            }
            if (outcome.isRefusal()) {
                reasons.put(size, outcome.detail());
                reasonBytes += DETAIL_BYTES + outcome.detail().length;
            } else if (outcome.detail().length > 0) {
                sources = sources.isEmpty() ? new HashMap<>() : sources;
                sources.put(size, outcome.detail());
                sourceBytes += DETAIL_BYTES + outcome.detail().length;
            }
            size++;
        }

        Outcome get(int place) {
            Outcome.Kind kind = KINDS.get(kinds[place]);
            return kind == Outcome.Kind.ACCEPTED
                    ? Outcome.ACCEPTED
                    : new Outcome(
                            kind,
                            numbers[2 * place],
                            numbers[2 * place + 1],
                            reasons.getOrDefault(place, sources.getOrDefault(place, Outcome.NO_DETAIL)));
        }

        void forgetSources() {
            sources = Map.of();
            lostSources = true;
        }

        long bytes() {
            return PAGE_BYTES + kinds.length + (long) Long.BYTES * numbers.length + reasonBytes;
        }
    }

    private final Loop loop;
    private final long maxBytes;
    private final RecentSources sources;
    private final List<NavigableMap<Long, Page>> bySlot = new ArrayList<>();
    private final ArrayDeque<Page> oldestFirst = new ArrayDeque<>();
    private final @Nullable Page[] newest;
    private long bytes;

    public RecentOutcomes(Loop loop, int slots, long maxBytes, RecentSources sources) {
        this.sources = sources;
        this.loop = loop;
        this.maxBytes = maxBytes;
        this.newest = new Page[slots];
        IntStream.range(0, slots).forEach(slot -> bySlot.add(new TreeMap<>()));
    }

    /** Without the sources. */
    public long bytes() {
        return bytes;
    }

    /** Makes room first, so that the newest runs are there for whoever waits for them. */
    public void add(List<Run> runs) {
        while (!oldestFirst.isEmpty() && (bytes > maxBytes || loop.hasElapsed(oldestFirst.getFirst().sinceNs, KEPT))) {
            Page oldest = oldestFirst.removeFirst();
            bySlot.get(oldest.slot).remove(oldest.from);
            bytes -= oldest.bytes();
            if (oldest.equals(newest[oldest.slot])) {
                newest[oldest.slot] = null;
            }
        }
        sources.makeRoom();
        long nowNs = loop.nowNs();
        for (Run run : runs) {
            Page page = pageFor(run, nowNs);
            bytes -= page.bytes();
            long before = page.sourceBytes;
            run.outcomes().forEach(page::add);
            if (page.sourceBytes > before) {
                sources.add(page.sourceBytes - before, page::forgetSources);
            }
            bytes += page.bytes();
        }
    }

    private Page pageFor(Run run, long nowNs) {
        Page last = newest[run.slot()];
        if (last != null
                && last.from + last.size == run.from()
                && nowNs - last.sinceNs < PAGE_SPAN.toNanos()
                && last.bytes() + last.sourceBytes < maxBytes / PAGES_IN_BUDGET) {
            return last;
        }
        Page page = new Page(run.slot(), run.from(), nowNs);
        bySlot.get(run.slot()).put(run.from(), page);
        oldestFirst.addLast(page);
        newest[run.slot()] = page;
        bytes += page.bytes();
        return page;
    }

    /** Whether an outcome that is known may have had a source, which is forgotten. */
    boolean mayLackSource(int slot, long position) {
        Map.Entry<Long, Page> before = bySlot.get(slot).floorEntry(position);
        return before != null && before.getValue().lostSources;
    }

    Outcome at(int slot, long position) {
        Map.Entry<Long, Page> before = bySlot.get(slot).floorEntry(position);
        return before == null || position - before.getKey() >= before.getValue().size
                ? Outcome.FORGOTTEN
                : before.getValue().get((int) (position - before.getKey()));
    }
}
