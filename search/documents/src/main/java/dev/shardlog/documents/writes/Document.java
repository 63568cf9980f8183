package dev.shardlog.documents.writes;

/**
 * A document as every replica holds it after the same writes.
 *
 * @param version counts the writes that changed it since it was last created
 * @param seqNo the position of the last of them
 * @param source a JSON object in UTF-8
 */
public record Document(String id, long version, long seqNo, byte[] source) {}
