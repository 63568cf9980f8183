package dev.shardlog.objectlog.format;

import dev.shardlog.loglet.SegmentId;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names in the bucket. Numbers are fixed-width hexadecimal, so keys sort as their numbers do.
 *
 * <pre>
 * log/shared/INCARNATION/o-SEQUENCE     a shared object
 * log/shared/INCARNATION/d-FIRST-LAST   a directory: the tables of shared objects in that range of sequences
 * log/shared/INCARNATION/w-NUMBER       one object of a window. Blocks only move to later keys, so no listing skips them
 * log/packs/SHARD/STOP-START-NONCE-INCARNATION
 *                                       a pack; STOP and START are each EPOCH-NUMBER-OFFSET. Before 0.4.0 it named no incarnation
 * brokers/SHARD/STOP-START-NONCE-0      a spare pack, of one segment that was written to brokers
 * pack-names/SHARD/EPOCH-NUMBER-RUN-COUNT
 *                                       the key of a spare pack. A run counts from 0 for each segment
 * log/mark                              put before spare packs replace a segment, so that the bucket counts as holding new data
 * fences/INCARNATION                    never deleted
 * copied/INCARNATION                    how far its open segments were stored when the bucket was moved; never deleted
 * probe                                 put by a stalled service, to learn that the store is back
 * </pre>
 */
public final class Keys {
    public static final String LOG = "log/shared/";
    public static final String PACKS = "log/packs/";
    public static final String SPARES = "brokers/";
    public static final String PACK_NAMES = "pack-names/";

    /** No run has this incarnation. A segment that is placed with it is read from its spare packs. */
    public static final long SPARE = 0;

    public static final String PROBE = "probe";
    public static final String MARK = "log/mark";

    private static final HexFormat HEX = HexFormat.of();
    private static final String INT = "([0-7][0-9a-f]{7})";
    private static final String LONG = "([0-9a-f]{16})";
    private static final Pattern SHARED = Pattern.compile(LOG + LONG + "/o-" + LONG);
    private static final Pattern WINDOW = Pattern.compile(LOG + LONG + "/w-" + LONG);
    private static final Pattern DIRECTORY = Pattern.compile(LOG + LONG + "/d-" + LONG + "-" + LONG);
    private static final Pattern ANY_LOG = Pattern.compile(LOG + LONG + "/.*");
    private static final Pattern PACK = Pattern.compile("(?:" + PACKS + "|" + SPARES + ")" + INT + "/"
            + String.join("-", INT, INT, LONG, INT, INT, LONG, LONG) + "(?:-" + LONG + ")?");

    private static final Pattern PACK_NAME =
            Pattern.compile(PACK_NAMES + INT + "/" + String.join("-", INT, INT, LONG, INT));

    private Keys() {}

    /** The names of spare packs that one run has filed under one segment. */
    public record NameRow(SegmentId segment, long run) {
        public String key(int count) {
            return packs(PACK_NAMES, segment.shard()) + point(segment, run) + "-" + HEX.toHexDigits(count);
        }
    }

    /** One place in such a row. */
    public record PackName(NameRow row, int count) {}

    /** A directory, with the inclusive range of sequences that it may describe. */
    public record Directory(String key, long first, long last) {}

    /** A pack. It holds nothing before {@code offset} of {@code first}, nor from {@code next} of {@code last} on. */
    public record Pack(String key, SegmentId first, long offset, SegmentId last, long next, OptionalLong incarnation) {
        /** A cluster that goes on from old metadata uses segment ids again, but never incarnations. */
        public boolean mayBeOf(long wanted) {
            return incarnation.orElse(wanted) == wanted;
        }

        public boolean mayHold(SegmentId segment, long at) {
            int fromFirst = segment.compareTo(first);
            int fromLast = segment.compareTo(last);
            return (fromFirst > 0 || (fromFirst == 0 && at >= offset))
                    && (fromLast < 0 || (fromLast == 0 && at < next));
        }
    }

    public static String fence(long incarnation) {
        return "fences/" + HEX.toHexDigits(incarnation);
    }

    public static String copied(long incarnation) {
        return "copied/" + HEX.toHexDigits(incarnation);
    }

    public static String log(long incarnation) {
        return LOG + HEX.toHexDigits(incarnation) + "/";
    }

    public static String shared(long incarnation, long sequence) {
        return log(incarnation) + "o-" + HEX.toHexDigits(sequence);
    }

