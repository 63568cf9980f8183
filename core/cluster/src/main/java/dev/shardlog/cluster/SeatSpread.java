package dev.shardlog.cluster;

import dev.shardlog.runtime.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Chooses the members that vote, so that the loss of one zone, or else of one machine, leaves a majority wherever that can be had. */
public final class SeatSpread {
    /** @param zone empty if it is not known */
    public record Candidate(Address seat, String zone) {}

    private SeatSpread() {}

    /**
     * @param first those that go before all others, whatever their place
     * @param candidates the more wanted ones first. That order decides wherever places do not
     */
    public static List<Address> choose(int seats, List<Candidate> candidates, List<Address> first) {
        List<Candidate> left = new ArrayList<>(candidates);
        List<Candidate> chosen = new ArrayList<>();
        Comparator<Candidate> best = Comparator.comparing((Candidate next) -> !first.contains(next.seat()))
                .thenComparingLong(crowding(chosen, seats, Candidate::zone))
                .thenComparingLong(crowding(chosen, seats, next -> next.seat().host()));
        while (chosen.size() < seats && !left.isEmpty()) {
            Candidate next = Collections.min(left, best.thenComparingInt(candidates::indexOf));
            left.remove(next);
            chosen.add(next);
        }
        return chosen.stream().map(Candidate::seat).toList();
    }

    /** It is 0 as long as a place would stay a minority, so that no seat moves for nothing. */
    private static ToLongFunction<Candidate> crowding(
            List<Candidate> chosen, int seats, Function<Candidate, String> place) {
        return next -> {
            long there =
                    chosen.stream().map(place).filter(place.apply(next)::equals).count();
            return there < seats / 2 ? 0 : there;
        };
    }
}
