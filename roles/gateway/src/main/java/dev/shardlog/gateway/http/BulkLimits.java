package dev.shardlog.gateway.http;

import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.HeapPlan;
import java.util.regex.Pattern;

/**
 * A bulk may be larger than other requests, so that the official helpers' default batches fit: Python's have up to 100 MiB, and
 * JavaScript's 5 MB, however small their actions. A small heap lowers both limits to those of other requests.
 */
public final class BulkLimits {
    private static final int HEAP_BYTES_OF_ACTION = 1280;
    private static final Pattern URI = Pattern.compile("(/[^/?]+)?/_bulk/?(\\?.*)?");

    public static final int BYTES =
            Math.clamp(HeapPlan.OF_THIS_PROCESS.bulkBodyBytes(), Limits.REQUEST_BYTES, 100 << 20);

    public static final int ACTIONS = Math.clamp(
            HeapPlan.OF_THIS_PROCESS.bulkActionBytes() / HEAP_BYTES_OF_ACTION, Limits.REQUEST_WRITES, 250_000);

    private BulkLimits() {}

    public static int largestBody(String uri, int usualBytes) {
        return URI.matcher(uri).matches() ? BYTES : usualBytes;
    }
}
