package dev.shardlog.client;

import dev.shardlog.protocol.Ack;

/** Hears of each write as soon as its own shard acknowledges it. It runs on the client's thread, and must not block. */
public interface AckListener {
    /** {@code write} is the write's place in the list that was appended. */
    void acked(int write, Ack ack);
}
