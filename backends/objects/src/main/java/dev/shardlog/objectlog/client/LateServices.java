package dev.shardlog.objectlog.client;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.PeerHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the shards of a service that keeps this writer waiting to an <em>heir</em>, once other services have confirmed later uploads
 * quickly. So a starved machine or a bad link is left long before the backend would be, and a slow store is not blamed on one
 * service. An idle service shows its speed in trial appends. So does one that was left, before it gets its shards back.
 */
public final class LateServices {
    private static final Logger LOG = LoggerFactory.getLogger(LateServices.class);
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(10);
    private static final Duration LONGEST_PROBATION = Duration.ofMinutes(5);

    /** An heir that is late this soon has too much to do, or the store is slow and the quick answers were luck. */
    private static final Duration PROOF = Duration.ofSeconds(2);

    /** For how long shards then only go back. */
    private static final Duration REST = Duration.ofSeconds(20);

    /** A sound store's slowest uploads take less than this many times the usual. */
    private static final double UNUSUAL = 2.25;

    /** While a service is slow, its rivals are tried this often. */
    private static final Duration TRIAL_GAP = Duration.ofSeconds(3);

    /** So many rivals must be quick, if there are as many. One alone may be lucky. */
    private static final int QUICK_RIVALS = 2;

    private final Loop loop;
    private final Function<Server, ServiceLink> links;
    private final PeerHealth<Server> health;

    /** By each run of a service that has been left. No service is its own heir, however far they are followed. */
    private final Map<Server, Server> heirs = new HashMap<>();

    private long leftNs;
    private long restsUntilNs;

    public LateServices(Loop loop, Function<Server, ServiceLink> links) {
        this.loop = loop;
        this.links = links;
        this.restsUntilNs = loop.nowNs();
        this.health = new PeerHealth<>(
                loop,
                new PeerHealth.Policy(
                        loop.timings().lateService(), 1, Duration.ZERO, FIRST_PROBATION, LONGEST_PROBATION));
    }

    /** The service that takes this one's shards now. An heir that is no longer among the {@code usable} takes none. */
    public Server takerFor(Server service, List<Server> usable) {
        Server heir = heirs.get(service);
        return heir != null && usable.contains(heir) ? takerFor(heir, usable) : service;
    }

    public boolean isEmpty() {
        return heirs.isEmpty();
    }

    /** Forgets a run that is over. */
    public void forget(Placement.Holder run) {
        for (Server left : List.copyOf(heirs.keySet())) {
            if (left.holder().equals(run)) {
                heirs.remove(left);
                health.forget(left);
            }
        }
    }

    /** Gives every service its own shards again. */
    public void clear() {
        heirs.clear();
    }

    /**
     * Leaves and returns to services as their speed requires, and returns those that need a trial append.
     *
     * @param usable the services that may get shards, in the order in which to try them
     * @param near those to which bytes cost nothing
     */
    public List<Server> compare(List<Server> usable, List<Server> near) {
        heirs.values().retainAll(usable);
        List<Server> trials = new ArrayList<>();
        for (Server service : usable) {
            Server heir = heirs.get(service);
            if (heir == null && isDoubtful(links.apply(service))) {
                judge(service, rivalsOf(service, usable, near), trials);
            } else if (heir != null && health.trusts(service)) {
                tryAgain(service, heir, trials);
            }
        }
        return trials.stream().distinct().toList();
    }

    /** An overloaded service's backlog had better stay where it is. */
    private boolean isDoubtful(ServiceLink link) {
        UploadWaits waits = link.waits();
        return !waits.isIdle() && !link.isPushedBack() && Math.max(waits.oldestNs(), waits.steadyNs()) >= quickNs();
    }

    /** In groups, the best first. A service that has been left is a rival only of the one that has its shards. */
    private List<List<Server>> rivalsOf(Server service, List<Server> usable, List<Server> near) {
        List<Server> far =
                usable.stream().filter(other -> !near.contains(other)).toList();
        return Stream.of(usable.stream().filter(near::contains).toList(), far)
                .flatMap(group -> Stream.of(
                        group.stream().filter(other -> !heirs.containsKey(other)),
                        group.stream().filter(other -> takerFor(other, usable).equals(service))))
                .map(group -> group.filter(other -> !other.equals(service)).toList())
                .filter(group -> !group.isEmpty())
                .toList();
    }

