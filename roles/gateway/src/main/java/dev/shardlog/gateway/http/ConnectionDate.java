package dev.shardlog.gateway.http;

import dev.shardlog.host.HttpServer;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The earliest that a request can have been sent, by the silence of its connection. The network may have held it all that time.
 *
 * @param version of the metadata when the silence began
 * @param target the request's method and path, with its query
 */
public record ConnectionDate(long version, Duration silence, Kind kind, String target) {
    enum Kind {
        /** Clients open a connection when they have a request for it. */
        FIRST_REQUEST,
        /** A client's pool may have left it idle. */
        REUSED,
        /** A proxy picks any of its connections, and may hold a request before it does. */
        REUSED_BY_PROXY
    }

    public static @Nullable ConnectionDate of(HttpServer.Call call, Loop loop) {
        HttpServer.Silence silence = call.silence();
        if (silence == null) {
            return null;
        }
        boolean isProxied = Stream.of("Forwarded", "X-Forwarded-For", "Via").anyMatch(call.headers()::contains);
        return new ConnectionDate(
                silence.mark(),
                Duration.ofNanos(loop.nowNs() - silence.sinceNs()),
                silence.isSinceOpening() ? Kind.FIRST_REQUEST : isProxied ? Kind.REUSED_BY_PROXY : Kind.REUSED,
                call.method() + " " + call.uri());
    }

    /** Whether an equal order that was answered during the silence is likelier this one's copy than the caller's earlier wish. */
    boolean mayBeLate(Order.Effect effect) {
        return switch (kind) {
            case FIRST_REQUEST -> silence.compareTo(Arrivals.LEAST_STALL) >= 0;
            case REUSED -> effect == Order.Effect.MAY_UNDO && silence.compareTo(Arrival.PROMPT) >= 0;
            case REUSED_BY_PROXY -> false;
        };
    }

    /** Whether a connection was opened for it long before it came. */
    boolean isHeldUp() {
        return kind == Kind.FIRST_REQUEST && silence.compareTo(Arrival.PROMPT) >= 0;
    }
}
