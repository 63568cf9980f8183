package dev.shardlog.gateway.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.cluster.Subjects;
import dev.shardlog.gateway.http.ApiCall;
import java.util.List;
import java.util.stream.Stream;

/** What each kind of request is about. It is read from the request alone, so that one which is refused has it too. */
public final class OrderSubjects {
    private static final String SWITCH = "switch";
    private static final String ALIASES = "aliases";
    private static final String ANY_NAME = "names";

    private OrderSubjects() {}

    public static Subjects switching(ApiCall call) {
        return Subjects.of(SWITCH);
    }

    public static Subjects settings(ApiCall call) {
        return Subjects.of("settings");
    }

    public static Subjects node(ApiCall call) {
        return Subjects.of(Subjects.named("node", call.variable("node")));
    }

    public static Subjects token(ApiCall call) {
        return Subjects.of(Subjects.named("token", call.variable("name")));
    }

    public static Subjects backend(ApiCall call) {
        return Subjects.of(backendOf(call));
    }

    /** A switch back stops a drain. */
    public static Subjects drain(ApiCall call) {
        return yielding(backendOf(call), SWITCH);
    }

    public static Subjects consumer(ApiCall call) {
        return Subjects.of(consumerOf(call));
    }

    /** It belongs to one registration. Of other commits it overtakes only its own copies, so workers can share a consumer. */
    public static Subjects commit(ApiCall call) {
        return yielding(
                Subjects.named("commit", call.variable("name") + new String(call.body(), UTF_8)), consumerOf(call));
    }

    public static Subjects indexes(ApiCall call) {
        List<String> indexes = Stream.of(call.indexes().split(",", -1))
                .map(index -> Subjects.named("index", index))
                .distinct()
                .toList();
        return new Subjects(with(indexes, ANY_NAME), with(indexes, ALIASES));
    }

    /** Its patterns may match any index, and it can delete one. */
    public static Subjects aliases(ApiCall call) {
        return new Subjects(List.of(ALIASES, ANY_NAME), List.of(ANY_NAME));
    }

    /** Its name may be an alias, of any index. */
    public static Subjects mapping(ApiCall call) {
        return yielding(Subjects.named("mapping", call.indexes()), ANY_NAME);
    }

    private static String backendOf(ApiCall call) {
        return Subjects.named("backend", call.variable("backend"));
    }

    private static String consumerOf(ApiCall call) {
        return Subjects.named("consumer", call.variable("name"));
    }

    private static Subjects yielding(String own, String other) {
        return new Subjects(List.of(own), List.of(own, other));
    }

    private static List<String> with(List<String> some, String more) {
        return Stream.concat(some.stream(), Stream.of(more)).toList();
    }
}
