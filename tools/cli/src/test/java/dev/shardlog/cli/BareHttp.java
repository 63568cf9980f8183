package dev.shardlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.runtime.Failure;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import tools.jackson.databind.JsonNode;

/** One kept connection. With thousands of them, the JDK's client costs more than the servers that are being timed. */
final class BareHttp {
    private static final String LENGTH = "content-length: ";

    private final Socket socket;
    private final InputStream in;
    private final String headers;

    BareHttp(URI url, String token) {
        headers = "Host: " + url.getAuthority() + "\r\nAuthorization: Bearer " + token + "\r\n" + LENGTH;
        try {
            socket = new Socket(url.getHost(), url.getPort());
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(30_000);
            in = new BufferedInputStream(socket.getInputStream());
        } catch (IOException broken) {
            throw new UncheckedIOException(broken);
        }
    }

    /** The body must be ASCII. */
    JsonNode post(String path, String body) {
        try {
            String request = "POST " + path + " HTTP/1.1\r\n" + headers + body.length() + "\r\n\r\n" + body;
            socket.getOutputStream().write(request.getBytes(UTF_8));
            int status = Integer.parseInt(line().split(" ", -1)[1]);
            int length = 0;
            for (String header = line(); !header.isEmpty(); header = line()) {
                length = header.startsWith(LENGTH) ? Integer.parseInt(header.substring(LENGTH.length())) : length;
            }
            byte[] answer = in.readNBytes(length);
            if (status != 200) {
                String why = new String(answer, UTF_8);
                throw status == 429 || status == 503 ? Failure.retryable(why) : Failure.invalid(why);
            }
            return ApiJson.decode(answer, JsonNode.class);
        } catch (IOException broken) {
            throw new UncheckedIOException(broken);
        }
    }

    private String line() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new EOFException();
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }

    void close() {
        try {
            socket.close();
        } catch (IOException broken) {
            throw new UncheckedIOException(broken);
        }
    }
}
