package dev.shardlog.client.api;

import java.util.List;

/**
 * Which of some acknowledged writes the indexers refused to apply.
 *
 * @param unknown how many of the others no replica could tell about
 */
public record Rejections(List<Rejection> rejected, long unknown) {
    public static final Rejections NONE = new Rejections(List.of(), 0);

    /** @param ack its place among the acks that were asked about */
    public record Rejection(int ack, String reason) {}
}
