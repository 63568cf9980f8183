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
 * that this node trusts, or else the first. There is no election. Copies that hear the same choose the same, and if two lead at once,
 * some work is done twice.
 */
final class Peers {
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(2);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(16);

    /** If so many are slow, load is the likely cause, and trying each of the others would only add to it. */
    private static final int CANDIDATES = 2;

    /** One run of another indexer. */
    static final class Peer {
        final Member member;

        /** Null until it has answered, and after it has failed to. */
        @Nullable
        Status status;

        /** Tells the latest watch from those that it has overtaken. */
        private long watches;

        private boolean askedForOffers;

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
    Peer choose(Fitness own) {
        Peer best = null;
        Fitness fittest = Fitness.COLD;
        int candidates = 0;
        for (Member copy : ranked) {
            Peer peer = peers.get(copy);
            Fitness fitness = copy.name().equals(name) ? own : peer == null ? Fitness.COLD : fitnessOf(peer);
            if (fitness != Fitness.COLD && ++candidates > CANDIDATES) {
                break;
            }
            if (fitness.compareTo(fittest) < 0) {
                best = peer;
                fittest = fitness;
            }
        }
        boolean changed = best != leader;
        leader = best;
        if (changed && best != null) {
            watch(best);
        }
        return best;
    }

    /** It sent something wrong, or failed to send. */
    void suspect(Peer peer, String why) {
        if (peers.get(peer.member) == peer) {
            health.suspect(peer, why);
        }
    }

    private Fitness fitnessOf(Peer peer) {
        Status status = peer.status;
        return status == null || !health.trusts(peer) || !status.lineage().equals(lineage)
                ? Fitness.COLD
                : status.fitness();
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
                        watch(peer);
                        onNews.run();
                    }
                },
                failure -> {
                    if (peer.watches == number) {
                        peer.status = null;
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
