package dev.shardlog.metadata;

import dev.shardlog.cluster.EraCommand;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.cluster.feed.MetadataProtocol.Testify;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a running store once a node has seen committed commands that it lacks. Before the gate is passed, {@link Witnesses} do that. */
final class Disputes {
    private static final Logger LOG = LoggerFactory.getLogger(Disputes.class);

    /** A node was ahead of this member, which may only have lagged. */
    private record Doubt(Seen seen, long sinceNs) {}

    private final Loop loop;
    private final Consensus consensus;
    private final Feed feed;
    private final Map<String, Doubt> doubts = new HashMap<>();
    private boolean asking;

    Disputes(Loop loop, Consensus consensus, Feed feed) {
        this.loop = loop;
        this.consensus = consensus;
        this.feed = feed;
    }

    /** The leader judges at once. A follower passes on what it still lacks after a while, since the node may reach no other. */
    void hear(Testimony testimony) {
        if (Eras.includes(feed.state(), testimony.seen())) {
            doubts.remove(testimony.name());
        } else if (!asking && (consensus.leads() || hasLackedForLong(testimony))) {
            asking = true;
            loop.after(
                    consensus.leads() ? judge(testimony) : consensus.forward(new Testify(testimony)),
                    () -> asking = false);
        }
    }

    /** On the leader: completes if the state includes what was seen. Otherwise it commits the dispute, and fails. */
    CompletableFuture<Done> judge(Testimony testimony) {
        return consensus
                .read()
                .thenCompose(read -> Eras.includes(feed.state(), testimony.seen())
                        ? Done.now()
                        : consensus
                                .commit(new EraCommand.Dispute(testimony), null)
                                .thenApply(refusal -> {
                                    String reason = Witnesses.newerDisk(testimony);
                                    LOG.warn("The metadata store stops, and waits for {}", reason);
                                    throw Failure.retryable("the metadata store waits for " + reason);
                                }));
    }

    private boolean hasLackedForLong(Testimony testimony) {
        Doubt oldest = doubts.merge(
                testimony.name(),
                new Doubt(testimony.seen(), loop.nowNs()),
                (earlier, now) -> Eras.includes(feed.state(), earlier.seen()) ? now : earlier);
        return loop.hasElapsed(oldest.sinceNs(), loop.timings().election());
    }
}
