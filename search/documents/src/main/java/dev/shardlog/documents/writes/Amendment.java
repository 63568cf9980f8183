package dev.shardlog.documents.writes;

/**
 * A document's next {@linkplain Cut skeleton}, for the same text.
 *
 * @param changes how its values differ from those of the present one
 */
public record Amendment(byte[] skeleton, LiveValues.Changes changes) {}
