package dev.shardlog.objectstore;

import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** An error in S3's terms. */
final class Refusal extends RuntimeException {
    private final int status;
    private final String code;
    private final transient Map<String, String> headers;

    Refusal(int status, String code, String message) {
        this(status, code, message, Map.of());
    }

    Refusal(int status, String code, String message, Map<String, String> headers) {
        super(message, null, false, false);
        this.headers = headers;
        this.status = status;
        this.code = code;
    }

    static Refusal invalid(String message) {
        return new Refusal(400, "InvalidArgument", message);
    }

    static Refusal notImplemented(String what) {
        return new Refusal(501, "NotImplemented", "this store does not support " + what);
    }

    /** Rethrows an error that is neither a refusal nor a {@link Failure}. */
    static Refusal of(Throwable error) {
        if ((error instanceof CompletionException ? error.getCause() : error) instanceof Refusal refusal) {
            return refusal;
        }
        Failure failure = Failure.of(error);
        String code = failure.kind() == Failure.Kind.OVERLOADED ? "SlowDown" : "ServiceUnavailable";
        return new Refusal(503, code, failure.getMessage());
    }

    Reply reply() {
        Reply reply = Xml.reply(status, "Error", xml -> xml.text("Code", code).text("Message", getMessage()));
        Map<String, String> all = new HashMap<>(reply.headers());
        all.putAll(headers);
        return new Reply(status, all, reply.body());
    }
}
