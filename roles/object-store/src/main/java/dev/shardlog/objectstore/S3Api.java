package dev.shardlog.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Call;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.objectstore.Imposer.Operation;
import dev.shardlog.objectstore.Quorums.Range;
import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.runtime.Bytes;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;

/** The part of the S3 API that the store speaks, in path style. What it does not support it refuses, never ignores. */
final class S3Api implements HttpServer.Handler {
    private static final byte[] EMPTY = {};
    private static final int MAX_KEY_BYTES = 1024;
    private static final int MAX_DELETED_KEYS = 1000;
    private static final Pattern RANGE = Pattern.compile("bytes=([0-9]{1,18})?-([0-9]{1,18})?");
    private static final Set<String> LIST_PARAMETERS =
            Set.of("list-type", "prefix", "start-after", "continuation-token", "max-keys", "encoding-type");
    private static final List<String> UNSUPPORTED_HEADERS =
            List.of("if-match", "if-none-match", "x-amz-copy-source", "x-amz-write-offset-bytes");

    private final String bucket;
    private final Signatures signatures;
    private final Imposer imposer;
    private final Quorums store;
    private final int pageEntries;

    S3Api(String bucket, Signatures signatures, Imposer imposer, Quorums store, int pageEntries) {
        this.bucket = bucket;
        this.signatures = signatures;
        this.imposer = imposer;
        this.store = store;
        this.pageEntries = pageEntries;
    }

    @Override
    public @Nullable Reply screen(HttpRequest head) {
        try {
            Signatures.parse(head.headers());
            if (!Signatures.coverBody(head.headers())) {
                signatures.check(method(head.method().name()), decode(head.uri()), head.headers(), EMPTY);
            }
            return null;
        } catch (Refusal refusal) {
            return refusal.reply();
        }
    }

    @Override
    public Reply refusal(int status, String reason) {
        Refusal refusal = switch (status) {
            case 413 -> new Refusal(400, "EntityTooLarge", reason);
            case 429 -> new Refusal(503, "SlowDown", reason);
            case 400 -> new Refusal(400, "InvalidRequest", reason);
            default -> new Refusal(status, "InternalError", reason);
        };
        return refusal.reply();
    }

    @Override
    public CompletableFuture<Reply> answer(Call call) {
        return replying(() -> route(call));
    }

    private CompletableFuture<Reply> route(Call call) {
        SdkHttpMethod method = method(call.method());
        QueryStringDecoder uri = decode(call.uri());
        if (Signatures.coverBody(call.headers())) {
            signatures.check(method, uri, call.headers(), call.body());
        }
        String[] path = uri.path().split("/", 3);
        if (path.length < 2 || !path[1].equals(bucket)) {
            throw new Refusal(404, "NoSuchBucket", "this store's only bucket is '" + bucket + "'");
        }
        for (String header : UNSUPPORTED_HEADERS) {
            if (call.headers().contains(header)) {
                throw Refusal.notImplemented("the header " + header);
            }
        }
        Map<String, String> query = new HashMap<>();
        uri.parameters().forEach((name, values) -> query.put(name, values.getLast()));
        query.remove("x-id"); // Some SDKs name the operation.
        if (path.length == 3 && !path[2].isEmpty()) {
            if (query.isEmpty() && method != SdkHttpMethod.POST) {
                return onObject(method, checkKey(path[2]), call);
            }
        } else if (method == SdkHttpMethod.HEAD) {
            return store.greet().thenApply(standings -> new Reply(200, Map.of(), EMPTY));
        } else if (method == SdkHttpMethod.GET && query.containsKey("lifecycle")) {
            throw new Refusal(404, "NoSuchLifecycleConfiguration", "this store has no lifecycle rules");
        } else if (method == SdkHttpMethod.POST && query.containsKey("delete")) {
            return impose(Operation.DELETE, 0, () -> deleteMany(Xml.readDeletion(call.body())));
        } else if (method == SdkHttpMethod.GET
                && query.containsKey("list-type")
                && LIST_PARAMETERS.containsAll(query.keySet())) {
            return impose(Operation.LIST, 0, () -> list(query));
        }
        throw Refusal.notImplemented(method + " " + call.uri());
    }

    private CompletableFuture<Reply> onObject(SdkHttpMethod method, String key, Call call) {
        return switch (method) {
            case PUT -> impose(Operation.PUT, call.body().length, () -> put(key, call));
            case GET, HEAD ->
                impose(Operation.GET, 0, () -> get(key, call.headers().get("range"), method == SdkHttpMethod.HEAD));
            case DELETE ->
                impose(
                        Operation.DELETE,
                        0,
                        () -> store.delete(List.of(key)).thenApply(done -> new Reply(204, Map.of(), EMPTY)));
            default -> throw Refusal.notImplemented("the method " + method);
        };
    }

    private CompletableFuture<Reply> put(String key, Call call) {
        int checksum = Bytes.crc32c(call.body(), 0, call.body().length);
        String claimed = call.headers().get("x-amz-checksum-crc32c");
        if (claimed != null && !claimed.equals(S3Bucket.checksumHeader(checksum))) {
            throw new Refusal(400, "BadDigest", "the body does not match its CRC32C");
        }
        return store.put(key, call.body(), checksum, call.headers().contains("x-amz-meta-" + S3Bucket.RESERVE))
                .thenApply(entry -> new Reply(200, Map.of("ETag", tag(entry)), EMPTY));
    }

