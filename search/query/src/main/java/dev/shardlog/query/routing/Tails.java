package dev.shardlog.query.routing;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Tells where shards end: see {@code LogReader::tails}. */
public interface Tails {
    /**
     * @param ids if there are any, a tail need cover only the writes that may change documents with these
     * @param claimed may be told, before the result, what writers say. Only the result is known to be right
     */
    CompletableFuture<Map<Integer, Long>> of(
            List<Integer> shards, List<String> ids, Consumer<Map<Integer, Long>> claimed);
}
