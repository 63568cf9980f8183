package dev.shardlog.query.routing;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Tells where shards end: see {@code LogReader::tails}. */
public interface Tails {
    /** @param claimed may be told, before the result, what writers say. Only the result is known to be right */
    CompletableFuture<Map<Integer, Long>> of(List<Integer> shards, Consumer<Map<Integer, Long>> claimed);
}
