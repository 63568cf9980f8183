package dev.shardlog.metadata;

import dev.shardlog.cluster.feed.Transfers.Piece;
import dev.shardlog.metadata.Image.Entry;
import dev.shardlog.metadata.Image.Snapshot;
import dev.shardlog.metadata.Image.Tip;
import dev.shardlog.metadata.PeerMessage.AppendEntries;
import dev.shardlog.metadata.PeerMessage.Appended;
import dev.shardlog.metadata.PeerMessage.AskPreVote;
import dev.shardlog.metadata.PeerMessage.AskVote;
import dev.shardlog.metadata.PeerMessage.NotAppended;
import dev.shardlog.metadata.PeerMessage.OfferSnapshot;
import dev.shardlog.metadata.PeerMessage.PreVote;
import dev.shardlog.metadata.PeerMessage.Vote;
import dev.shardlog.metadata.PeerMessage.WantSnapshot;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Wire;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Translates between MicroRaft's model and the records that are sent and stored. */
final class RaftCodec {
    static final String GROUP = "metadata";

    private static final int FULL_APPEND_BYTES = 8 << 20;

    /** A member. Its hash is the same in every run, so the library's hash maps are too. */
    record Peer(Address address) implements RaftEndpoint {
        @Override
        public Object getId() {
            return address;
        }
    }

    private final RaftModelFactory models = new DefaultRaftModelFactory();
    private final RaftGroupMembersView group;

    RaftCodec(List<Address> members) {
        List<RaftEndpoint> peers = members.stream().<RaftEndpoint>map(Peer::new).toList();
        this.group = models.createRaftGroupMembersViewBuilder()
                .setMembers(peers)
                .setVotingMembers(peers)
                .build();
    }

    static Entry entry(LogEntry entry) {
        return new Entry(entry.getIndex(), entry.getTerm(), (Decision) entry.getOperation());
    }

