/**
 * The rules of applying a write. {@link dev.shardlog.documents.writes.Effects} decides what each record of a shard does,
 * from the shard's earlier records and from what the metadata has settled for good. It knows no store, loop or clock:
 * it reads and changes {@link dev.shardlog.documents.writes.Documents}, and says what it needs of the metadata.
 */
package dev.shardlog.documents.writes;
