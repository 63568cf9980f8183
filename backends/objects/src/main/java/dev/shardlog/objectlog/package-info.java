/**
 * A backend that keeps segments in an object store.
 *
 * <p>Writers and readers hold an {@link dev.shardlog.objectlog.ObjectBackend}. It keeps a {@code ServiceLink} to each
 * service, which batches the blocks of every {@code ObjectAppender} and watches the service's {@code ServiceHealth}.
 *
 * <p>{@link dev.shardlog.objectlog.ObjectLog} is the service. It has no disk.
 *
 * <ul>
 *   <li><b>Append.</b> {@code UploadIntake} puts each segment's blocks in order, {@code Uploader} stores many segments'
 *       {@code Bundle}s in one object, and {@code Fences} is asked before anything is confirmed.
 *   <li><b>Regroup.</b> {@code WindowWriter} stores the last seconds again from {@code RecentRuns}, sorted by segment.
 *       {@code Standby} follows the windows of the service that this one would succeed.
 *   <li><b>Find.</b> Every object starts with a {@code Table}. A {@code ObjectIndex} holds the tables of one incarnation's
 *       shared objects, and a {@code BucketScan} rebuilds it from the store. What a late listing leaves out, {@code
 *       GapSearch} finds by the rules of the {@code Watermark}.
 *   <li><b>Read.</b> {@code SegmentReader} starts a {@code BlockSearch}, which looks in the catalog and then asks
 *       {@code PackFinder}; {@code Fetcher} gets the bytes. {@code LostObjects} tells health what could not be found.
 *   <li><b>Follow.</b> A {@code Follower} gets the objects that another zone's {@code Announcer} names, for its own zone's readers.
 *   <li><b>Clean.</b> {@code Cleaner} deletes what is dead, {@code Compactor} regroups what lives long into packs of
 *       one shard, and {@code PackSweeper} deletes those.
 *   <li><b>Spare.</b> {@code SparePacker} copies the brokers' log into packs, for a recovery that has lost them.
 *       {@code SpareMover} later makes those packs the segment's home.
 * </ul>
 *
 * <p>One rule makes every race between these safe: an object is deleted only when each run in it is dead, lies beyond
 * a recorded end, belongs to an ended segment and is stored in a pack, or is stored in a window and named by the
 * watermark. So a sealer either finds an open segment's tail or knows that it has not, and cleanup needs no lock and no fence.
 */
package dev.shardlog.objectlog;
