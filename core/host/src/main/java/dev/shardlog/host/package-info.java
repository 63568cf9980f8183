/**
 * The real world behind the interfaces of {@code dev.shardlog.runtime}.
 *
 * <p>An {@link dev.shardlog.host.EventLoop} is one thread that does both a node's protocol work and its socket IO, so
 * a message is read, handled and answered with no hand-over. {@link dev.shardlog.host.FolderDisk} is a folder.
 *
 * <p>{@link dev.shardlog.host.SocketNetwork} keeps one {@code Peer} for each address that it calls, and one
 * {@code Caller} for each connection that it accepts. Both are a {@code Connection}, which cuts the stream into
 * {@code Frames}. A {@code Handshake} first proves that both ends hold the same {@link dev.shardlog.host.Credentials}.
 * Between two {@link dev.shardlog.host.Zone}s, frames that carry the log pass through {@code Compression}.
 * Beneath all of it, and beneath HTTP, may lie {@link dev.shardlog.host.Tls}.
 *
 * <p>{@link dev.shardlog.host.HttpServer} hands whole requests to a handler, one at a time on each connection.
 */
package dev.shardlog.host;