    @SuppressWarnings("JavaUtilDate") // Netty formats HTTP dates from it.
    private CompletableFuture<Reply> get(String key, @Nullable String range, boolean head) {
        return store.get(key, size -> head ? new Range(0, 0) : range(range, size))
                .thenApply(found -> {
                    Quorums.Part part =
                            found.orElseThrow(() -> new Refusal(404, "NoSuchKey", "there is no key '" + key + "'"));
                    KeyVersion entry = part.entry();
                    Map<String, String> headers = new HashMap<>();
                    headers.put("ETag", tag(entry));
                    headers.put("Last-Modified", DateFormatter.format(new Date(entry.modifiedMillis())));
                    if (head) {
                        headers.put("Content-Length", Integer.toString(entry.size()));
                    } else if (range != null) {
                        int last = part.offset() + part.bytes().length - 1;
                        headers.put("Content-Range", "bytes " + part.offset() + "-" + last + "/" + entry.size());
                    }
                    return new Reply(head || range == null ? 200 : 206, headers, part.bytes());
                });
    }

    static Range range(@Nullable String header, int size) {
        if (header == null) {
            return new Range(0, size);
        }
        Matcher bounds = RANGE.matcher(header);
        if (!bounds.matches() || (bounds.group(1) == null && bounds.group(2) == null)) {
            throw Refusal.invalid("'" + header + "' is not one range of bytes");
        }
        long last = bounds.group(2) == null ? Long.MAX_VALUE : Long.parseLong(bounds.group(2));
        long from = bounds.group(1) == null ? Math.max(0, size - last) : Long.parseLong(bounds.group(1));
        long to = bounds.group(1) == null ? size : Math.min(last, size - 1) + 1;
        if (from >= to) {
            throw new Refusal(416, "InvalidRange", "'" + header + "' lies outside an object of " + size + " bytes");
        }
        return new Range((int) from, (int) (to - from));
    }

    private CompletableFuture<Reply> list(Map<String, String> query) {
        String maxKeys = query.getOrDefault("max-keys", "1000");
        if (!maxKeys.matches("[1-9][0-9]{0,8}")) {
            throw Refusal.invalid("max-keys must be a positive number");
        }
        Span span = new Span(
                query.getOrDefault("prefix", ""),
                query.getOrDefault("continuation-token", query.getOrDefault("start-after", "")),
                Math.min(pageEntries, Integer.parseInt(maxKeys)));
        boolean encoded = query.containsKey("encoding-type");
        UnaryOperator<String> shown = key -> encoded ? URLEncoder.encode(key, UTF_8) : key;
        return store.list(span)
                .thenApply(page -> Xml.reply(200, "ListBucketResult", xml -> {
                    xml.text("Name", bucket)
                            .text("Prefix", shown.apply(span.prefix()))
                            .text("KeyCount", page.entries().size())
                            .text("MaxKeys", span.limit())
                            .text("IsTruncated", page.truncated());
                    if (encoded) {
                        xml.text("EncodingType", "url");
                    }
                    if (page.truncated()) {
                        xml.text(
                                "NextContinuationToken",
                                page.entries().getLast().key());
                    }
                    for (KeyVersion entry : page.entries()) {
                        xml.element(
                                "Contents",
                                item -> item.text("Key", shown.apply(entry.key()))
                                        .text("Size", entry.size())
                                        .text("ETag", tag(entry))
                                        .text("LastModified", Instant.ofEpochMilli(entry.modifiedMillis())));
                    }
                }));
    }

    private CompletableFuture<Reply> deleteMany(Xml.Deletion deletion) {
        if (deletion.keys().isEmpty() || deletion.keys().size() > MAX_DELETED_KEYS) {
            throw new Refusal(400, "MalformedXML", "one request deletes from 1 to " + MAX_DELETED_KEYS + " keys");
        }
        List<String> keys =
                deletion.keys().stream().map(S3Api::checkKey).distinct().toList();
        return store.delete(keys)
                .thenApply(done -> Xml.reply(200, "DeleteResult", xml -> {
                    if (!deletion.quiet()) {
                        keys.forEach(key -> xml.element("Deleted", item -> item.text("Key", key)));
                    }
                }));
    }

    private CompletableFuture<Reply> impose(Operation operation, int bytes, Supplier<CompletableFuture<Reply>> work) {
        return imposer.run(operation, bytes, () -> replying(work));
    }

    private static CompletableFuture<Reply> replying(Supplier<CompletableFuture<Reply>> work) {
        return completedFuture(work)
                .thenCompose(Supplier::get)
                .exceptionally(error -> Refusal.of(error).reply());
    }

    private static String checkKey(String key) {
        if (key.isEmpty() || key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
            throw Refusal.invalid("a key has from 1 to " + MAX_KEY_BYTES + " bytes");
        }
        if (key.chars().anyMatch(unit -> unit < ' ' || unit >= 0xFFFE)) {
            throw Refusal.invalid("a key cannot have control characters, which a listing's XML cannot carry");
        }
        return key;
    }

    private static SdkHttpMethod method(String name) {
        try {
            return SdkHttpMethod.valueOf(name);
        } catch (IllegalArgumentException unknown) {
            throw Refusal.notImplemented("the method " + name);
        }
    }

    private static QueryStringDecoder decode(String uri) {
        try {
            QueryStringDecoder decoder = new QueryStringDecoder(uri);
            var _ = List.of(decoder.path(), decoder.parameters()); // It decodes, and fails, on first use.
            return decoder;
        } catch (IllegalArgumentException malformed) {
            throw new Refusal(400, "InvalidURI", "malformed URI: " + malformed.getMessage());
        }
    }

    private static String tag(KeyVersion entry) {
        return '"' + HexFormat.of().toHexDigits(entry.checksum()) + '"';
    }
}