    private void judge(Server service, List<List<Server>> rivalGroups, List<Server> trials) {
        UploadWaits own = waitsOf(service);
        if (heirs.containsValue(service) && !loop.hasElapsed(leftNs, PROOF) && own.oldestNs() >= leastNs()) {
            restsUntilNs = loop.nowNs() + REST.toNanos();
        }
        List<List<Server>> groups = rivalGroups.stream()
                .filter(group -> loop.nowNs() - restsUntilNs >= 0 || heirs.containsKey(group.getFirst()))
                .toList();
        List<Server> best = new ArrayList<>();
        for (int rank = 0; rank < groups.size(); rank++) {
            long handicapNs = rank * leadNs() / 2;
            List<Server> rivals = groups.get(rank);
            List<Server> quick = rivals.stream()
                    .filter(rival -> beats(waitsOf(rival), own, handicapNs))
                    .sorted(Comparator.comparingLong(rival -> waitsOf(rival).expectedNs()))
                    .toList();
            best.addAll(quick);
            if (quick.size() >= Math.min(QUICK_RIVALS, rivals.size())) {
                leave(service, best.getFirst());
                return;
            }
            rivals.stream()
                    .limit(QUICK_RIVALS)
                    .filter(rival -> isWorthATrial(waitsOf(rival), own, handicapNs))
                    .forEach(trials::add);
        }
    }

    /** A move makes writes start their wait again. So it takes one upload that is far later than usual, or all being slow. */
    private boolean beats(UploadWaits rival, UploadWaits own, long handicapNs) {
        boolean isSlower = isSlow(own, handicapNs)
                && rival.isKnown(TRIAL_GAP)
                && own.steadyNs() - own.queueingNs() >= 2 * Math.max(rival.expectedNs(), rival.usualNs());
        return isSlower || (rival.hasOvertaken(own) && isStuck(rival, own, own.oldestNs() - handicapNs));
    }

    private boolean isWorthATrial(UploadWaits rival, UploadWaits own, long handicapNs) {
        return rival.isIdle()
                && !rival.hasOvertaken(own)
                && (isStuck(rival, own, own.oldestNs() - handicapNs + leadNs())
                        || (isSlow(own, handicapNs) && !rival.isKnown(TRIAL_GAP)));
    }

    /** Where the limit would be beyond that for leaving the backend, the store is slow, and waits vary too much to compare. */
    private boolean isStuck(UploadWaits rival, UploadWaits own, long waitNs) {
        long unusualNs = (long) (UNUSUAL * Math.max(own.usualNs(), rival.expectedNs()));
        long limitNs = Math.max(leastNs(), Math.max(unusualNs, own.tailNs()));
        return waitNs >= limitNs && limitNs <= loop.timings().slowAppend().toNanos();
    }

    private boolean isSlow(UploadWaits own, long handicapNs) {
        return own.steadyNs() - handicapNs >= leastNs() - leadNs() / 2;
    }

    /** A service that may be late only for the shards that it has inherited gives those back, and keeps its own. */
    private void leave(Server service, Server heir) {
        UploadWaits own = waitsOf(service);
        LOG.warn(
                "{} keeps uploads waiting for {} ms, and {} takes {} ms; shards move there",
                service.name(),
                Duration.ofNanos(Math.max(own.oldestNs(), own.steadyNs())).toMillis(),
                heir.name(),
                Duration.ofNanos(waitsOf(heir).expectedNs()).toMillis());
        if (heirs.remove(heir) == null) {
            heirs.put(service, heir);
            suspend(service);
        }
        links.apply(service).noteOvertaken();
        leftNs = loop.nowNs();
    }

    /** It must be quick over several trials, and late in none. On a store that is slow for all, it passes only if it is far quicker than its heir. */
    private void tryAgain(Server service, Server heir, List<Server> trials) {
        UploadWaits waits = waitsOf(service);
        long mostNs = Math.max(quickNs(), waitsOf(heir).usualNs() * 2 / 3);
        if (waits.expectedNs() > mostNs + leadNs() || (waits.isKnown(TRIAL_GAP) && waits.usualNs() > mostNs)) {
            suspend(service);
        } else if (waits.isKnown(TRIAL_GAP)) {
            LOG.info("{} is quick again; shards return to it", service.name());
            heirs.remove(service);
        } else if (waits.isIdle()) {
            trials.add(service);
        }
    }

    private void suspend(Server service) {
        health.suspect(service, "is late");
        loop.schedule(FIRST_PROBATION, waitsOf(service)::forget);
    }

    private long leastNs() {
        return loop.timings().lateService().toNanos();
    }

    /** A trial begins so much before the limit, which is about as long as it takes. */
    private long leadNs() {
        return leastNs() / 3;
    }

    private long quickNs() {
        return leastNs() - leadNs();
    }

    private UploadWaits waitsOf(Server service) {
        return links.apply(service).waits();
    }
}
