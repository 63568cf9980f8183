package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The next state while a command builds it. Each part is copied when first changed, and shared otherwise. */
public final class Draft {
    final ClusterState before;
    int format;
    Settings settings;
    Layout layout;
    ClusterState.Order order;
    List<Plan> plans;
    Command.@Nullable Signed signature;
    private final boolean replaysOldLog;
    private List<HistoryEvent> history;
    private @Nullable NavigableMap<String, BackendSpec> backends;
    private @Nullable NavigableMap<String, Member> members;
    private @Nullable List<Shard> shards;
    private @Nullable NavigableMap<String, Subscription> consumers;
    private @Nullable NavigableSet<Long> fences;
    private @Nullable NavigableMap<String, Stored> values;

    public Draft(ClusterState before, boolean replaysOldLog) {
        this.replaysOldLog = replaysOldLog;
        this.before = before;
        this.format = replaysOldLog ? before.format() : Release.CURRENT.raised(before.format());
        this.settings = before.settings();
        this.layout = before.layout();
        this.order = before.order();
        this.plans = before.plans();
        this.history = before.history();
        if (format != before.format()) {
            UpgradeDoubts.noteUpgrade(this);
        }
    }

    /** Whether the command comes from a log of 0.2.0 or earlier, and must do exactly what it did in that release. */
    boolean replaysOldLog() {
        return replaysOldLog;
    }

    long version() {
        return before.version() + 1;
    }

    NavigableMap<String, BackendSpec> backends() {
        backends = backends == null ? new TreeMap<>(before.backends()) : backends;
        return backends;
    }

    public NavigableMap<String, Member> members() {
        members = members == null ? new TreeMap<>(before.members()) : members;
        return members;
    }

    List<Shard> shards() {
        shards = shards == null ? new ArrayList<>(before.shards()) : shards;
        return shards;
    }

    NavigableMap<String, Subscription> consumers() {
        consumers = consumers == null ? new TreeMap<>(before.consumers()) : consumers;
        return consumers;
    }

    NavigableSet<Long> fences() {
        fences = fences == null ? new TreeSet<>(before.fences()) : fences;
        return fences;
    }

    NavigableMap<String, Stored> values() {
        values = values == null ? new TreeMap<>(before.values()) : values;
        return values;
    }

    void changeShard(int number, UnaryOperator<Shard> change) {
        shards().set(number, change.apply(shards().get(before.shard(number).number())));
    }

    void changeChain(int number, UnaryOperator<Chain> change) {
        changeShard(number, shard -> shard.with(change.apply(shard.chain())));
    }

    /** Adds to the history, if the command is signed. Call it only for a real change. */
    void note(long orderVersion, String what) {
        if (signature != null) {
            HistoryEvent event = new HistoryEvent(signature.atMicros(), signature.by(), orderVersion, what);
            history = Stream.concat(history.stream(), Stream.of(event))
                    .skip(Math.max(0, history.size() + 1 - HistoryEvent.KEPT))
                    .toList();
        }
    }

    public ClusterState finish() {
        return finishAt(version());
    }

    ClusterState finishAt(long version) {
        return new ClusterState(
                version,
                format,
                settings,
                backends == null ? before.backends() : Collections.unmodifiableNavigableMap(backends),
                members == null ? before.members() : Collections.unmodifiableNavigableMap(members),
                shards == null ? before.shards() : Collections.unmodifiableList(shards),
                layout,
                order,
                consumers == null ? before.consumers() : Collections.unmodifiableNavigableMap(consumers),
                fences == null ? before.fences() : Collections.unmodifiableNavigableSet(fences),
                values == null ? before.values() : Collections.unmodifiableNavigableMap(values),
                plans,
                history);
    }
}
