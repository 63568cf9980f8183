package dev.shardlog.objectstore;

import dev.shardlog.objectstore.StoreMessages.Page;
import dev.shardlog.objectstore.StoreMessages.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Several nodes' pages of one span, side by side.
 *
 * @param rows in key order, as far as every page reaches
 * @param resumeAfter where the next span starts, or null if there is no more
 */
record Comparison(List<Row> rows, @Nullable String resumeAfter) {
    /**
     * What the nodes have for one key.
     *
     * @param byNode leaves out the nodes that have nothing
     * @param files in how many {@linkplain Placement#zonesOf zones} there is a file of the newest entry, and not only the entry
     * @param witnesses how many holders have no object of the key and lack the newest entry, with a horizon that says that this is right
     * @param vouchers how many nodes have the newest entry and are caught up
     * @param kept an older object that a holder has kept although its horizon has passed the newest, which was therefore on one disk then
     */
    record Row(
            KeyVersion newest,
            Map<Integer, KeyVersion> byNode,
            long files,
            long witnesses,
            long vouchers,
            @Nullable KeyVersion kept) {
        /**
         * Whether an old disk, or a node that was left out, has brought back an object whose tombstone is gone. Only a node
         * that has compared itself, or whose inventory is complete, has a horizon. So a file that vanished makes no witness.
         */
        boolean isRevenant() {
            return newest.live() && witnesses > 0 && vouchers < 2;
        }

        boolean hasNewest(int node) {
            return newest.equals(byNode.get(node));
        }

        long copies() {
            return byNode.values().stream().filter(newest::equals).count();
        }
    }

    static Comparison of(StorePeers peers, Map<Integer, Page> pages) {
        NavigableMap<String, Map<Integer, KeyVersion>> byKey = new TreeMap<>(KeyVersion.KEY_ORDER);
        Map<Integer, Set<String>> hollow = new TreeMap<>();
        Placement placement = peers.placement();
        String reach = null;
        for (Map.Entry<Integer, Page> answer : pages.entrySet()) {
            List<KeyVersion> entries = answer.getValue().entries();
            hollow.put(answer.getKey(), Set.copyOf(answer.getValue().hollow()));
            for (KeyVersion entry : entries) {
                if (peers.holds(answer.getKey(), entry.key())) {
                    byKey.computeIfAbsent(entry.key(), key -> new TreeMap<>()).put(answer.getKey(), entry);
                }
            }
            if (answer.getValue().truncated()
                    && (reach == null
                            || KeyVersion.KEY_ORDER.compare(entries.getLast().key(), reach) < 0)) {
                reach = entries.getLast().key();
            }
        }
        List<Row> rows = new ArrayList<>();
        for (Map<Integer, KeyVersion> byNode : (reach == null ? byKey : byKey.headMap(reach, true)).values()) {
            KeyVersion newest = byNode.values().stream()
                    .reduce((one, other) -> one.newerThan(other) ? one : other)
                    .orElseThrow();
            long files = placement.zonesOf(byNode.entrySet().stream()
                    .filter(held -> held.getValue().equals(newest)
                            && !hollow.getOrDefault(held.getKey(), Set.of()).contains(newest.key()))
                    .map(Map.Entry::getKey)
                    .toList());
            long witnesses = 0;
            long vouchers = 0;
            KeyVersion kept = null;
            for (Map.Entry<Integer, Page> answer : pages.entrySet()) {
                KeyVersion held = byNode.get(answer.getKey());
                Standing standing = answer.getValue().standing();
                if (newest.equals(held)) {
                    vouchers += standing.caughtUp() ? 1 : 0;
                } else if ((held == null || !held.live()) && peers.holds(answer.getKey(), newest.key())) {
                    witnesses += hasPassed(standing, newest, placement) ? 1 : 0;
                } else if (held != null && held.live() && newest.live() && hasPassed(standing, newest, placement)) {
                    kept = held;
                }
            }
            rows.add(new Row(newest, byNode, files, witnesses, vouchers, kept));
        }
        return new Comparison(rows, reach);
    }

    /** A horizon says nothing of the keys that a node has since become a guest for. */
    private static boolean hasPassed(Standing standing, KeyVersion entry, Placement placement) {
        return standing.horizon() >= entry.version()
                && (standing.placement() == placement.digest() || !placement.isGuest(standing.node(), entry.key()));
    }
}
