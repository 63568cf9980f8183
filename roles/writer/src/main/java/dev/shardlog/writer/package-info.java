/**
 * The writer role.
 *
 * <p>A {@link dev.shardlog.writer.Writer} follows the metadata and keeps an {@code OwnedShard} for each shard that it
 * owns, which {@code Takeovers} gives a log. Appends come in through the {@code Intake}, which bounds their memory and their wait. {@code SegmentPolicy} decides
 * when and where a shard's log is cut, a {@code LeadIn} warms the destination first, the {@code Linker} commits those
 * cuts, and the {@code TailServer} serves readers from the {@code TailCache}.
 *
 * <p>{@code Fallback} judges from each shard's {@code StallTimer} which backends to leave. {@code Contacts} measures the links to
 * them, by which the metadata leader judges this writer, and {@code Meters} the traffic, which the guard of a plan watches.
 *
 * <p>{@code WitnessRounds} holds a write's release until other nodes have noted it, and the {@code FeedPacer} holds feeds to
 * what the indexers can apply.
 */
package dev.shardlog.writer;
