package dev.shardlog.runtime;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** Where a node listens for the binary protocol. */
public record Address(String host, int port) {
    private static final int MAX_PORT = 65_535;

    @JsonCreator
    public static Address parse(String text) {
        int colon = text.lastIndexOf(':');
        if (colon < 1
                || !text.substring(colon + 1).matches("[0-9]{1,5}")
                || Integer.parseInt(text.substring(colon + 1)) > MAX_PORT) {
            throw Failure.invalid("'" + text + "' is not HOST:PORT");
        }
        return new Address(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
    }

    @JsonValue
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
