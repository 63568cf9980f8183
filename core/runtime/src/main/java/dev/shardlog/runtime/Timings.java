package dev.shardlog.runtime;

import java.time.Duration;

/**
 * How long nodes wait for each other before they suspect, hedge or give up. None carries safety: one that is too short costs
 * needless failovers, and one that is too long costs time in a fault. Protocol classes read them from {@link Loop#timings}.
 *
 * <p>A duration belongs here if it depends on the network's round trip, or must stay in order with one that does. Gaps that
 * form batches, periods of background work and the deadlines that the API promises do not.
 *
 * @param scale multiplies every duration. At 1 they suit round trips of up to about 10 ms
 */
public record Timings(double scale) {
    public static final double MAX_SCALE = 10;
    public static final Timings DEFAULT = new Timings(1);

    public Timings(double scale) {
        if (!(scale >= 1 && scale <= MAX_SCALE)) {
            throw Failure.invalid("the scale of timings must be from 1 to 10, not " + scale);
        }
        this.scale = scale;
        ascending(
                "a heartbeat may be a little late",
                heartbeat(),
                overdueHeartbeat(),
                heartbeat().multipliedBy(2));
        ascending("a node is judged only after several heartbeats", heartbeat().multipliedBy(3), steadySilence());
        ascending("a producer asks for routes by the time that they change", slowAnswer(), steadySilence());
        ascending("a connection outlasts the calls on it", dial(), metadataCall(), memberCall(), unacknowledged());
        ascending("a candidate has its votes before the next election", candidacy(), election());
        ascending("a member that is silent is passed over before a node is judged", metadataHedge(), steadySilence());
        ascending("doubt makes the detector slower", steadySilence(), nodeSilence(), patientSilence(), settling());
        ascending(
                "one silent server is replaced before its backend is left",
                serviceProbe().multipliedBy(3),
                serviceSilence(),
                brokerSilence(),
                slowAppend());
        ascending("so is a late one", serviceSilence(), lateService(), slowAppend());
        ascending(
                "a broker is avoided before it is given up",
                brokerSilence(),
                brokerAppend(),
                brokerLag(),
                brokerPatience());

        ascending("a shard is unwritable only after a fallback would have helped", backendSilence(), unwritable());
        ascending("a link is cut only after several knocks", knockGap().multipliedBy(3), linkSilence());
        ascending("a cut link is noticed before a silent backend", linkSilence(), slowAppend());
        ascending("a silent backend is left before a slow one", slowAppend(), lateAppend(), backendSilence());

        ascending(
                "a leader is replaced only after several heartbeats",
                raftHeartbeat().multipliedBy(3),
                election());
        ascending("a call to the metadata outlasts an election", election().multipliedBy(2), metadataCall());
        ascending("an idle feed does not look like a lost one", feedPoll().multipliedBy(2), metadataSilence());
        ascending("an idle relay does not look like a lost one", relayPoll().multipliedBy(2), relaySilence());
        ascending("an idle writer does not look like a lost one", tailPoll().multipliedBy(2), tailSilence());
        ascending("an idle shard does not look like a late one", relayRead(), relayLate());
        ascending("an idle leader does not look like a lost one", leaderPoll().multipliedBy(2), leaderSilence());
        ascending("one copy takes over before all invert", leaderSilence(), leaderLate(), followerLate());
    }

    // The metadata store and its failure detector.

    /** Between a node's heartbeats. */
    public Duration heartbeat() {
        return millis(100);
    }

    /** The silence after which the metadata leader asks its followers about a node, and tries the node's port. */
    public Duration overdueHeartbeat() {
        return millis(140);
    }

    /** The silence after which a writer is judged down, if its heartbeats have been steady. */
    public Duration steadySilence() {
        return millis(400);
    }

    /** For how long a late heartbeat earns a node more time, up to {@link #nodeSilence}. */
    public Duration unsteadyFor() {
        return millis(10_000);
    }

    /** The silence after which the metadata leader judges a node down. */
    public Duration nodeSilence() {
        return millis(700);
    }

    /** The same, when the silence has a likelier cause than death. */
    public Duration patientSilence() {
        return millis(2500);
    }

    /** How long a node that has just joined, or just come back, is judged with patience. */
    public Duration settling() {
        return millis(5000);
    }

    /** How long a writer that has restarted counts as cold. */
    public Duration coldRun() {
        return millis(20_000);
    }

