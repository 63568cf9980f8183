package dev.shardlog.node.config;

import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.Blueprint.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Numbers the bundled stores so that their zones take turns in the order of their names. Three neighbours in that order hold a key, and
 * where they share a zone, the first stores of the next zone hold it too. Those would get up to three times the others' bytes.
 */
final class StoreOrder {
    private static final int COPIES = 3;

    private StoreOrder() {}

    /** The same sites, with the stores in the order in which they are to be numbered. */
    static List<Site> of(List<Site> sites) {
        List<Site> stores =
                sites.stream().filter(site -> site.role() == Role.OBJECT_STORE).toList();
        List<String> zones = stores.stream().map(Site::zone).toList();
        if (stores.size() <= COPIES || zones.stream().distinct().count() == stores.size()) {
            return sites;
        }
        List<Site> inTurns = IntStream.range(0, stores.size())
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(store -> zones.subList(0, store).stream()
                                .filter(zones.get(store)::equals)
                                .count())
                        .thenComparingInt(store -> zones.indexOf(zones.get(store))))
                .map(stores::get)
                .toList();
        List<String> numbers = IntStream.rangeClosed(1, stores.size())
                .mapToObj(Integer::toString)
                .toList();
        List<String> asNamesSort = numbers.stream().sorted().toList();
        Iterator<String> next = numbers.iterator();
        List<Site> ordered = new ArrayList<>();
        sites.forEach(site ->
                ordered.add(site.role() == Role.OBJECT_STORE ? inTurns.get(asNamesSort.indexOf(next.next())) : site));
        return ordered;
    }
}
