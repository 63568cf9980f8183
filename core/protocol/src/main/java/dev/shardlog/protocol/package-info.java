/**
 * What clients and the cluster say to each other.
 *
 * <p>A client groups {@link dev.shardlog.protocol.Write}s by shard into {@link dev.shardlog.protocol.Entry}s, finds
 * each shard's writer in the {@link dev.shardlog.protocol.Routes}, and sends it an
 * {@link dev.shardlog.protocol.Append}. The writer logs an entry's bytes as they are, and readers get them back as
 * {@link dev.shardlog.protocol.LogRecord}s.
 */
package dev.shardlog.protocol;
