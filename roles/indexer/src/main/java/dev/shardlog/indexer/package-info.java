/**
 * The indexer: it applies the log to Lucene, answers gets and searches, and keeps snapshots.
 *
 * <p>{@link dev.shardlog.indexer.Indexer} serves the requests and has one {@code HostedPartition} for each of its partitions. A
 * holding opens the partition's files, or has {@code Download} rebuild them, and then runs a {@code Replica}, which
 * moves writes along on the loop:
 *
 * <pre>
 * LogSource -&gt; Applier (apply lane) -&gt; changed documents -&gt; Store (index lane) -&gt; Searches (search lanes)
 * </pre>
 *
 * <p>What a write does is decided by {@code Effects}, and depends neither on time nor on when a refresh happens.
 * {@code Snapshots} decides when to upload and what to delete, {@code Upload} does it, and {@code Snapshot} and
 * {@code SnapshotManifest} are the stored forms. A {@code FileGuard} ends a replica whose files are damaged.
 *
 * <p>What Lucene holds is in the package {@code store}, and how it is searched is in {@code query}. Beneath the store,
 * {@code segment} inverts each batch, and {@code files} checks every byte that Lucene reads.
 */
package dev.shardlog.indexer;
