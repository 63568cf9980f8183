/**
 * The virtual log: one ordered, duplicate-free log per shard, over segments on any backend.
 *
 * <p>A {@link dev.shardlog.log.Chain} lists a shard's segments. Its owner first runs a
 * {@link dev.shardlog.log.Takeover}, which seals what the last owner left and rebuilds the
 * {@link dev.shardlog.log.ProducerTable}. It then runs a {@link dev.shardlog.log.ShardLog}, which gives entries their
 * positions, stores them as {@link dev.shardlog.log.Batch}es, releases them once durable, and cuts from one segment to
 * the next, through the states of {@code LogState}. Readers use a {@link dev.shardlog.log.ChainReader}, and stop at a recorded end or a
 * {@link dev.shardlog.log.Mark}.
 *
 * <p>A {@code SegmentCopy} moves an ended segment to another backend, and a {@code Probe} tries a backend out.
 */
package dev.shardlog.log;
