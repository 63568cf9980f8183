package dev.shardlog.node;

import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts the {@link Probes} in front of a role's own HTTP API. */
record ProbedHandler(Probes probes, HttpServer.Handler api) implements HttpServer.Handler {
    /** For a role without one. */
    static final HttpServer.Handler NO_API = new HttpServer.Handler() {
        @Override
        public Reply screen(HttpRequest head) {
            return refusal(404, "this node serves only /livez and /readyz");
        }

        @Override
        public CompletableFuture<Reply> answer(HttpServer.Call call) {
            throw new IllegalStateException("no request passes the screen");
        }

        @Override
        public Reply refusal(int status, String reason) {
            return Probes.text(status, reason);
        }
    };

    @Override
    public @Nullable Reply screen(HttpRequest head) {
        Reply probed = probes.answer(head.method().name(), head.uri());
        return probed != null ? probed : api.screen(head);
    }

    @Override
    public CompletableFuture<Reply> answer(HttpServer.Call call) {
        return api.answer(call);
    }

    @Override
    public Reply refusal(int status, String reason) {
        return api.refusal(status, reason);
    }

    @Override
    public long mark() {
        return api.mark();
    }

    @Override
    public boolean mayWaitLong(HttpServer.Call call) {
        return api.mayWaitLong(call);
    }

    @Override
    public int largestBody(String uri, int usualBytes) {
        return api.largestBody(uri, usualBytes);
    }

    @Override
    public boolean onlyReads(HttpServer.Call call) {
        return api.onlyReads(call);
    }
}
