package dev.shardlog.host;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;

/** Sees a server close connections. */
final class Closings {
    private static final int LOOK_MILLIS = 50;
    private static final int LOOKS = 300;

    private Closings() {}

    /** Sends the bytes on each connection, and waits for the server to close one. */
    static boolean oneIsClosedAfter(byte[] bytes, Socket... sockets) {
        try {
            for (Socket socket : sockets) {
                socket.setSoTimeout(LOOK_MILLIS);
                socket.getOutputStream().write(bytes);
            }
            for (int look = 0; look < LOOKS; look++) {
                for (Socket socket : sockets) {
                    if (hasEnded(socket)) {
                        return true;
                    }
                }
            }
            return false;
        } catch (IOException reset) {
            return true;
        }
    }

    private static boolean hasEnded(Socket socket) throws IOException {
        try {
            return socket.getInputStream().read(new byte[1024]) < 0;
        } catch (SocketTimeoutException open) {
            return false;
        }
    }
}
