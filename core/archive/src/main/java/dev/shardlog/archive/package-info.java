/**
 * A copy of the metadata in the bucket, about a second old, from which a cluster can be recovered.
 *
 * <p>{@link dev.shardlog.archive.Archive} knows the keys and reads them, and {@link dev.shardlog.archive.ArchiveObject} is the
 * format. Each node that uses the cluster's bucket runs an {@link dev.shardlog.archive.Archiver}, of which one at a time stores
 * objects. Its {@link dev.shardlog.archive.ArchiveWitness} stops a cluster that the archive shows to be old. The node's own
 * puts and deletes go through a {@link dev.shardlog.archive.RecoverableBucket}, which holds them until the archive allows them.
 */
package dev.shardlog.archive;
