package dev.shardlog.broker;

import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers a node's appends, for all of its segments, into one message for each broker. */
final class Outbox {
    /** A lone append leaves at once. A stream waits up to this long, and costs far fewer messages and syncs. */
    private static final Duration FLUSH_GAP = Duration.ofNanos(500_000);

    /**
     * While appends queue, the gap grows to this share of their wait. A backlog then costs the brokers fewer messages than a
     * load that they keep up with, and so it drains.
     */
    private static final int WAITS_PER_GAP = 32;

    private static final Duration LONGEST_GAP = Duration.ofMillis(25);

    private final BrokerPeers peers;
    private final SuspectBrokers suspects;
    private final long maxBacklogBytes;
    private final Trigger flush;
    private final Map<Holder, BrokerLink> links = new HashMap<>();
    private final List<QuorumAppender> due = new ArrayList<>();

    Outbox(BrokerPeers peers, SuspectBrokers suspects, long maxBacklogBytes) {
        this.peers = peers;
        this.suspects = suspects;
        this.maxBacklogBytes = maxBacklogBytes;
        this.flush = new Trigger(peers.loop(), FLUSH_GAP, this::flush);
    }

    Loglet.Appender open(SegmentId segment, Placement placement, Loglet.Listener listener) {
        List<BrokerLink> targets = placement.holders().stream()
                .filter(holder -> holder.incarnation() != Placements.ABSENT)
                .map(holder -> links.computeIfAbsent(holder, this::link))
                .toList();
        return new QuorumAppender(segment, targets, listener, appender -> {
            due.add(appender);
            flush.request();
        });
    }

    private BrokerLink link(Holder holder) {
        return new BrokerLink(peers, holder, maxBacklogBytes, new BrokerLink.Listener() {
            @Override
            public void silent(long sinceNs) {
                // When none answers, the fault is this node's or the whole backend's, and other brokers are no better.
                // Nor is one that answered an earlier write last, and now keeps these waiting too.
                Duration alike = peers.loop().timings().brokerSilence().dividedBy(2);
                if (links.values().stream()
                        .filter(link -> link.answeredNs() > sinceNs && !link.hasBeenSilentFor(alike))
                        .anyMatch(link -> !link.equals(links.get(holder)))) {
                    suspects.add(holder, Failure.unknown("writes wait for it"));
                }
            }

            @Override
            public void cut(Failure cause) {
                links.remove(holder);
                suspects.add(holder, cause);
            }
        });
    }

    private void flush() {
        Map<BrokerLink, List<QuorumAppender>> shares = new LinkedHashMap<>();
        for (QuorumAppender appender : due) {
            appender.forEachLink(link ->
                    shares.computeIfAbsent(link, none -> new ArrayList<>()).add(appender));
        }
        Map<List<QuorumAppender>, List<AppendPayload>> packed = new HashMap<>();
        shares.forEach((link, share) ->
                packed.computeIfAbsent(share, AppendPayload::pack).forEach(link::offer));
        due.forEach(appender -> appender.unsent().clear());
        due.clear();
        // Last, because a listener that hears of a cut may append.
        shares.keySet().forEach(BrokerLink::checkBacklog);
        long waitNs = 0;
        for (BrokerLink link : shares.keySet()) {
            waitNs = Math.max(waitNs, link.waitNs());
        }
        if (waitNs / WAITS_PER_GAP > FLUSH_GAP.toNanos()) {
            flush.restFor(Duration.ofNanos(Math.min(waitNs / WAITS_PER_GAP, LONGEST_GAP.toNanos())));
        }
    }
}
