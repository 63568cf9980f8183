package dev.shardlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.status.Fault;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Answers {@code /livez} and {@code /readyz}. The main loop keeps it up to date, and any thread may ask. */
final class Probes {
    /** A loop that has been stuck for this long will hardly recover. Overload and waits for other nodes never count. */
    private static final Duration STUCK = Duration.ofSeconds(30);

    private final Role role;
    private final LongSupplier clockNs;
    private volatile long observedNs;
    private volatile String obstacle = "starting";
    private volatile boolean stopping;
    private boolean hasServed;

    Probes(Role role, LongSupplier clockNs) {
        this.role = role;
        this.clockNs = clockNs;
        this.observedNs = clockNs.getAsLong();
    }

    /**
     * A rollout stops the next node once this one is ready, so a role with copies must have all of them by then, and no {@link Fault}.
     *
     * @param current whether the node hears the metadata, without which its state may be outdated
     */
    void observe(ClusterState state, boolean current, String name, long incarnation, Condition condition) {
        Member self = state.members().get(name);
        boolean joined = self != null && self.up() && self.incarnation() == incarnation;
        boolean whole = switch (role) {
            case METADATA, BROKER, OBJECT_STORE, OBJECT_LOG, INDEXER -> Fault.canWork(role, condition);
            // What these two wait for later lies elsewhere, and would take every writer from its load balancer at once.
            case WRITER ->
                hasServed
                        || state.shards().stream()
                                .noneMatch(shard -> shard.owner().equals(name))
                        || state.shards().stream()
                                .anyMatch(shard -> shard.owner().equals(name) && shard.isOpen());
            case COORDINATOR -> true;
        };
        hasServed |= joined && whole;
        String waiting = whole ? "" : "waiting; see the cluster's health";
        obstacle = !joined ? "joining" : !current && missesMostServers(state, condition) ? "cut off" : waiting;
        observedNs = clockNs.getAsLong();
    }

    /** That tells a writer that is cut off from one whose metadata is down, which goes on. */
    private static boolean missesMostServers(ClusterState state, Condition condition) {
        List<String> servers = state.members().values().stream()
                .filter(member -> member.up() && !member.backend().isEmpty())
                .map(Member::name)
                .toList();
        return 2 * servers.stream().filter(condition.reach().missed()::contains).count() > servers.size();
    }

    void stop() {
        stopping = true;
    }

    /** Null for any other request. No token is needed, so it tells nothing of the cluster. */
    @Nullable
    Reply answer(String method, String uri) {
        if (!method.equals("GET") && !method.equals("HEAD")) {
            return null;
        }
        if (uri.equals("/livez") || uri.startsWith("/livez?")) {
            return reply(stuck());
        }
        if (uri.equals("/readyz") || uri.startsWith("/readyz?")) {
            return reply(stopping ? "stopping" : stuck().isEmpty() ? obstacle : stuck());
        }
        return null;
    }

    private String stuck() {
        return clockNs.getAsLong() - observedNs > STUCK.toNanos() ? "stuck" : "";
    }

    private static Reply reply(String whyNot) {
        return whyNot.isEmpty() ? text(200, "ok") : text(503, whyNot);
    }

    static Reply text(int status, String line) {
        return Reply.of(status, "text/plain", (line + "\n").getBytes(UTF_8));
    }
}
