package dev.shardlog.writer.pacing;

import dev.shardlog.reader.AskProgress.Progress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * How many writes one writer lets feeds add to one partition. See journal/feed-credit.md.
 *
 * <pre>
 * free      a backlog is a burst, which the copies work off
 * limited   one grew too large. Credit comes at the copies' speed, less what drains the backlog, until feeds leave it unused
 * </pre>
 *
 * <p>It follows the slower of two copies, and the median of more. A price or a get waits behind the backlog, so a partition with a
 * steady load also bounds that by seconds of this load: a light one is kept fresh, and a heavy one gets all of its copies' speed.
 */
public final class FeedCredit {
    /** A copy with less of the best one's speed has a fault, and begins no limit. Its speed varies, so it is followed further down. */
    private static final double SHARE_TO_BEGIN = 0.6;

    private static final double SHARE_TO_FOLLOW = 0.33;

    /** A burst may leave so many seconds of the usual load, and a flood keep so many. */
    private static final double TOLERATED_USUAL_S = 20;

    /** Busy copies seem no faster than their load, and slower in a halt. So many seconds of the usual load are never a flood. */
    private static final double HALT_S = 3;

    /** For as long after a load's start, neither are so many writes to a partition, while its copies have shown no speed at all. */
    private static final double FIRST_WRITES = 30_000;

    private static final double AIM_USUAL_S = 1.25;

    /** A sudden flood on a light load gets far less: a second of that load for each so many writes a second that it has. */
    private static final double USUAL_PER_TOLERATED_S = 100;

    private static final double LEAST_TOLERATED = 500;

    /** Prices wait behind a flood, so it may keep only this much work. */
    private static final double FRESH_S = 0.05;

    /** Freshness never costs feeds this many times the usual load, since on full cores no rate would achieve it. */
    private static final double ASSURED_TIMES = 1.5;

    /** Added to the usual load of a whole partition, which may be next to none. */
    private static final double LEAST_USUAL_PER_S = 100;

    /** A flood must not become usual before its backlog shows. */
    private static final double MOST_LEARNT_TIMES = 4;

    private static final double USUAL_MEMORY_S = 10;
    private static final double STEADY_AFTER_S = 5;
    private static final double STEADY_OUTLASTS_S = 30;

    private static final double LEAST_PER_S = 20;

    /** So much of the rate can be saved up for feeds, and so much of the speed for small changes. */
    private static final double SAVED_S = 0.04;

    private static final double RESERVE_S = 1.5;

    /** Feeds that go without credit for less than this are only being evened out. */
    private static final double NOTABLE_S = 0.25;

    /** A feed that was refused is back within this time. Once all is searchable, a quarter of it is enough. */
    private static final double CALM_S = 2;

    /** A copy that is being opened has to replay all that is written meanwhile. So a flood then gets this share of the last copy's speed, and half if several serve. */
    private static final double SHARE_WHILE_OPENING = 0.125;

    private final Openings openings = new Openings();
    private final Map<String, Copy> copies = new TreeMap<>();
    private List<Copy> sound = List.of();
    private double share = 1;
    private boolean limited;
    private boolean followsIndexing;
    private boolean hasFreshCopy;
    private String cause = "";
    private double rate;
    private double speed;

    /** The best speed at which the serving copies have indexed under this limit. */
    private double mostIndexedPerS;

    private double credit;
    private double reserve;
    private double usualPerS;
    private double steadyS;
    private double toleratedSuddenly = Double.POSITIVE_INFINITY;

    /** The writes lately taken beyond what may be learnt as usual, up to two seconds of the usual load. */
    private double sudden;

    private long taken;
    private double room;
    private long updatedNs;
    private long refilledNs;
    private long writtenNs;
    private long fullNs;
    private long neededNs;

    public FeedCredit(long nowNs) {
        updatedNs = nowNs;
        writtenNs = nowNs;
    }

