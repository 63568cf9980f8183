package dev.shardlog.objectlog.catalog;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a search for one incarnation's unlisted objects starts. The metadata holds it, since a listing may show an old
 * one. Four rules let a sealer find every tail, whatever listings leave out:
 *
 * <ol>
 *   <li>An upload starts only within {@link #STRIDE} of an object that is stored, so no gap is wider than that, unless
 *       cleanup made it.
 *   <li>Cleanup deletes objects only below the watermark, so its gaps all lie there.
 *   <li>The watermark says what open segments have in objects that lie more than {@link #STRAGGLERS} below it. That can
 *       be known, since an upload that so many others have overtaken confirms nothing.
 *   <li>A shared object gives way to a window only when the watermark says what open segments have in it.
 * </ol>
 *
 * <pre>
 * 0         1          9         17
 * | version | sequence | settled | spans |
 *
 * 0       4       8        12       20     28
 * | shard | epoch | number | offset | next |
 * </pre>
 *
 * @param settled the spans have whatever objects below this sequence have confirmed, or will. Version 1 lacks it
 * @param spans about one for each open segment, in order. A sealer that does not find where they end waits
 */
public record Watermark(long sequence, long settled, List<Span> spans) {
    public static final int STRIDE = 32;
    public static final int STRAGGLERS = 128;

    private static final byte VERSION = 2;
    private static final int FIXED_BYTES = 17;
    private static final int SPAN_BYTES = 28;
    private static final Comparator<Span> ORDER =
            Comparator.comparing(Span::segment).thenComparingLong(Span::offset);

    /** Blocks that are known to have been stored, from {@code offset} up to {@code next}. */
    public record Span(SegmentId segment, long offset, long next) {}

    /** The same blocks in the fewest spans, in order. */
    static List<Span> merge(Stream<Span> spans) {
        List<Span> merged = new ArrayList<>();
        for (Span span : spans.sorted(ORDER).toList()) {
            Span last = merged.isEmpty() ? null : merged.getLast();
            if (last != null && last.segment().equals(span.segment()) && span.offset() <= last.next()) {
                merged.set(
                        merged.size() - 1, new Span(last.segment(), last.offset(), Math.max(last.next(), span.next())));
            } else {
                merged.add(span);
            }
        }
        return merged;
    }

    /** A search asks for no object below this sequence. */
    long searchFrom() {
        return Math.max(0, sequence - STRAGGLERS);
    }

    /** No object below this sequence can hold a confirmed block of an open segment that the spans lack. */
    long accountsBelow() {
        return Math.max(settled, searchFrom());
    }

    /** A sealer asks for no unlisted object below this sequence, unless it then lacks a block that the spans name. */
    long sealFrom() {
        return Math.min(sequence, accountsBelow());
    }

    /** The end of the prefix that has no gap, in the spans of a segment that are here or have been found. */
    long tail(SegmentId segment, Stream<Span> found) {
        return prefixOf(Stream.concat(spansOf(segment), found));
    }

    static long prefixOf(Stream<Span> ofOneSegment) {
        List<Span> all = merge(ofOneSegment);
        return all.isEmpty() || all.getFirst().offset() > 0 ? 0 : all.getFirst().next();
    }

    private Stream<Span> spansOf(SegmentId segment) {
        int first = -1 - Collections.binarySearch(spans, new Span(segment, -1, 0), ORDER);
        return spans.subList(first, spans.size()).stream()
                .takeWhile(span -> span.segment().equals(segment));
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + SPAN_BYTES * spans.size());
        out.put(VERSION).putLong(sequence).putLong(settled);
        for (Span span : spans) {
            SegmentId id = span.segment();
            out.putInt(id.shard())
                    .putInt(id.epoch())
                    .putInt(id.number())
                    .putLong(span.offset())
                    .putLong(span.next());
        }
        return out.array();
    }

    /** No bytes stand for the watermark that an incarnation starts with. */
    public static Watermark decode(byte[] note) {
        if (note.length == 0) {
            return new Watermark(0, 0, List.of());
        }
        ByteBuffer in = ByteBuffer.wrap(note);
        byte version = in.get();
        if (version < 1 || version > VERSION) {
            throw Failure.unknown("a watermark is of the unknown version " + note[0]);
        }
        long sequence = in.getLong();
        long settled = version == 1 ? 0 : in.getLong();
        List<Span> spans = new ArrayList<>();
        while (in.hasRemaining()) {
            spans.add(new Span(new SegmentId(in.getInt(), in.getInt(), in.getInt()), in.getLong(), in.getLong()));
        }
        return new Watermark(sequence, settled, spans);
    }
}
