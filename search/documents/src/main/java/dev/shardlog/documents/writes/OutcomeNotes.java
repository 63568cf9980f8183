package dev.shardlog.documents.writes;

/** The ids of the {@link Notes} that hold outcomes. */
public final class OutcomeNotes {
    private static final String PREFIX = "outcome/";

    private OutcomeNotes() {}

    static String idOf(int shard, long position) {
        return PREFIX + shard + "/" + position;
    }

    /** Whether a note is the outcome of a write below this position. */
    public static boolean isBelow(String id, long position) {
        return id.startsWith(PREFIX) && Long.parseLong(id, id.lastIndexOf('/') + 1, id.length(), 10) < position;
    }
}
