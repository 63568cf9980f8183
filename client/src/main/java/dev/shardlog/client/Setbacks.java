package dev.shardlog.client;

import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Failure;

/** Words the refusals that pass with time. */
final class Setbacks {
    /** The label of a refusal for pacing, which is OpenSearch's name for one that should be sent again. */
    private static final String PACED = "rejected_execution_exception";

    private Setbacks() {}

    static Failure of(int shard, Verdict verdict) {
        String name = "shard " + shard;
        return switch (verdict) {
            case TOO_MANY_KEYS ->
                new Failure(
                        Failure.Kind.OVERLOADED,
                        name + " is at its limit of idempotency keys: " + Limits.SHARD_KEYS + " in "
                                + Limits.KEY_LIFETIME.toMinutes()
                                + " minutes, or a quarter of its writer's heap");
            case OVERLOADED -> new Failure(Failure.Kind.OVERLOADED, name + " is overloaded");
            case PACED ->
                new Failure(Failure.Kind.OVERLOADED, name + " takes writes only as fast as its indexers can follow")
                        .as(PACED);
            case HELD ->
                Failure.retryable(
                        name
                                + " waits for the metadata to store a new index, a deletion or a change of aliases, or for a job to fill the index");
            case MOVED -> Failure.retryable(name + " is changing writer");
            default -> Failure.retryable(name + " is delayed");
        };
    }

    static boolean isPacing(Failure failure) {
        return failure.label().equals(PACED);
    }
}
