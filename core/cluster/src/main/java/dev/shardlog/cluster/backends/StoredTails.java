package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Mark;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * How far open segments are stored, in offsets: by the word of their service on objects, and of their writer on brokers. A commit
 * for each write would be too many, so every member keeps these tails in memory, and the leader records them a few times a second.
 *
 * <pre>
 * 0       4       8        12     20
 * | shard | epoch | number | tail |     for each segment
 * </pre>
 */
public final class StoredTails {
    /** To every member: from a service before it confirms an upload, and from a writer soon after it has released a write. */
    @WireName("metadata.vouch-tails")
    public record Vouch(byte[] tails) implements Request<Done> {}

    /** To every member. */
    @WireName("metadata.ask-tails")
    public record Ask() implements Request<Unrecorded> {}

    /** What a member has heard, and has not seen in the state. */
    public record Unrecorded(byte[] tails) {}

    /** To a shard's writer, which may have been deposed unawares: how far it has released. */
    @WireName("writer.ask-mark")
    public record AskMark(int shard) implements Request<Released> {}

    /** @param tail beyond the mark while a link is on its way */
    public record Released(Mark mark, long tail) {
        /** Whether the mark is the present owner's, and no write below it lies in a segment that the chain has yet to take. */
        public boolean isIn(Chain chain) {
            Segment segment = chain.find(mark.segment());
            return segment != null
                    && segment.checkpointed()
                    && segment.id().epoch() == chain.epoch()
                    && mark.position() == tail
                    && mark.position() <= segment.endPosition().orElse(Long.MAX_VALUE);
        }
    }

    /** A node may have reached only one member, or the others that it reached may have restarted. */
    private static final Duration LAST_WITNESS = Duration.ofMillis(200);

    private static final String KEY = ValueKey.STORED_TAILS.text();
    private static final int ENTRY_BYTES = 20;

    private StoredTails() {}

    public static NavigableMap<SegmentId, Long> recordedIn(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null ? new TreeMap<>() : decode(stored.bytes());
    }

    /** Completes without waiting for a disk, or fails transiently. */
    public static CompletableFuture<Done> vouch(Metadata metadata, Map<SegmentId, Long> tails) {
        return metadata.askMembers(new Vouch(encode(tails)), Duration.ZERO).thenApply(heard -> Done.DONE);
    }

    /** The furthest tails that were vouched for before this call. */
    public static CompletableFuture<Map<SegmentId, Long>> vouched(Metadata metadata) {
        return withRecorded(metadata, metadata.askMembers(new Ask(), LAST_WITNESS));
    }

    /** The furthest tails that were vouched for before {@code event}. */
    public static CompletableFuture<Map<SegmentId, Long>> vouchedBefore(Metadata metadata, CompletableFuture<?> event) {
        return withRecorded(metadata, metadata.askMembersAfter(event, new Ask(), LAST_WITNESS));
    }

    /** A member forgets a tail once it is recorded, so the state is read second. */
    private static CompletableFuture<Map<SegmentId, Long>> withRecorded(
            Metadata metadata, CompletableFuture<List<Unrecorded>> asked) {
        return asked.thenCompose(answers -> metadata.sync().thenApply(state -> {
            Map<SegmentId, Long> tails = recordedIn(state);
            answers.forEach(heard -> decode(heard.tails()).forEach((id, tail) -> tails.merge(id, tail, Math::max)));
            return tails;
        }));
    }

    public static Command record(ClusterState seen, Map<SegmentId, Long> tails) {
        return Command.Put.replacing(seen, KEY, encode(tails));
    }

    public static byte[] encode(Map<SegmentId, Long> tails) {
        ByteBuffer out = ByteBuffer.allocate(ENTRY_BYTES * tails.size());
        tails.forEach((id, tail) ->
                out.putInt(id.shard()).putInt(id.epoch()).putInt(id.number()).putLong(tail));
        return out.array();
    }

    public static NavigableMap<SegmentId, Long> decode(byte[] bytes) {
        NavigableMap<SegmentId, Long> tails = new TreeMap<>();
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            tails.put(new SegmentId(in.getInt(), in.getInt(), in.getInt()), in.getLong());
        }
        return tails;
    }
}
