/**
 * Stands between Lucene and the disk, so that Lucene uses no byte that has not passed a checksum.
 *
 * <p>{@link dev.shardlog.index.files.CheckedFolder} is the directory that Lucene sees. It has a checksum for every
 * block of every file, in memory, so the files themselves are plain Lucene files. A read copies whole blocks to the
 * heap and checks the copy. The {@link dev.shardlog.index.files.PageCache} keeps some of the copies.
 *
 * <p>Beneath it, a {@link dev.shardlog.index.files.DeferringFolder} keeps small files from the
 * {@link dev.shardlog.index.files.DiskFolder} until they are committed.
 */
package dev.shardlog.index.files;