    boolean isLimited() {
        return limited;
    }

    /** Why the latest limit began, for the log. */
    String cause() {
        return cause;
    }

    /** Whether feeds have lately had to wait. A limit also lasts while a large backlog does. */
    boolean slowsFeeds(long nowNs) {
        return limited && seconds(nowNs - neededNs) < CALM_S;
    }

    /** Whether an entry of any size may be logged now. */
    boolean admits(boolean small, long nowNs) {
        if (!limited) {
            return true;
        }
        refill(nowNs);
        if (credit <= 0 && seconds(nowNs - fullNs) > NOTABLE_S) {
            neededNs = nowNs;
        }
        return credit > 0 || (small && reserve > 0);
    }

    /** Whether a feed that would soon be refused may pass as a small change does. Letting one copy fall behind is the lesser harm. */
    boolean sparesFeeds() {
        return hasFreshCopy && reserve > RESERVE_S * speed / 2;
    }

    /** Counts writes that are logged, or have a turn. Feeds make up for small changes, but not for ever. */
    void take(int writes, boolean small, long nowNs) {
        taken += writes;
        room -= writes;
        if (limited) {
            reserve -= small && credit <= 0 ? writes : 0;
            credit -= small && credit < -rate * NOTABLE_S ? 0 : writes;
        } else if (!small && (double) taken > toleratedSuddenly) {
            // By the next report, prices would wait behind all that the feeds have ready.
            refill(nowNs);
            judge(taken + " writes came at once", nowNs);
        }
    }

    /** Counts writes that need none of this credit. The copies' speed includes them, so those that do must leave them room. */
    void pass(int writes) {
        taken += writes;
        room -= writes;
        credit -= limited && credit >= -rate * NOTABLE_S ? writes : 0;
    }

    private void refill(long nowNs) {
        double stepS = seconds(nowNs - refilledNs);
        refilledNs = nowNs;
        reserve = Math.min(RESERVE_S * speed, reserve + speed * stepS);
        credit += rate * stepS;
        if (credit >= SAVED_S * rate) {
            credit = SAVED_S * rate;
            fullNs = rate > 0 ? nowNs : fullNs;
        }
    }

    /** Whether the copies should be asked again very soon. In one period the log can take what they need seconds for. */
    boolean needsNews() {
        return limited || room < 0;
    }

    /** Whether there is nothing to ask the copies until a shard gets another write. */
    boolean isIdle(Map<Integer, Long> tails) {
        return !limited && !copies.isEmpty() && copies.values().stream().allMatch(copy -> copy.hasReached(tails));
    }

    /** @param ownedShare this writer's share of the partition's shards */
    void assign(Collection<String> replicas, double ownedShare) {
        copies.keySet().retainAll(replicas);
        openings.retainAll(replicas);
        usualPerS *= ownedShare / share;
        share = ownedShare;
    }

    /** @param tails by shard, the end of the released writes when the indexer was asked */
    void hear(String indexer, List<Progress> shards, Map<Integer, Long> tails, long nowNs) {
        copies.computeIfAbsent(indexer, name -> new Copy(nowNs)).hear(shards, tails, limited, nowNs);
        openings.hearOpen(indexer, shards.getFirst().recovering());
        update(nowNs);
    }

    void hearOpening(String indexer, long nowNs) {
        openings.hearOpening(indexer, nowNs);
    }

