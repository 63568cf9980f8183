package dev.shardlog.host;

/**
 * Bounds the bytes that wait to be sent. One stalled peer may hold a fixed amount, and all of them together a larger
 * one. Neither bound touches a peer that keeps up, and small messages such as seals have some room beyond both.
 */
final class Backlog {
    static final int PEER_BYTES = 32 << 20;

    private static final int TOTAL_BYTES = 128 << 20;
    private static final int KEEPING_UP_BYTES = 4 << 20;
    private static final int SMALL_MESSAGE_BYTES = 8 << 10;
    private static final int SMALL_RESERVE_BYTES = 2 << 20;

    private long totalBytes;

    /** The part of the backlog that waits for one peer. */
    final class Share {
        private long bytes;
        private long smallBytes;

        /** Counts a message in, if there is room for it. */
        boolean admit(int size) {
            boolean room = bytes < (totalBytes < TOTAL_BYTES ? PEER_BYTES : KEEPING_UP_BYTES)
                    || (size <= SMALL_MESSAGE_BYTES && smallBytes < SMALL_RESERVE_BYTES);
            if (room) {
                count(size, 1);
            }
            return room;
        }

        void remove(int size) {
            count(size, -1);
        }

        private void count(long size, int sign) {
            bytes += sign * size;
            totalBytes += sign * size;
            smallBytes += size <= SMALL_MESSAGE_BYTES ? sign * size : 0;
        }
    }

    Share share() {
        return new Share();
    }
}
