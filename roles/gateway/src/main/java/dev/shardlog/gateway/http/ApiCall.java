package dev.shardlog.gateway.http;

import static java.util.Objects.requireNonNull;

import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Principal;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request that has found its route. Each accessor refuses a value that is not of its type.
 *
 * @param connection as {@link dev.shardlog.host.HttpServer.Call#connection}
 * @param offload its token's share of the workers. Only a request that changes nothing gives up waiting there by itself
 * @param order null unless its route takes orders
 */
public record ApiCall(
        Principal caller,
        Map<String, String> variables,
        Map<String, String> query,
        HttpHeaders headers,
        byte[] body,
        long connection,
        Arrival arrival,
        Offload offload,
        @Nullable Order order) {
    private static final Pattern SHARD = Pattern.compile("0|[1-9][0-9]{0,8}");
    private static final Pattern WHOLE = Pattern.compile("[0-9]{1,18}");
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,9}(?:\\.[0-9]{1,9})?)(ms|s|m)");

    ApiCall with(Order taken) {
        return new ApiCall(caller, variables, query, headers, body, connection, arrival, offload, taken);
    }

    /** The only way for an endpoint to change the metadata. */
    public Order asOrder() {
        return requireNonNull(order, "the route does not take orders");
    }

    public long arrivedNs() {
        return arrival.estimateNs();
    }

    /** The part of the path that the route calls {@code {name}}. */
    public String variable(String name) {
        return requireNonNull(variables.get("{" + name + "}"));
    }

    /** Null if the route has no such part. */
    public @Nullable String optional(String name) {
        return variables.get("{" + name + "}");
    }

    public @Nullable String header(String name) {
        return headers.get(name);
    }

    /** A list of names and patterns; every index if the path has none. */
    public String indexes() {
        return variables.getOrDefault("{index}", "_all");
    }

    public String index() {
        WriteRules.checkIndex(variable("index"));
        return variable("index");
    }

    public int shard() {
        return shardNumber(variable("shard"));
    }

    public static int shardNumber(String text) {
        if (!SHARD.matcher(text).matches()) {
            throw Failure.invalid("'" + text + "' is not a shard's number");
        }
        return Integer.parseInt(text);
    }

    public long number(String name, long least, long absent) {
        String text = query.get(name);
        return text == null ? absent : wholeNumber(name, text, least);
    }

    static long wholeNumber(String name, String text, long least) {
        if (!WHOLE.matcher(text).matches() || Long.parseLong(text) < least) {
            throw Failure.invalid("'" + name + "' must be a whole number from " + least + " up, not '" + text + "'");
        }
        return Long.parseLong(text);
    }

    public boolean flag(String name, boolean absent) {
        return switch (query.getOrDefault(name, String.valueOf(absent))) {
            case "", "true" -> true;
            case "false" -> false;
            default -> throw Failure.invalid("'" + name + "' must be true or false");
        };
    }

    /** Zero if it is absent. */
    public Duration duration(String name, Duration most) {
        String text = query.getOrDefault(name, "0");
        Matcher parts = DURATION.matcher(text.equals("0") ? "0s" : text);
        if (!parts.matches()) {
            throw Failure.invalid("'" + name + "' must be a time such as 500ms or 1s, not '" + text + "'");
        }
        int unitMs = switch (parts.group(2)) {
            case "ms" -> 1;
            case "s" -> 1000;
            default -> 60_000;
        };
        Duration duration = Duration.ofMillis(Math.round(Double.parseDouble(parts.group(1)) * unitMs));
        if (duration.compareTo(most) > 0) {
            throw Failure.invalid("'" + name + "' is " + text + "; the limit is " + most.toSeconds() + "s");
        }
        return duration;
    }
}
