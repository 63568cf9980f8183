package dev.shardlog.client;

import dev.shardlog.protocol.UsedNames;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names that a sender's unacknowledged calls write to, for {@link dev.shardlog.protocol.Append#pending}. It lives on the loop. */
final class PendingNames {
    private final Map<String, Integer> calls = new HashMap<>();
    private @Nullable UsedNames listed;

    void add(Set<String> names) {
        for (String name : names) {
            if (calls.merge(name, 1, Integer::sum) == 1) {
                listed = null;
            }
        }
    }

    void remove(Set<String> names) {
        for (String name : names) {
            if (calls.computeIfPresent(name, (same, count) -> count == 1 ? null : count - 1) == null) {
                listed = null;
            }
        }
    }

    /** A single name needs no mention, since its index is held with it. So most senders can share a message. */
    UsedNames names() {
        if (listed == null) {
            listed = calls.size() > 1 ? UsedNames.of(calls.keySet()) : UsedNames.NONE;
        }
        return listed;
    }
}