    /** Call it a few times a second, or copies that have fallen silent are never left out. */
    void update(long nowNs) {
        refill(nowNs);
        List<Copy> heard =
                copies.values().stream().filter(copy -> copy.isSound(nowNs)).toList();
        sound = heard.stream().filter(copy -> !copy.recovering).toList();
        if (sound.isEmpty()) {
            // A flood would keep the last copies from ever serving again.
            sound = heard.stream()
                    .filter(copy -> limited || (double) copy.lostGround() > share * FIRST_WRITES)
                    .toList();
        }
        if (sound.isEmpty()) {
            limited = false;
            toleratedSuddenly = Double.POSITIVE_INFINITY;
            // With no writes the copies are not asked, so the next ones may be a flood's first.
            room = copies.isEmpty() || taken > 0 ? Double.POSITIVE_INFINITY : 0;
            learn(false, nowNs);
            return;
        }
        List<Copy> indexers = serving(copy -> copy.indexing, copy -> false);
        List<Copy> appliers =
                serving(copy -> copy.applying, copy -> limited && indexers.contains(copy) && indexesSoundly(copy));
        double usual = usual();
        // A young average has yet to reach the load.
        double load = usual / (1 - StrictMath.exp(-steadyS / USUAL_MEMORY_S));
        double backlog = -slower(appliers, copy -> -copy.applying.backlog());
        toleratedSuddenly = Math.max(
                share * LEAST_TOLERATED, Math.min(TOLERATED_USUAL_S, usual / share / USUAL_PER_TOLERATED_S) * usual);
        double tolerated = sudden > usual ? toleratedSuddenly : TOLERATED_USUAL_S * usual;
        room = Math.min(slower(appliers, copy -> copy.applying.room()), tolerated - backlog);
        boolean textFloods = slower(indexers, copy -> copy.indexing.isFlooded() ? 0 : 1) == 0;
        // One full buffer stops only that copy, which its applying then shows.
        boolean full = slower(indexers, copy -> copy.isShortOfRoom ? 1 : 0) == 1;
        speed = Math.max(LEAST_PER_S, slower(appliers, copy -> copy.applying.bestSpeed()));
        mostIndexedPerS = Math.max(limited ? mostIndexedPerS : 0, slower(indexers, copy -> copy.indexing.usualSpeed()));
        double harmless =
                isSteady() ? HALT_S * load : steadyS < HALT_S && speed == LEAST_PER_S ? share * FIRST_WRITES : 0;
        boolean swamped = backlog > harmless && slower(appliers, copy -> copy.applying.isFlooded() ? 0 : 1) == 0;
        String flood = "";
        if (full) {
            flood = "its copies had no room for more text";
        } else if (textFloods) {
            flood = (long) -slower(indexers, copy -> -copy.indexing.backlog()) + " writes waited to become searchable";
        } else if (backlog > tolerated || swamped) {
            flood = (long) backlog + " writes waited for copies that applied " + (long) speed + " a second";
        }
        judge(flood, nowNs);
        followsIndexing = limited && (followsIndexing || textFloods || full);
        double assuredPerS = ASSURED_TIMES * load;
        rate = Math.min(
                slower(appliers, copy -> copy.applying.rate(AIM_USUAL_S * load)),
                Math.max(assuredPerS, slower(appliers, copy -> copy.applying.rate(FRESH_S * copy.applying.speed()))));
        hasFreshCopy = !full && appliers.stream().anyMatch(copy -> copy.applying.isWithinAim(AIM_USUAL_S * load));
        if (followsIndexing) {
            rate = Math.min(
                    rate,
                    slower(
                            indexers,
                            copy -> copy.hasTextBacklog ? copy.indexing.rate(Double.MAX_VALUE) : Double.MAX_VALUE));
        }
        rate = Math.min(
                rate, Math.max(isSteady() ? assuredPerS : 0, Math.min(rateToRecover(heard), rateToOpen(nowNs))));
        rate = full ? 0 : Math.max(LEAST_PER_S, rate);
        learn(!limited, nowNs);
    }

    /** A copy that is catching up begins no limit. But it is no faster than the rest, so a flood must leave it some of its speed. */
    private double rateToRecover(List<Copy> heard) {
        return heard.stream()
                .filter(copy -> copy.recovering
                        && (copy.applying.usualSpeed() >= SHARE_TO_FOLLOW * speed || indexesSoundly(copy)))
                .mapToDouble(copy -> copy.throughput() / 2)
                .min()
                .orElse(Double.MAX_VALUE);
    }

