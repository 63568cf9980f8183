package dev.shardlog.documents.values;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Remembers what a function made of a few texts. A field's format reads each of its values, so what that takes is made once. */
final class Memo<T> {
    private static final int MOST_REMEMBERED = 256;

    private final Map<String, T> known = new ConcurrentHashMap<>();
    private final Function<String, T> make;

    Memo(Function<String, T> make) {
        this.make = make;
    }

    T get(String key) {
        if (known.size() > MOST_REMEMBERED) {
            known.clear();
        }
        return known.computeIfAbsent(key, make);
    }
}
