/**
 * A node's side of the metadata. {@code MetadataClient} keeps a {@code StateCopy}, fed by the members or by the relay
 * that the {@code FeedTree} names. {@code Membership} joins and sends heartbeats.
 */
package dev.shardlog.cluster.client;
