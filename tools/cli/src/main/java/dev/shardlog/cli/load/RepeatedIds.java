package dev.shardlog.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Notices rows that replace earlier ones, as when a product's variants share its id. It keeps 64 bits of each id's hash and its
 * line, in one array. When that may grow no more, it starts over and says so.
 */
final class RepeatedIds {
    private static final int FIRST_SLOTS = 1 << 10;
    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final long MOST_BYTES = 256 << 20;

    private final MessageDigest sha256 = Bytes.newSha256();
    private final long mostBytes;

    /** A hash and a line for each slot, by open addressing. The line of a free slot is 0. */
    private long[] table = new long[2 * FIRST_SLOTS];

    private int size;
    private int forgotAfter;
    private long repeats;
    private String example = "";

    RepeatedIds() {
        this(Math.min(MOST_BYTES, Runtime.getRuntime().maxMemory() / 8));
    }

    RepeatedIds(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** @param line counts from 1 */
    void observe(String id, long line) {
        long earlier = put(hashOf(id), line);
        if (earlier != 0 && repeats++ == 0) {
            example = "line " + line + " has the id of line " + earlier + ", '" + id + "'";
        }
        count(earlier);
    }

    /** In place of {@link #observe}: whether an id comes with the label that it first had. */
    boolean keeps(String id, String label) {
        long mark = hashOf(label) | 1;
        long earlier = put(hashOf(id), mark);
        count(earlier);
        if (earlier == 0 || earlier == mark) {
            return true;
        }
        put(hashOf(id), earlier);
        return false;
    }

    private long hashOf(String text) {
        return Bytes.getLong(sha256.digest(text.getBytes(UTF_8)), 0);
    }

    private void count(long earlier) {
        if (earlier == 0 && ++size > slots() / 4 * 3) {
            makeRoom();
        }
    }

    private int slots() {
        return table.length / 2;
    }

    /** Returns the line that the hash had, or 0. */
    private long put(long hash, long line) {
        int slot = Math.floorMod(hash, slots());
        while (table[2 * slot + 1] != 0 && table[2 * slot] != hash) {
            slot = (slot + 1) % slots();
        }
        long earlier = table[2 * slot + 1];
        table[2 * slot] = hash;
        table[2 * slot + 1] = line;
        return earlier;
    }

    private void makeRoom() {
        if (2L * slots() * SLOT_BYTES > mostBytes) {
            Arrays.fill(table, 0);
            forgotAfter = size;
            size = 0;
            return;
        }
        long[] old = table;
        table = new long[2 * old.length];
        for (int at = 0; at < old.length; at += 2) {
            if (old[at + 1] != 0) {
                put(old[at], old[at + 1]);
            }
        }
    }

    List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (repeats > 0) {
            notes.add("at least " + repeats + " of the rows replaced an earlier one: " + example
                    + "; --id-field names another field");
        }
        if (forgotAfter > 0) {
            notes.add("ids were compared only within runs of " + forgotAfter
                    + ", so a row may have replaced one far above it");
        }
        return notes;
    }
}
