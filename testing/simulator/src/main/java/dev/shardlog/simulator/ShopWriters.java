package dev.shardlog.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The ways in which programs write over HTTP. Each method makes one call, with its resends. */
public final class ShopWriters {
    /** As often as the official clients try. */
    private static final int ATTEMPTS = 4;

    /** One write of the document API. Its id is generated if it has none. */
    private record Action(
            long number, String index, @Nullable String id, String doc) {
        String lines() {
            return "{\"index\":{\"_index\":\"" + index + (id == null ? "" : "\",\"_id\":\"" + id) + "\"}}\n" + doc
                    + "\n";
        }

        String route() {
            return id == null ? "POST /" + index + "/_doc" : "PUT /" + index + "/_doc/" + id;
        }
    }

    private final Http http;
    private final ApiHistory ledger;
    private final RandomGenerator random;

    ShopWriters(Http http, ApiHistory ledger) {
        this.http = http;
        this.ledger = ledger;
        this.random = http.node.random();
    }

    /** As a stock client, which has no key, and resends whatever a status invites it to. */
    void writeUnkeyed() {
        send(drawActions(), null, ATTEMPTS, () -> {});
    }

    /** It resends the whole request until each write has an outcome, and now and then once more. */
    void writeKeyed(Runnable done) {
        List<Action> actions = drawActions();
        String key = "key-" + actions.getFirst().number();
        send(actions, key, 1, random.nextInt(4) > 0 ? done : () -> http.later(() -> send(actions, key, 1, done)));
    }

    void delete(Runnable done) {
        http.send("DELETE /" + ApiClients.STOCK + "/_doc/" + ApiClients.drawId(random), "", answer -> done.run());
    }

    private List<Action> drawActions() {
        return Stream.generate(() -> {
                    long number = ledger.newWrite();
                    String index = ApiClients.drawIndex(random);
                    return new Action(
                            number,
                            index,
                            index.equals(ApiClients.ORDERS) ? null : ApiClients.drawId(random),
                            document(number));
                })
                .limit(random.nextBoolean() ? 1 : random.nextInt(2, 6))
                .toList();
    }

    /** Prices tie, and some are whole numbers. */
    private String document(long number) {
        return "{\"n\":" + number + ",\"price\":" + random.nextInt(23, 26) + (random.nextInt(3) == 0 ? ".99}" : "}");
    }

    private void send(List<Action> actions, @Nullable String key, int attempts, Runnable done) {
        boolean bulk = actions.size() > 1;
        String body = bulk
                ? actions.stream().map(Action::lines).collect(Collectors.joining())
                : actions.getFirst().doc();
        String timeout = random.nextBoolean() ? "" : "?timeout=" + (1 << random.nextInt(6, 11)) + "ms";
        http.send((bulk ? "POST /_bulk" : actions.getFirst().route()) + timeout, body, Http.keyed(key), answer -> {
            List<Action> again = new ArrayList<>();
            for (int place = 0; place < actions.size(); place++) {
                Action action = actions.get(place);
                JsonNode item = answer.json().at("/items/" + place + "/index");
                Http.Answer own = item.isMissingNode()
                        ? answer
                        : new Http.Answer(answer.request(), item.path("status").intValue(), item);
                if (own.isOk()) {
                    ledger.acked(action.number(), own.json());
                } else if (key == null ? Http.invitesResend(own.status()) : own.isTransient()) {
                    again.add(action);
                } else {
                    own.require(
                            key == null && (own.status() == 500 || own.status() == Http.TIMED_OUT),
                            "a sound write is not refused");
                }
            }
            if (again.isEmpty()) {
                done.run();
            } else if (key != null) {
                http.later(() -> send(actions, key, attempts, done));
            } else if (attempts > 1) {
                http.later(() -> send(again, null, attempts - 1, done));
            } else {
                again.forEach(action -> ledger.refused(action.number(), answer));
                done.run();
            }
        });
    }

    /** A producer's {@code _append}. Some writes to the stock do not fit its mapping, or add to what is absent. */
    void append(String name, String producer, long sequence, Runnable done) {
        List<Long> numbers =
                Stream.generate(ledger::newWrite).limit(random.nextInt(1, 5)).toList();
        String writes = numbers.stream()
                .map(number -> {
                    int kind = name.equals(ApiClients.STOCK) ? random.nextInt(8) : 0;
                    String doc = kind < 3
                            ? document(number)
                            : "{\"n\":" + number + (kind == 3 ? ",\"price\":\"ask us\"}" : "}");
                    return write(kind > 3 ? "add" : "upsert", '"' + ApiClients.drawId(random) + '"', doc);
                })
                .collect(Collectors.joining(","));
        String body = appendBody(producer, sequence, writes);
        Consumer<Runnable> call = then -> http.persist("POST /" + name + "/_append", body, answer -> {
            answer.require(answer.isOk(), "a sound append, or its resend, is not refused");
            for (int place = 0; place < numbers.size(); place++) {
                JsonNode ack = answer.json().at("/acks/" + place);
                ledger.acked(
                        numbers.get(place),
                        ack.path("shard").intValue(),
                        ack.path("position").longValue());
            }
            then.run();
        });
        call.accept(random.nextInt(4) > 0 ? done : () -> http.later(() -> call.accept(done)));
    }

    /** One write of an {@code _append}. The id is JSON text. */
    public static String write(String op, String id, String doc) {
        return "{\"op\":\"" + op + "\",\"id\":" + id + ",\"doc\":" + doc + "}";
    }

    public static String appendBody(String producer, long sequence, String writes) {
        return "{\"producer\":\"" + producer + "\",\"sequence\":" + sequence + ",\"writes\":[" + writes + "]}";
    }
}
