package dev.shardlog.objectlog;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Whole objects, up to a number of bytes. The one unused for longest leaves first. */
final class ObjectCache {
    private final long maxBytes;
    private final LinkedHashMap<String, byte[]> objects = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    ObjectCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    byte @Nullable [] get(String key) {
        return objects.get(key);
    }

    void put(String key, byte[] object) {
        remove(key);
        objects.put(key, object);
        bytes += object.length;
        while (bytes > maxBytes) {
            remove(objects.firstEntry().getKey());
        }
    }

    void remove(String key) {
        byte[] removed = objects.remove(key);
        bytes -= removed == null ? 0 : removed.length;
    }
}
