package dev.shardlog.indexer;

/** What a write did. It is the same on every replica. */
enum Outcome {
    CREATED,
    UPDATED,
    DELETED,
    /** There was no document to change or delete. */
    NOT_FOUND,
    /** It took its position, and changed nothing. */
    FAILED
}
