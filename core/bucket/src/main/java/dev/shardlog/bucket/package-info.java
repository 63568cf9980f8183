/**
 * Object storage. Protocol code sees only {@link dev.shardlog.bucket.Bucket}.
 *
 * <p>{@link dev.shardlog.bucket.S3Bucket} is the real one, for any store that speaks the S3 API. It is configured by a
 * {@link dev.shardlog.bucket.BucketConfig}, picks an endpoint for each call through {@code EndpointSelector}, makes the call on
 * a {@code CallPool} with the AWS SDK as {@code S3Clients} set it up, and has {@code S3Errors} say what a failure means.
 *
 * <p>Nodes reach it through a {@link dev.shardlog.bucket.CheckedBucket}, which knows the cluster's bucket by its
 * {@code BucketLabel}, tells it from a copy through {@code ProvedEndpoints} and {@code BucketSharers}, tests the store with a {@code BucketTrial}, and tells health what is wrong.
 *
 * <p>{@link dev.shardlog.bucket.Impose} tells the bundled store to be as slow and unreliable as a remote one, and
 * {@code Holders} says which of its processes keep a key.
 */
package dev.shardlog.bucket;
