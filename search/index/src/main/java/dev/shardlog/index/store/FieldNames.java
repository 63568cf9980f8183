package dev.shardlog.index.store;

import java.util.HashMap;
import java.util.Map;

/** Remembers the {@linkplain Schema#scoped names} of fields, which saves joining and hashing one for each value. It is for one thread. */
final class FieldNames {
    private static final int MOST_NAMES = 20_000;

    private final Map<String, Map<String, String>> byScope = new HashMap<>();
    private Map<String, String> byPath = new HashMap<>();
    private String scope = "";
    private int count;

    /** Chooses the index whose paths follow. */
    void enter(String next) {
        if (count > MOST_NAMES) {
            byScope.clear();
            count = 0;
        } else if (next.equals(scope)) {
            return;
        }
        scope = next;
        byPath = byScope.computeIfAbsent(next, first -> new HashMap<>());
    }

    String of(String path) {
        String name = byPath.get(path);
        if (name == null) {
            // A segment's columns then know it by its identity.
            name = Schema.scoped(scope, path).intern();
            byPath.put(path, name);
            count++;
        }
        return name;
    }
}
