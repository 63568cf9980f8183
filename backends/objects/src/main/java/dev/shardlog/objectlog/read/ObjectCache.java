package dev.shardlog.objectlog.read;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Objects or ranges of them, up to a number of bytes. The one unused for longest leaves first. */
final class ObjectCache {
    private static final Duration IN_USE_FOR = Duration.ofSeconds(2);

    /** What an entry and its key take of the heap. An idle cluster's objects are smaller than that. */
    private static final int ENTRY_BYTES = 256;

    private final class Held {
        final byte[] contents;
        long usedAtNs = loop.nowNs();

        Held(byte[] contents) {
            this.contents = contents;
        }
    }

    private final Loop loop;
    private final long maxBytes;
    private final LinkedHashMap<String, Held> objects = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    ObjectCache(Loop loop, long maxBytes) {
        this.loop = loop;
        this.maxBytes = maxBytes;
    }

    byte @Nullable [] get(String key) {
        Held held = objects.get(key);
        if (held == null) {
            return null;
        }
        held.usedAtNs = loop.nowNs();
        return held.contents;
    }

    void put(String key, byte[] object) {
        remove(key);
        objects.put(key, new Held(object));
        bytes += ENTRY_BYTES + object.length;
        while (bytes > maxBytes) {
            remove(objects.firstEntry().getKey());
        }
    }

    /** Evicts nothing that is in use. Readers that take turns with more than fits would otherwise all miss. */
    void offer(String key, byte[] object) {
        if (objects.isEmpty()
                || bytes + ENTRY_BYTES + object.length <= maxBytes
                || loop.hasElapsed(objects.firstEntry().getValue().usedAtNs, IN_USE_FOR)) {
            put(key, object);
        }
    }

    void remove(String key) {
        Held removed = objects.remove(key);
        bytes -= removed == null ? 0 : ENTRY_BYTES + removed.contents.length;
    }
}