    public static String window(long incarnation, long number) {
        return windows(incarnation) + HEX.toHexDigits(number);
    }

    public static String windows(long incarnation) {
        return log(incarnation) + "w-";
    }

    public static Directory directory(long incarnation, long first, long last) {
        return new Directory(
                log(incarnation) + "d-" + HEX.toHexDigits(first) + "-" + HEX.toHexDigits(last), first, last);
    }

    public static String packs(int shard) {
        return packs(PACKS, shard);
    }

    /** @param root {@link #PACKS} or {@link #SPARES} */
    public static String packs(String root, int shard) {
        return root + HEX.toHexDigits(shard) + "/";
    }

    /** Where an incarnation's packs are. */
    public static String rootOf(long incarnation) {
        return incarnation == SPARE ? SPARES : PACKS;
    }

    /** Starts the keys of the packs that end with a drain's copy, which has epoch 0. */
    public static String packsOfCopies(int shard) {
        return packs(shard) + HEX.toHexDigits(0) + "-";
    }

    public static boolean isCopy(SegmentId segment) {
        return segment.epoch() == 0;
    }

    /** Starts the keys of a segment's spare packs. */
    public static String sparesOf(SegmentId segment) {
        return packs(SPARES, segment.shard()) + HEX.toHexDigits(segment.epoch()) + "-"
                + HEX.toHexDigits(segment.number()) + "-";
    }

    /** The table's sequence is a nonce, since two services may pack the same range differently. */
    public static String pack(Table table, long incarnation) {
        Table.Run first = table.runs().getFirst();
        Table.Run last = table.runs().getLast();
        return packs(rootOf(incarnation), last.segment().shard()) + point(last.segment(), last.next()) + "-"
                + point(first.segment(), first.offset()) + "-" + HEX.toHexDigits(table.sequence()) + "-"
                + HEX.toHexDigits(incarnation);
    }

    /** Sorts after the packs that stop at or before an offset, and before the others. */
    public static String packsUpTo(SegmentId segment, long offset) {
        return packsUpTo(PACKS, segment, offset);
    }

    public static String packsUpTo(String root, SegmentId segment, long offset) {
        return past(packs(root, segment.shard()) + point(segment, offset));
    }

    /** Sorts after every key of ours that starts with the prefix. */
    public static String past(String prefix) {
        return prefix + "~";
    }

    public static OptionalLong parseIncarnation(String key) {
        Matcher match = ANY_LOG.matcher(key);
        return match.matches() ? OptionalLong.of(number(match, 1)) : OptionalLong.empty();
    }

    public static OptionalLong parseSequence(String key) {
        Matcher match = SHARED.matcher(key);
        return match.matches() ? OptionalLong.of(number(match, 2)) : OptionalLong.empty();
    }

    public static OptionalLong parseWindow(String key) {
        Matcher match = WINDOW.matcher(key);
        return match.matches() ? OptionalLong.of(number(match, 2)) : OptionalLong.empty();
    }

    public static Optional<Directory> parseDirectory(String key) {
        Matcher match = DIRECTORY.matcher(key);
        return match.matches() && number(match, 2) <= number(match, 3)
                ? Optional.of(new Directory(key, number(match, 2), number(match, 3)))
                : Optional.empty();
    }

    public static Optional<PackName> parsePackName(String key) {
        Matcher match = PACK_NAME.matcher(key);
        return match.matches()
                ? Optional.of(new PackName(new NameRow(segment(match, 2), number(match, 4)), (int) number(match, 5)))
                : Optional.empty();
    }

    public static Optional<Pack> parsePack(String key) {
        Matcher match = PACK.matcher(key);
        return match.matches()
                ? Optional.of(new Pack(
                        key,
                        segment(match, 5),
                        number(match, 7),
                        segment(match, 2),
                        number(match, 4),
                        match.group(9) == null ? OptionalLong.empty() : OptionalLong.of(number(match, 9))))
                : Optional.empty();
    }

    private static String point(SegmentId segment, long offset) {
        return HEX.toHexDigits(segment.epoch()) + "-" + HEX.toHexDigits(segment.number()) + "-"
                + HEX.toHexDigits(offset);
    }

    private static SegmentId segment(Matcher match, int group) {
        return new SegmentId((int) number(match, 1), (int) number(match, group), (int) number(match, group + 1));
    }

    private static long number(Matcher match, int group) {
        return HexFormat.fromHexDigitsToLong(match.group(group));
    }
}
