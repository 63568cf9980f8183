package dev.shardlog.gateway;

import static java.util.Objects.requireNonNull;

import dev.shardlog.host.HttpServer.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of the web console. They are the same in every cluster and hold nothing of it, so they need no token; the page
 * asks for one, and calls the API like any other client.
 */
final class Console {
    private static final String PATH = "/_console";

    /** The page may run only these files, talk only to this node, and turn no string into markup. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private final Map<String, Reply> files = new TreeMap<>();

    Console() {
        Reply page = load("index.html", "text/html");
        files.put(PATH, page);
        files.put(PATH + "/", page);
        files.put(PATH + "/console.css", load("console.css", "text/css"));
        files.put(PATH + "/icon.svg", load("icon.svg", "image/svg+xml"));
        for (String script : List.of("api", "charts", "dom", "main", "search", "shards", "switching", "tables")) {
            files.put(PATH + "/" + script + ".js", load(script + ".js", "text/javascript"));
        }
    }

    /** Null unless the request names one of the files exactly. */
    @Nullable
    Reply serve(String method, String uri) {
        return method.equals("GET") || method.equals("HEAD") ? files.get(uri) : null;
    }

    private static Reply load(String name, String type) {
        try (InputStream file = requireNonNull(Console.class.getResourceAsStream("console/" + name), name)) {
            Map<String, String> headers = Map.of(
                    "Content-Type", type + "; charset=utf-8",
                    "Content-Security-Policy", POLICY,
                    "X-Content-Type-Options", "nosniff",
                    "Referrer-Policy", "no-referrer",
                    "Cache-Control", "no-cache");
            return new Reply(200, headers, file.readAllBytes());
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }
}
