package dev.shardlog.objectlog.catalog;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.catalog.Watermark.Span;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One incarnation's {@link Watermark} in the metadata. Any service may replace it, if it has seen the last. */
public final class WatermarkRecord {
    private final Registry registry;
    private final ObjectIndex catalog;
    private byte[] note = new byte[0];
    private Watermark decoded = Watermark.decode(note);

    private byte[] watchedNote = note;
    private long changedAtNs;

    WatermarkRecord(Registry registry, ObjectIndex catalog) {
        this.registry = registry;
        this.catalog = catalog;
    }

    /** As this service last heard. */
    public Watermark get() {
        byte[] now = registry.note(catalog.incarnation());
        if (!Arrays.equals(now, note)) {
            decoded = Watermark.decode(now);
            note = now;
        }
        return decoded;
    }

    /** Whether a call of this method has seen it change in so long. */
    boolean hasChangedWithin(Loop loop, Duration period) {
        byte[] now = registry.note(catalog.incarnation());
        if (!Arrays.equals(now, watchedNote)) {
            watchedNote = now;
            changedAtNs = loop.nowNs();
        }
        return now.length > 0 && !loop.hasElapsed(changedAtNs, period);
    }

    /** The catalog must have every confirmed object from where {@link #get} searches to where the new one will. */
    CompletableFuture<Done> raiseTo(long sequence) {
        Watermark old = get();
        Stream<Span> spans = Stream.concat(
                old.spans().stream(),
                catalog.segments().stream().filter(this::isOpen).flatMap(catalog::spans));
        Watermark next = new Watermark(
                Math.max(old.sequence(), sequence),
                Math.max(old.settled(), catalog.settled()),
                Watermark.merge(spans.filter(span -> isOpen(span.segment()))));
        return next.equals(old) ? Done.now() : registry.replaceNote(catalog.incarnation(), note, next.encode());
    }

    /** Adds the catalog's spans, and drops those of segments that have ended. */
    public CompletableFuture<Done> updateSpans() {
        return raiseTo(0);
    }

    /** Whether it has spans, and all their segments have ended. */
    public boolean hasOnlySpentSpans() {
        return !get().spans().isEmpty() && get().spans().stream().noneMatch(span -> isOpen(span.segment()));
    }

    private boolean isOpen(SegmentId segment) {
        return registry.fate(segment) instanceof Fate.Open;
    }
}
