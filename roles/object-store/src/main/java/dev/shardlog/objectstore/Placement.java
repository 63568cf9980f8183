package dev.shardlog.objectstore;

import static dev.shardlog.bucket.Holders.COPIES;

import dev.shardlog.bucket.Holders;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which nodes hold a key. Three neighbours in the list always do. If two of them share a zone, the next nodes outside it
 * are <b>guests</b>, until two holders are outside that zone. All holders but one then lie in two zones, and include two
 * of the neighbours. So a change of zones changes only guests, and hides nothing that was confirmed.
 */
final class Placement {
    /** The {@link #digest} where zones play no part. */
    static final int ZONELESS = 0;

    /** For each node, the first that has its zone; or itself, where zones play no part. */
    private final List<Integer> domains;

    /** By the first of the neighbours. */
    private final List<List<Integer>> holders;

    private final int digest;

    /** Zones play no part among three nodes, or if one node's death would leave a single zone. */
    Placement(List<String> zones) {
        int count = zones.size();
        boolean byZone =
                count > COPIES && zones.stream().allMatch(zone -> count - Collections.frequency(zones, zone) >= 2);
        domains = IntStream.range(0, count)
                .mapToObj(node -> byZone ? zones.indexOf(zones.get(node)) : node)
                .toList();
        holders = IntStream.range(0, count).mapToObj(this::holdersFrom).toList();
        digest = byZone ? domains.hashCode() << 1 | 1 : ZONELESS;
    }

    private List<Integer> holdersFrom(int first) {
        List<Integer> chosen = new ArrayList<>();
        for (int step = 0; step < domains.size(); step++) {
            int node = (first + step) % domains.size();
            if (step < COPIES || isNeededBeside(chosen, node)) {
                chosen.add(node);
            }
        }
        return List.copyOf(chosen);
    }

    private boolean isNeededBeside(List<Integer> chosen, int node) {
        List<Integer> taken = chosen.stream().map(domains::get).toList();
        return taken.stream()
                .anyMatch(zone ->
                        !zone.equals(domains.get(node)) && taken.size() - Collections.frequency(taken, zone) < 2);
    }

    /** Tells it from a placement by other zones. */
    int digest() {
        return digest;
    }

    List<Integer> holders(String key) {
        return holders.get(Holders.first(domains.size(), key));
    }

    boolean isGuest(int node, String key) {
        return holders(key).indexOf(node) >= COPIES;
    }

    boolean shareKeys(int one, int other) {
        return holders.stream().anyMatch(nodes -> nodes.contains(one) && nodes.contains(other));
    }

    /** In how many zones these nodes lie. Where zones play no part, each node counts as one. */
    long zonesOf(Collection<Integer> nodes) {
        return nodes.stream().map(domains::get).distinct().count();
    }
}
