package dev.shardlog.loglet;

import dev.shardlog.runtime.Done;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The part of another backend's log that a backend should keep a spare copy of: see {@link Backend#spares}. */
public interface ReleasedLog {
    /** @param length every offset below it is durable, and is part of the log whatever happens next */
    record Part(SegmentId id, long length, Loglet loglet) {}

    /** @param complete whether they surely have every write that was released before they were asked for */
    record Parts(List<Part> oldestFirst, boolean complete) {}

    /** Whether a copy is wanted now. */
    boolean isWanted();

    /** Why nothing may be copied now, in words for an operator. */
    Optional<String> obstacle();

    int shards();

    /** Stands for this process. No part is given out before a recovery would find it among the {@link #runs}. */
    long run();

    /** The processes that copy this log, or lately did. */
    List<Long> runs();

    /** Whether a recovery of the metadata would know of a segment. */
    boolean isOnRecord(SegmentId id);

    /** For how long the cluster has run. No clock can set that back. */
    Duration elapsed();

    /** The cluster's time. */
    long nowMicros();

    CompletableFuture<Parts> partsOf(int shard);

    /** That of the backend which keeps the copy. */
    CompletableFuture<Fitness> fitness();

    /** The ended ones that their backend has kept for long enough, oldest first. */
    List<Part> agedOf(int shard);

    /** What a survey has found to be left of a segment. */
    Part remainsOf(Survey.Left left);

    /** A drain's copy, which is durable, and not yet part of the log. */
    Part copyOn(String backend, SegmentId id, Placement placement, long length);

    /**
     * Makes the spare copy of an aged segment the only one.
     *
     * @param asOf the {@link Registry#version} from before that copy was found whole
     */
    CompletableFuture<Done> replaceBySpare(SegmentId id, long asOf);
}