    private double rateToOpen(long nowNs) {
        double throughput = followsIndexing ? Math.min(speed, mostIndexedPerS) : speed;
        return openings.isAnyAwaited(nowNs)
                ? (sound.size() > 1 ? 0.5 : SHARE_WHILE_OPENING) * throughput
                : Double.MAX_VALUE;
    }

    /** One whose buffer is full applies only as fast as it indexes, so either stage may show that it is sound. */
    private boolean indexesSoundly(Copy copy) {
        return copy.hasTextBacklog && copy.indexing.usualSpeed() >= SHARE_TO_FOLLOW * mostIndexedPerS;
    }

    /** @param flood what calls for a limit, or empty */
    private void judge(String flood, long nowNs) {
        // An old backlog of one copy is no flood.
        boolean floods = !flood.isEmpty() && (limited || taken > 0 || seconds(nowNs - writtenNs) < CALM_S);
        if (floods && !limited) {
            cause = flood;
            copies.values().forEach(copy -> copy.applying.beginLimit());
            credit = 0;
            reserve = RESERVE_S * speed;
            fullNs = nowNs;
            neededNs = nowNs;
        }
        boolean idle = sound.stream().allMatch(Copy::hasNoBacklog);
        limited = floods || (limited && seconds(nowNs - neededNs) < (idle ? CALM_S / 4 : CALM_S));
    }

    /** In writes a second. It is infinite with no steady load, since nobody then waits behind a backlog. */
    private double usual() {
        return isSteady() ? usualPerS + share * LEAST_USUAL_PER_S : Double.POSITIVE_INFINITY;
    }

    private boolean isSteady() {
        return steadyS >= STEADY_AFTER_S;
    }

    /** @param prompt whether the copies keep up with what was taken, so that it may count as usual */
    private void learn(boolean prompt, long nowNs) {
        double stepS = seconds(nowNs - updatedNs);
        writtenNs = taken > 0 ? nowNs : writtenNs;
        double silentS = seconds(nowNs - writtenNs);
        sudden = isSteady()
                ? Math.clamp(sudden + (double) taken - MOST_LEARNT_TIMES * usual() * stepS, 0, 2 * usual())
                : 0;
        if (prompt || silentS > STEADY_OUTLASTS_S) {
            double learnt = stepS == 0 ? 0 : Math.min((double) taken, MOST_LEARNT_TIMES * usual() * stepS);
            usualPerS = usualPerS * StrictMath.exp(-stepS / USUAL_MEMORY_S) + learnt / USUAL_MEMORY_S;
            steadyS = silentS > STEADY_OUTLASTS_S ? 0 : steadyS + (silentS < 1 ? stepS : 0);
        }
        taken = 0;
        updatedNs = nowNs;
    }

    /** A copy that keeps up shows only the speed of the load, so one is left out only if it is both slower and further behind. */
    private List<Copy> serving(Function<Copy, Stage> stage, Predicate<Copy> isExcused) {
        Stage best = sound.stream()
                .map(stage)
                .max(Comparator.comparingDouble(Stage::usualSpeed))
                .orElseThrow();
        double least = (limited ? SHARE_TO_FOLLOW : SHARE_TO_BEGIN) * best.usualSpeed();
        return sound.stream()
                .filter(copy -> stage.apply(copy).usualSpeed() >= least
                        || stage.apply(copy).backlog() < best.backlog()
                        || isExcused.test(copy))
                .toList();
    }

    /** The median, and of two in the middle the lower. */
    private static double slower(List<Copy> copies, ToDoubleFunction<Copy> figure) {
        return copies.stream().mapToDouble(figure).sorted().toArray()[(copies.size() - 1) / 2];
    }

    private static double seconds(long ns) {
        return (double) ns / 1e9;
    }
}
