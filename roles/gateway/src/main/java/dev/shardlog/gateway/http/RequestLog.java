package dev.shardlog.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.query.EndedSearch;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Printable;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Logs the requests that were slow or refused, with who sent them. It lives on the gateway's loop. */
public final class RequestLog {
    /** A caller's own name for a request. */
    public static final String OPAQUE_ID = "X-Opaque-Id";

    /** Of each kind, so that a flood of refusals neither fills the log nor hides the slow requests. */
    static final int LINES_PER_SECOND = 5;

    private static final Duration SLOW = Duration.ofSeconds(1);
    private static final Set<Integer> REFUSALS = Set.of(401, 403, 413, 429);
    private static final int MOST_QUOTED = 500;
    private static final int MOST_PARSED_BYTES = 16 << 10;
    private static final Logger LOG = LoggerFactory.getLogger(RequestLog.class);

    private final class Kind {
        final String name;
        final String words;
        int count;

        Kind(String name) {
            this(name, name);
        }

        Kind(String name, String words) {
            this.name = name;
            this.words = words;
        }

        boolean admitsLine() {
            if (count++ == 0) {
                loop.schedule(Duration.ofSeconds(1), () -> {
                    if (count > LINES_PER_SECOND) {
                        lines.accept((count - LINES_PER_SECOND) + " more requests were " + words + " in that second");
                    }
                    count = 0;
                });
            }
            return count <= LINES_PER_SECOND;
        }
    }

    private final Loop loop;
    private final Consumer<String> lines;
    private final Kind slow = new Kind("slow");
    private final Kind refused = new Kind("refused");
    private final Kind slowForIndex = new Kind("slowlog", "past an index's threshold");

    public RequestLog(Loop loop) {
        this(loop, LOG::warn);
    }

    RequestLog(Loop loop, Consumer<String> lines) {
        this.loop = loop;
        this.lines = lines;
    }

    public static RequestLog silent(Loop loop) {
        return new RequestLog(loop, line -> {});
    }

    public static Reply withOpaqueId(Reply reply, HttpHeaders asked) {
        String id = asked.get(OPAQUE_ID);
        return id == null ? reply : Replies.withHeader(reply, OPAQUE_ID, id);
    }

    /** @param caller null if the token was not accepted */
    public void note(HttpServer.Call request, @Nullable Principal caller, Reply reply, long tookNs) {
        boolean isRefusal = reply.status() >= 500 || (reply.status() >= 400 && REFUSALS.contains(reply.status()));
        Kind kind = isRefusal ? refused : slow;
        if (!(isRefusal || (tookNs >= SLOW.toNanos() && !asksToWait(request))) || !kind.admitsLine()) {
            return;
        }
        String path = request.uri().split("\\?", 2)[0];
        ObjectNode line = StrictJson.MAPPER
                .createObjectNode()
                .put("status", reply.status())
                .put("millis", TimeUnit.NANOSECONDS.toMillis(tookNs))
                .put("token", caller == null ? null : caller.name())
                .put("request", quoted(request.method() + " " + path));
        String id = request.headers().get(OPAQUE_ID);
        if (id != null) {
            line.put("opaque_id", quoted(id));
        }
        if (isRefusal && reply.body().length <= MOST_PARSED_BYTES) {
            line.put(
                    "reason",
                    quoted(ApiJson.MAPPER
                            .readTree(reply.body())
                            .at("/error/reason")
                            .asString("")));
        } else if (path.matches(".*/_(m?search|count)") && !request.headers().contains("Content-Encoding")) {
            line.put("body", quoted(request.body()));
        }
        lines.accept(kind.name + " " + Printable.line(line.toString()));
    }

    /** Logs it for each of its indexes whose settings call it slow. */
    public void note(EndedSearch search) {
        for (Mapping index : search.indexes()) {
            String level = search.slownessIn(index);
            if (level != null && slowForIndex.admitsLine()) {
                ObjectNode line = StrictJson.MAPPER
                        .createObjectNode()
                        .put("level", level)
                        .put("index", index.name())
                        .put("millis", TimeUnit.NANOSECONDS.toMillis(search.tookNs()))
                        .put("token", search.token())
                        .put("failed", search.failed())
                        .put("body", quoted(search.body()));
                lines.accept(slowForIndex.name + " " + Printable.line(line.toString()));
            }
        }
    }

    private static boolean asksToWait(HttpServer.Call request) {
        return request.uri().matches(".*[?&]wait(_for_status)?=.*");
    }

    private static String quoted(byte[] text) {
        return quoted(new String(text, 0, Math.min(text.length, 2 * MOST_QUOTED), UTF_8));
    }

    private static String quoted(String text) {
        String shown = Printable.withoutSecrets(text);
        return shown.substring(0, Math.min(shown.length(), MOST_QUOTED));
    }
}
