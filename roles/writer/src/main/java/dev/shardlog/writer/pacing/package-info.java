/** Keeps feeds from outrunning the indexers. Start at {@code FeedPacer}. */
package dev.shardlog.writer.pacing;