    /** Between a Raft leader's heartbeats, and its resends. */
    public Duration raftHeartbeat() {
        return millis(100);
    }

    /** The silence of a Raft leader after which its followers elect another. */
    public Duration election() {
        return millis(400);
    }

    /** How long a candidate waits for votes, and a voter for its candidate, before either stands again. */
    public Duration candidacy() {
        return millis(200);
    }

    /** The silence of a metadata member after which a request goes to the next one as well. */
    public Duration metadataHedge() {
        return millis(100);
    }

    /** How long a request to the metadata is tried before its outcome is unknown. */
    public Duration metadataCall() {
        return millis(2000);
    }

    /** How long one metadata member waits for another's answer. A transfer of a large state starts with this, and may take more. */
    public Duration memberCall() {
        return millis(3000);
    }

    /** The longest that a member or a relay holds a poll for patches when nothing happens. */
    public Duration feedPoll() {
        return millis(300);
    }

    /** How long a node waits for a version that it has heard of, before it fetches that from a member. */
    public Duration feedLag() {
        return millis(25);
    }

    /** The time without an answer after which a node takes the metadata to be out of reach. */
    public Duration metadataSilence() {
        return millis(1500);
    }

    // Writers and the ownership of shards.

    /** Between the knocks by which a writer tries its links to the backends, and the metadata leader its links to the writers. */
    public Duration knockGap() {
        return millis(100);
    }

    /** The time without an answer to those after which the link counts as cut. */
    public Duration linkSilence() {
        return millis(400);
    }

    /** The same for a writer that the metadata leader reaches, and that other writers try because a client does not. */
    public Duration seclusion() {
        return millis(800);
    }

    /** By how much, at least, a writer's median wait must pass the others' before it gives up shards. */
    public Duration laggingWrite() {
        return millis(100);
    }

    /** How long a takeover may take before it announces its first segment, so as to overlap its seal and its commit. */
    public Duration slowSeal() {
        return millis(150);
    }

    /** About how long a cold backend would keep a write waiting. A shard that has stalled for as long cuts with no lead-in. */
    public Duration coldPath() {
        return millis(250);
    }

    /** The wait of a block after which shards leave a backend that has confirmed nothing meanwhile, if another one answers. */
    public Duration slowAppend() {
        return millis(550);
    }

    /**
     * The same for a backend that goes on confirming. A hiccup and a brownout begin alike, so this is as long as it can be
     * if a cut is still to answer the write within a second.
     */
    public Duration lateAppend() {
        return millis(800);
    }

    /** The time without progress after which a backend is suspect, even if there is no other. */
    public Duration backendSilence() {
        return millis(2000);
    }

    /** The time without a release after which a writer reports a shard as unwritable. */
    public Duration unwritable() {
        return millis(3000);
    }

    /** The longest that a shard warms its destination before a planned cut. One that proves cold gets twice as long. */
    public Duration leadIn() {
        return millis(800);
    }

    /** The same while that confirms, but so slowly that the shard would leave it again. */
    public Duration slowLeadIn() {
        return millis(4000);
    }

    /** Between a takeover's seals, while none is answered. */
    public Duration sealResend() {
        return millis(1000);
    }

    /** How long a takeover whose end is in doubt lets readers show how far they have read. Those at the tail ask far more often. */
    public Duration readersGrace() {
        return millis(2000);
    }

    /** How long a writer waits for its witnesses before it tells more nodes. */
    public Duration witnessHedge() {
        return millis(20);
    }

    /** The silence of a witness after which writes no longer wait for it, even if no node can stand in. */
    public Duration witnessSilence() {
        return millis(200);
    }

    /** How long a witness may take over its sync. */
    public Duration witnessCall() {
        return millis(10_000);
    }

    // Brokers.

    /** The silence of a broker that writes wait for, while another answers, after which new segments avoid it. */
    public Duration brokerSilence() {
        return millis(300);
    }

    /** How long a broker may take over an append before that is sent again, or over a probe before that fails. */
    public Duration brokerAppend() {
        return millis(1000);
    }

    /** How long an append that two brokers have confirmed is resent to the third. */
    public Duration brokerLag() {
        return millis(3000);
    }

    /** How long one is resent that they have not. */
    public Duration brokerPatience() {
        return millis(10_000);
    }

    /** The longest that a small read waits for a broker before it asks the next too. A bulk read waits five times as long. */
    public Duration brokerHedge() {
        return millis(300);
    }

