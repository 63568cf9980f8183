/**
 * The Java client. Start at {@link dev.shardlog.client.ShardlogClient}.
 *
 * <p>A {@link dev.shardlog.client.Producer} splits each call into one entry for each shard, and queues it in that
 * shard's {@code ShardQueue}, which numbers, pipelines and resends. Entries that have to wait there are joined into one
 * {@code PendingEntry}. The {@link dev.shardlog.client.Router} gathers all queues' entries into one message for each writer.
 *
 * <p>A {@code SendWindow} bounds what one writer has not answered yet, and the {@code RouteWatcher} keeps the routes fresh.
 * The package {@code api} has the rest of the HTTP API.
 */
package dev.shardlog.client;
