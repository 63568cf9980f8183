package dev.shardlog.loglet;

/** What the committed metadata says of a segment. A fate only moves down this list, so a stale one is still safe. */
public sealed interface Fate {
    /** It is open, or may yet be linked. */
    record Open() implements Fate {}

    /** Only the offsets below {@code length} exist, and each was durable. No append needs confirming any more. */
    record Ended(long length) implements Fate {}

    /** It was trimmed, or was never linked and never will be. Its data may be deleted. */
    record Dead() implements Fate {}
}
