/**
 * A broker's disk. Start at {@link dev.shardlog.broker.store.BlockStore}.
 *
 * <p>The {@code Journal} group-commits every segment's blocks to one file, as {@code FileFrames}, and ends a full file with
 * a {@code FileIndex}. The {@code ExtentIndex} keeps one {@code Extent} for each segment in each file; {@code Startup}
 * rebuilds it. {@code Reads} turn extents into a {@code Gather}, which sweeps the files and checks what it finds; the
 * {@code Prefetcher} brings a file that many of them want into the page cache.
 *
 * <p>In the background, {@code Space} recycles or deletes files that hold nothing, the {@code Regrouper} rewrites those
 * that are old, wasteful or damaged, and the {@code FileScrubber} looks for damage.
 *
 * <p>The {@code Salvager} runs a {@code FileScan} over each damaged file, to learn which blocks are really lost.
 * {@code ReceiptFiles} let the next run notice blocks that have vanished without trace.
 */
package dev.shardlog.broker.store;
