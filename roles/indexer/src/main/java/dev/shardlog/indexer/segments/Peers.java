package dev.shardlog.indexer.segments;

import dev.shardlog.cluster.Member;
import dev.shardlog.indexer.segments.SegmentMessages.Fitness;
import dev.shardlog.indexer.segments.SegmentMessages.Status;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Watches a partition's other copies in this zone, and chooses whom to follow: the fitter of the first two in rank
 * that this node trusts, or else the first. A fit leader is never left for a slow one. There is no election. Copies that hear the same choose the same, and if two lead at once,
 * some work is done twice.
 */
final class Peers {
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(2);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(16);

    /** If so many are slow, load is the likely cause, and trying each of the others would only add to it. */
    private static final int CANDIDATES = 2;

    /** Busy machines are often silent for a moment, and between slow copies a quick takeover has no freshness to save. */
    private static final Duration OVERLOAD_SILENCE = Duration.ofSeconds(3);

    /** One run of another indexer. */
    static final class Peer {
        final Member member;

        /** Null until it has answered, and after it has failed to. */
        @Nullable
        Status status;

        /** Tells the latest watch from those that it has overtaken. */
        private long watches;

        private boolean askedForOffers;
        private long heardAwakeNs;

        /** Whether a transfer has failed since it was last trusted. */
        private boolean faulty;

        private Peer(Member member) {
            this.member = member;
        }
    }

    private final Loop loop;
    private final Network network;
    private final String name;
    private final int partition;
    private final String lineage;
    private final Runnable onNews;
    private final PeerHealth<Peer> health;
    private final Map<Member, Peer> peers = new LinkedHashMap<>();
    private List<Member> ranked = List.of();
    private @Nullable Peer leader;
    private Fitness own = Fitness.COLD;
    private boolean nextInRank;

    Peers(Loop loop, Network network, String name, int partition, String lineage, Runnable onNews) {
        this.loop = loop;
        this.network = network;
        this.name = name;
        this.partition = partition;
        this.lineage = lineage;
        this.onNews = onNews;
        this.health = new PeerHealth<>(
                loop,
                new PeerHealth.Policy(
                        loop.timings().leaderSilence(), 1, FIRST_PROBATION, FIRST_PROBATION, LONGEST_PROBATION));
        health.onChange((peer, standing) -> loop.execute(onNews));
    }

    /** Takes the copies in their order, this one among them. With none, it stops watching. */
    void rank(List<Member> copies) {
        ranked = copies;
        for (Peer peer : List.copyOf(peers.values())) {
            if (!copies.contains(peer.member)) {
                peers.remove(peer.member);
                peer.watches++;
                health.forget(peer);
            }
        }
        for (Member copy : copies) {
            if (copy.up() && !copy.name().equals(name) && !peers.containsKey(copy)) {
                Peer peer = new Peer(copy);
                peers.put(copy, peer);
                watch(peer);
            }
        }
    }

    boolean isEmpty() {
        return peers.isEmpty();
    }

    /** Null if this copy leads. */
    @Nullable
    Peer choose(Fitness ownFitness) {
        own = ownFitness;
        Peer best = null;
        Fitness fittest = Fitness.COLD;
        int candidates = 0;
        nextInRank = false;
        for (Member copy : ranked) {
            Peer peer = peers.get(copy);
            Fitness fitness = copy.name().equals(name) ? own : peer == null ? Fitness.COLD : fitnessOf(peer);
            if (fitness != Fitness.COLD && ++candidates > CANDIDATES) {
                break;
            }
            nextInRank |= candidates == CANDIDATES && copy.name().equals(name);
            if (fitness.compareTo(fittest) < 0) {
                best = peer;
                fittest = fitness;
            }
        }
        if (fittest == Fitness.SLOW && isFit(leader)) {
            best = leader;
        }
        boolean changed = best != leader;
        leader = best;
        if (changed && best != null) {
            watch(best);
        }
        return best;
    }

    /** Whether this copy was the second candidate at the last choice. */
    boolean isNextInRank() {
        return nextInRank;
    }

    private boolean isFit(@Nullable Peer peer) {
        return peer == null
                ? own == Fitness.FIT
                : peer.equals(peers.get(peer.member)) && fitnessOf(peer) == Fitness.FIT;
    }

    /** It sent something wrong, or failed to send. */
    void suspect(Peer peer, String why) {
        if (peers.get(peer.member) == peer) {
            peer.faulty = true;
            health.suspect(peer, why);
        }
    }

    private Fitness fitnessOf(Peer peer) {
        Status status = peer.status;
        return status == null
                        || !(health.trusts(peer) || isOnlyBusy(peer))
                        || !status.lineage().equals(lineage)
                ? Fitness.COLD
                : status.fitness();
    }

    private boolean isOnlyBusy(Peer peer) {
        Status status = peer.status;
        return own == Fitness.SLOW
                && status != null
                && status.fitness() == Fitness.SLOW
                && !peer.faulty
                && !loop.hasBeenAwake(peer.heardAwakeNs, OVERLOAD_SILENCE);
    }

    private void watch(Peer peer) {
        long number = ++peer.watches;
        boolean offers = peer == leader;
        Status known = peer.status;
        long seen = known == null || (offers && !peer.askedForOffers) ? 0 : known.version();
        peer.askedForOffers = offers;
        loop.when(
                health.watch(
                        peer,
                        network.call(
                                peer.member.address(),
                                new SegmentMessages.Watch(partition, seen, offers),
                                loop.timings().leaderSilence().multipliedBy(2))),
                status -> {
                    if (peer.watches == number) {
                        peer.status = status;
                        peer.heardAwakeNs = loop.awakeNs();
                        peer.faulty &= !health.trusts(peer);
                        watch(peer);
                        onNews.run();
                    }
                },
                failure -> {
                    if (peer.watches == number) {
                        peer.status = isOnlyBusy(peer) ? peer.status : null;
                        loop.schedule(loop.timings().leaderPoll(), () -> {
                            if (peer.watches == number) {
                                watch(peer);
                            }
                        });
                        onNews.run();
                    }
                });
    }
}
