package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.index.analysis.Recipes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * The analysers that have been built. When they do not all fit, a few leave at random: indexes that are written to in turn would
 * never find theirs if the least recently used one left. Any thread may call.
 */
final class AnalyzerCache {
    /** For the buffers of the threads that use an analyser. */
    private static final long LEAST_BYTES = 64 << 10;

    private static final class Kept {
        final Analyzer analyzer;
        final long bytes;

        /** The map's key. Comparing a long recipe with an equal one reads both, so this follows the one that is in use. */
        volatile Analysis key;

        Kept(Analysis key) {
            this.key = key;
            this.analyzer = Recipes.build(key);
            this.bytes = LEAST_BYTES + (analyzer instanceof Accountable sized ? sized.ramBytesUsed() : 0);
        }
    }

    private final long mostBytes;
    private final Map<Analysis, Kept> built = new ConcurrentHashMap<>();
    private final SplittableRandom victims = new SplittableRandom(0);

    AnalyzerCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    @SuppressWarnings("ReferenceEquality") // It is the cost of equals that is avoided.
    Analyzer of(Analysis analysis) {
        Kept kept = built.get(analysis);
        kept = kept != null ? kept : settled(analysis);
        if (kept == null) {
            kept = built.computeIfAbsent(analysis, Kept::new);
            makeRoomBeside(kept);
        } else if (analysis.isLong() && kept.key.recipe() != analysis.recipe()) {
            rekey(kept, analysis);
        }
        return kept.analyzer;
    }

    /** An analyser is briefly absent while it gets another key. */
    private synchronized @Nullable Kept settled(Analysis analysis) {
        return built.get(analysis);
    }

    private synchronized void rekey(Kept kept, Analysis key) {
        if (built.remove(kept.key, kept)) {
            kept.key = key;
            built.put(key, kept);
        }
    }

    private synchronized void makeRoomBeside(Kept newest) {
        List<Kept> others = new ArrayList<>(built.values());
        long bytes = others.stream().mapToLong(each -> each.bytes).sum();
        others.remove(newest);
        while (bytes > mostBytes && !others.isEmpty()) {
            Kept victim = others.remove(victims.nextInt(others.size()));
            built.remove(victim.key);
            bytes -= victim.bytes;
        }
    }
}