    /** How long a broker may take over a read. */
    public Duration brokerRead() {
        return millis(5000);
    }

    /** How long a broker may take to say what it holds, or to store a repair. */
    public Duration brokerCall() {
        return millis(2000);
    }

    // The object log and its bucket.

    /** Between the probes of an object-log service that has calls to answer. */
    public Duration serviceProbe() {
        return millis(75);
    }

    /** The silence after which its shards go to other services. */
    public Duration serviceSilence() {
        return millis(250);
    }

    /** The least wait of an upload after which they go to one that is quick meanwhile. */
    public Duration lateService() {
        return millis(300);
    }

    /** How much longer it may be silent if it was behind with its appends. */
    public Duration busyServiceGrace() {
        return millis(500);
    }

    /** The silence of a service that was asked to seal its own segments, after which it is fenced. */
    public Duration holderPatience() {
        return millis(500);
    }

    /** How long a service may take over a probe, and how long it holds an append before it says what it knows. */
    public Duration serviceCall() {
        return millis(2000);
    }

    /** How long a service waits for the metadata before it also looks for its fence in the bucket. */
    public Duration fenceCheck() {
        return millis(20);
    }

    /** How long a service may take over a read, or over a seal for another. */
    public Duration storeRead() {
        return millis(8000);
    }

    /** The silence of one of the store's endpoints after which calls go to the others. */
    public Duration endpointSilence() {
        return millis(300);
    }

    // Readers, indexers and searches.

    /** The longest that a writer holds a reader's poll for the tail when nothing happens. */
    public Duration tailPoll() {
        return millis(100);
    }

    /** The time without an answer to that poll after which the reader turns to the backends. */
    public Duration tailSilence() {
        return millis(700);
    }

    /** How long a writer and the metadata may take to confirm where some shards end. */
    public Duration tailConfirmation() {
        return millis(1000);
    }

    /** The least silence of a replica after which a get or a search goes to the next one as well. */
    public Duration replicaHedge() {
        return millis(25);
    }

    /** The same at most, however slow the usual answer is. */
    public Duration longestReplicaHedge() {
        return millis(500);
    }

    /** The longest that an indexer holds a peer's poll for the tail of the log when nothing happens. */
    public Duration relayPoll() {
        return millis(50);
    }

    /** The time without an answer to that poll after which the peer reads from the writers. */
    public Duration relaySilence() {
        return millis(120);
    }

    /** The longest that the indexer's own read for its peers waits at the tail. */
    public Duration relayRead() {
        return millis(100);
    }

    /** The age of that read at which it tells them to ask the writer themselves. */
    public Duration relayLate() {
        return millis(200);
    }

    /** The longest that a copy of a partition holds a peer's question for news of its segments. */
    public Duration leaderPoll() {
        return millis(100);
    }

    /** The silence after which a copy no longer follows that peer. */
    public Duration leaderSilence() {
        return millis(250);
    }

    /** How long past its turn a leader's text may wait to be searchable, before the leader lets another copy take over. */
    public Duration leaderLate() {
        return millis(450);
    }

    /** The same for a follower, which then inverts the text itself. */
    public Duration followerLate() {
        return millis(600);
    }

    /** How long a copy waits for one piece of a peer's files. */
    public Duration segmentPiece() {
        return millis(2000);
    }

    /** How long a new copy waits for a peer to write a checkpoint. */
    public Duration checkpointLoan() {
        return millis(10_000);
    }

    // Producers.

    /** The wait for a writer's answer after which a producer starts to ask whether its shards have moved. */
    public Duration slowAnswer() {
        return millis(300);
    }

    /** How long a producer waits for what a writer answers from memory, such as its routes. */
    public Duration writerLookup() {
        return millis(500);
    }

    // Connections.

    /** How long one attempt to connect may take. */
    public Duration dial() {
        return millis(1000);
    }

    /** For how long TCP may retransmit before the connection is given up, and dialled again. */
    public Duration unacknowledged() {
        return millis(5000);
    }

    private Duration millis(long unscaled) {
        return Duration.ofNanos((long) (unscaled * scale * 1e6));
    }

    private static void ascending(String why, Duration... durations) {
        for (int next = 1; next < durations.length; next++) {
            Invariants.require(durations[next - 1].compareTo(durations[next]) < 0, why);
        }
    }
}
