package dev.shardlog.objectlog.service;

import dev.shardlog.loglet.Fitness;
import dev.shardlog.loglet.Missing;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** What an {@link dev.shardlog.objectlog.ObjectBackend} says to a service. */
public final class ServiceMessages {
    private ServiceMessages() {}

    public static Failure over() {
        return new Failure(Failure.Kind.SEALED, "that run of the object-log service is over");
    }

    /**
     * Appends. It fails with {@code SEALED} if the incarnation is over.
     *
     * @param sender tells the nodes that append apart, so that they share the service's room
     * @param blocks joined blocks of any segments, each segment's in order
     * @param closed segments whose appenders have closed
     * @param patienceMillis how long the service may hold it before it answers with what it knows
     */
    @Compact
    @WireName("objects.upload-blocks")
    public record UploadBlocks(long incarnation, long sender, byte[] blocks, List<SegmentId> closed, int patienceMillis)
            implements Request<Progress>, Request.CarriesLog {}

    /**
     * What has become of a message's blocks so far, as bit sets over their indexes. A block that the last answer leaves
     * out must be sent again.
     *
     * @param missed not taken, because an earlier block of the segment has not arrived
     * @param crowded in a segment that is spread over so many objects that it should end
     * @param windowBytes how much the sender may have unanswered from now on
     */
    @Compact
    public record Progress(long[] durable, long[] sealed, long[] missed, long[] crowded, long windowBytes) {}

    /** Stores all of a segment, though the store is full, and seals it. */
    @WireName("objects.upload-in-reserve")
    public record UploadInReserve(long incarnation, SegmentId segment, byte[] blocks) implements Request<Done> {}

    /** Seals a segment. A service that is not that incarnation asks it, and fences it if it is silent. */
    @WireName("objects.seal-uploads")
    public record SealUploads(long incarnation, SegmentId segment) implements Request<Tail> {}

    /** Asks any service for a shard's segments that have no recorded end, below an epoch. It fences their incarnations. */
    @WireName("objects.survey-uploads")
    public record SurveyUploads(int shard, int belowEpoch) implements Request<Survey> {}

    /** Asks any service for the segments of a shard that have spare packs. */
    @WireName("objects.survey-spares")
    public record SurveySpares(int shard, List<Survey.Left> left) implements Request<Survey> {}

    /** See {@link dev.shardlog.loglet.Backend#findMissing}. */
    @Since(6)
    @WireName("objects.find-missing")
    public record FindMissing(long incarnation, SegmentId segment, long offset, long limit)
            implements Request<FoundMissing> {}

    public record FoundMissing(List<Missing> missing) {}

    /** See {@link dev.shardlog.loglet.Backend#keepSpare}. */
    @WireName("objects.keep-spare")
    public record KeepSpare(String backend, SegmentId segment, Placement placement, long length)
            implements Request<Spared> {}

    /** Whether the bucket has all of a segment. */
    public record Spared(boolean whole) {}

    /** Where a sealed segment stops. */
    public record Tail(long offset) {
        public static final Tail DEAD = new Tail(-1);
    }

    /** @param urgent whether a takeover, and so the shard's writes, wait for it */
    @WireName("objects.read-uploads")
    public record ReadUploads(
            long incarnation, SegmentId segment, long offset, long limit, int maxBytes, boolean urgent)
            implements Request<Blocks>, Request.CarriesLog {
        public ReadUploads at(long earlier) {
            return new ReadUploads(incarnation, segment, earlier, limit, maxBytes, urgent);
        }

        public ReadUploads withMaxBytes(int bytes) {
            return new ReadUploads(incarnation, segment, offset, limit, bytes, urgent);
        }
    }

    public record Blocks(byte[] joined) {}

    /** Asks an uploader which shared objects it has stored since its announcement of this number. It waits a while for one. */
    @Compact
    @WireName("objects.await-stored")
    public record AwaitStored(long incarnation, long heard) implements Request<StoredNews> {}

    @Compact
    public record StoredNews(long announced, List<Announced> objects) {}

    @Compact
    public record Announced(long sequence, int bytes) {}

    /** See {@link dev.shardlog.loglet.Loglet#readNearby}. */
    @Compact
    @WireName("objects.read-followed")
    public record ReadFollowed(List<ReadUploads> reads) implements Request<FollowedBlocks> {}

    /** @param joined for each read, its blocks or none */
    @Compact
    public record FollowedBlocks(List<byte[]> joined) {}

    /** See {@link dev.shardlog.loglet.Backend#fitness}. */
    @WireName("objects.ask-fitness")
    public record AskFitness() implements Request<Fitness.Opinion> {}

    /** Answered at once, whatever the store does. */
    @WireName("objects.probe-uploader")
    public record ProbeUploader() implements Request<Pulse> {}

    /** @param stalled whether the service has been unable to store anything for seconds */
    public record Pulse(boolean stalled) {}
}
