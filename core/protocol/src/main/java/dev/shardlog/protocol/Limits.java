package dev.shardlog.protocol;

import java.time.Duration;

/** The sizes past which a write is refused. */
public final class Limits {
    public static final int INDEX_NAME_BYTES = 255;
    public static final int ID_BYTES = 512;
    public static final int DOCUMENT_BYTES = 1 << 20;
    public static final int DOCUMENT_DEPTH = 20;
    public static final int REQUEST_BYTES = 16 << 20;
    public static final int REQUEST_WRITES = 100_000;

    /** One shard's part of a request. It may outgrow the request when an alias stands for a longer name. */
    public static final int ENTRY_BYTES = 24 << 20;

    /** How many entries one producer may have unanswered in one shard. */
    public static final int PIPELINE_DEPTH = 1024;

    /** How long a shard remembers an idempotency key, at least. */
    public static final Duration KEY_LIFETIME = Duration.ofMinutes(5);

    /** How long a shard remembers a deletion's version, outages aside. It is OpenSearch's default for {@code gc_deletes}. */
    public static final Duration DELETION_MEMORY = Duration.ofSeconds(60);

    /** How many entries with idempotency keys a shard remembers at most. */
    public static final int SHARD_KEYS = 262_144;

    private Limits() {}
}