    /** The member counts as having voted for itself, since it cannot know how an earlier run voted in this term. */
    RestoredRaftState restore(Address self, Image image) {
        Snapshot snapshot = image.snapshot();
        return new RestoredRaftState(
                models.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Peer(self))
                        .setVoting(true)
                        .build(),
                group,
                models.createRaftTermPersistentStateBuilder()
                        .setTerm(image.term())
                        .setVotedFor(new Peer(self))
                        .build(),
                models.createSnapshotEntryBuilder()
                        .setIndex(snapshot.index())
                        .setTerm(snapshot.term())
                        .setGroupMembersView(group)
                        .setSnapshotChunks(
                                List.of(chunk(new Tip(snapshot.term(), snapshot.index()), snapshot.ledger())))
                        .build(),
                logEntries(image.entries()));
    }

    /** A snapshot is given to {@code offering}, which returns its first piece. */
    static PeerMessage encode(RaftMessage message, Function<Snapshot, Piece> offering) {
        int term = message.getTerm();
        return switch (message) {
            case PreVoteRequest ask -> new AskPreVote(term, new Tip(ask.getLastLogTerm(), ask.getLastLogIndex()));
            case PreVoteResponse vote -> new PreVote(term, vote.isGranted());
            case VoteRequest ask ->
                new AskVote(term, new Tip(ask.getLastLogTerm(), ask.getLastLogIndex()), ask.isSticky());
            case VoteResponse vote -> new Vote(term, vote.isGranted());
            case AppendEntriesRequest append ->
                new AppendEntries(
                        term,
                        new Tip(append.getPreviousLogTerm(), append.getPreviousLogIndex()),
                        firstOf(append.getLogEntries()),
                        append.getCommitIndex(),
                        append.getQuerySequenceNumber(),
                        append.getFlowControlSequenceNumber());
            case AppendEntriesSuccessResponse yes ->
                new Appended(
                        term, yes.getLastLogIndex(), yes.getQuerySequenceNumber(), yes.getFlowControlSequenceNumber());
            case AppendEntriesFailureResponse no ->
                new NotAppended(
                        term,
                        no.getExpectedNextIndex(),
                        no.getQuerySequenceNumber(),
                        no.getFlowControlSequenceNumber(),
                        0,
                        0);
            case InstallSnapshotRequest offer ->
                new OfferSnapshot(
                        term,
                        new Tip(offer.getSnapshotTerm(), offer.getSnapshotIndex()),
                        offer.getSnapshotChunk() == null
                                ? null
                                : offering.apply(new Snapshot(
                                        offer.getSnapshotIndex(), offer.getSnapshotTerm(), (ReplicatedState)
                                                offer.getSnapshotChunk().getOperation())),
                        offer.getQuerySequenceNumber(),
                        offer.getFlowControlSequenceNumber());
            case InstallSnapshotResponse want ->
                new WantSnapshot(
                        term,
                        want.getSnapshotIndex(),
                        want.getQuerySequenceNumber(),
                        want.getFlowControlSequenceNumber());
            case TriggerLeaderElectionRequest stand ->
                new PeerMessage.Stand(term, new Tip(stand.getLastLogTerm(), stand.getLastLogIndex()));
            default -> throw new IllegalArgumentException("an unknown kind of message: " + message);
        };
    }

    /** The follower says how many it got, and the library goes on from there. */
    private static List<byte[]> firstOf(List<LogEntry> entries) {
        List<byte[]> encoded = new ArrayList<>();
        for (long bytes = 0; bytes < FULL_APPEND_BYTES && encoded.size() < entries.size(); ) {
            encoded.add(Wire.encode(entry(entries.get(encoded.size()))));
            bytes += encoded.getLast().length;
        }
        return encoded;
    }

    /** {@code offered} is what the pieces of an {@link OfferSnapshot} came to, and otherwise null. */
    RaftMessage decode(Address from, PeerMessage message, @Nullable ReplicatedState offered) {
        Peer sender = new Peer(from);
        return switch (message) {
            case AskPreVote ask ->
                models.createPreVoteRequestBuilder()
                        .setSender(sender)
                        .setTerm(ask.term())
                        .setLastLogTerm(ask.tip().term())
                        .setLastLogIndex(ask.tip().index())
                        .build();
            case PreVote vote ->
                models.createPreVoteResponseBuilder()
                        .setSender(sender)
                        .setTerm(vote.term())
                        .setGranted(vote.granted())
                        .build();
            case AskVote ask ->
                models.createVoteRequestBuilder()
                        .setSender(sender)
                        .setTerm(ask.term())
                        .setLastLogTerm(ask.tip().term())
                        .setLastLogIndex(ask.tip().index())
                        .setSticky(ask.sticky())
                        .build();
            case Vote vote ->
                models.createVoteResponseBuilder()
                        .setSender(sender)
                        .setTerm(vote.term())
                        .setGranted(vote.granted())
                        .build();
            case PeerMessage.Stand stand ->
                models.createTriggerLeaderElectionRequestBuilder()
                        .setSender(sender)
                        .setTerm(stand.term())
                        .setLastLogTerm(stand.tip().term())
                        .setLastLogIndex(stand.tip().index())
                        .build();
            case AppendEntries append ->
                models.createAppendEntriesRequestBuilder()
                        .setSender(sender)
                        .setTerm(append.term())
                        .setPreviousLogTerm(append.previous().term())
                        .setPreviousLogIndex(append.previous().index())
                        .setLogEntries(logEntries(append.entries().stream()
                                .map(bytes -> Wire.decode(bytes, Entry.class))
                                .toList()))
                        .setCommitIndex(append.committed())
                        .setQuerySequenceNumber(append.round())
                        .setFlowControlSequenceNumber(append.flow())
                        .build();
            case Appended yes ->
                models.createAppendEntriesSuccessResponseBuilder()
                        .setSender(sender)
                        .setTerm(yes.term())
                        .setLastLogIndex(yes.lastIndex())
                        .setQuerySequenceNumber(yes.round())
                        .setFlowControlSequenceNumber(yes.flow())
                        .build();
            case NotAppended no ->
                models.createAppendEntriesFailureResponseBuilder()
                        .setSender(sender)
                        .setTerm(no.term())
                        .setExpectedNextIndex(no.expectedIndex())
                        .setQuerySequenceNumber(no.round())
                        .setFlowControlSequenceNumber(no.flow())
                        .build();
            case OfferSnapshot offer ->
                models.createInstallSnapshotRequestBuilder()
                        .setSender(sender)
                        .setTerm(offer.term())
                        .setSenderLeader(true)
                        .setSnapshotTerm(offer.tip().term())
                        .setSnapshotIndex(offer.tip().index())
                        .setTotalSnapshotChunkCount(1)
                        .setSnapshotChunk(offered == null ? null : chunk(offer.tip(), offered))
                        .setSnapshottedMembers(List.of(sender))
                        .setGroupMembersView(group)
                        .setQuerySequenceNumber(offer.round())
                        .setFlowControlSequenceNumber(offer.flow())
                        .build();
            case WantSnapshot want ->
                models.createInstallSnapshotResponseBuilder()
                        .setSender(sender)
                        .setTerm(want.term())
                        .setSnapshotIndex(want.index())
                        .setQuerySequenceNumber(want.round())
                        .setFlowControlSequenceNumber(want.flow())
                        .build();
        };
    }

    private List<LogEntry> logEntries(List<Entry> entries) {
        return entries.stream()
                .map(entry -> models.createLogEntryBuilder()
                        .setIndex(entry.index())
                        .setTerm(entry.term())
                        .setOperation(entry.decision())
                        .build())
                .toList();
    }

    private SnapshotChunk chunk(Tip tip, ReplicatedState ledger) {
        return models.createSnapshotChunkBuilder()
                .setIndex(tip.index())
                .setTerm(tip.term())
                .setOperation(ledger)
                .setSnapshotChunkCount(1)
                .setGroupMembersView(group)
                .build();
    }
}
