package dev.shardlog.cli.load;

/** Takes what a file holds, in order. Lines count from 1. */
public interface RowSink {
    /** A JSON object in UTF-8, with every number as it was written. */
    void document(long line, String id, byte[] json);

    /** A document that must replace none, as for a {@code create} of {@code _bulk}. */
    default void created(long line, String id, byte[] json) {
        document(line, id, json);
    }

    /** A document of an export, with the version that it had, and whether its new index analyses it as its old one did. */
    default void exported(long line, String id, long version, byte[] json, boolean analysedAlike) {
        document(line, id, json);
    }

    /** The version of a deletion that an exported index remembered. It deletes nothing. */
    default void remembered(long line, String id, long version) {}

    void rejected(long line, String reason);

    /** Something that the reader decided about the file, which its owner should know. */
    void note(String text);

    /** The row just given may be in the index under this id too, from an earlier load. */
    default void superseded(long line, String id) {}
}
