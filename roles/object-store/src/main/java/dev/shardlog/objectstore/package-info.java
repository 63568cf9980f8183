/**
 * The bundled object store: a small part of the S3 API over local disks, with three copies when it has three or more
 * processes. {@link dev.shardlog.objectstore.ObjectStore} is one process.
 *
 * <p>A request passes {@code Signatures}, is understood by {@code S3Api} (with {@code Xml}), is slowed or failed on
 * purpose by {@code Imposer}, and is carried out by {@code Quorums}, which asks the {@code StoreReplica} of each node that
 * holds the key. A replica keeps an {@code KeyVersion} for each key on its {@code LocalObjects}, in {@code ObjectFile}s, which the
 * {@code Inventory} lists for a quick start. In the background, {@code AntiEntropy} catches up and restores copies, and
 * {@code ObjectScrubber} finds and replaces damaged ones.
 *
 * <p>Everything from {@code Quorums} down is put together by {@code StoreNode}, and runs in the simulator.
 */
package dev.shardlog.objectstore;
