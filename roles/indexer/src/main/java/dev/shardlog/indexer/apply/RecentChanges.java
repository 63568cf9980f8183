package dev.shardlog.indexer.apply;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Documents;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.documents.writes.StoredDocument;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.ChangeMessages;
import dev.shardlog.query.messages.ChangeMessages.Change;
import dev.shardlog.query.messages.ChangeMessages.Declined;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies writes, and keeps what the latest of them did. That follows from the documents before and after, so every copy tells the
 * same of a position. It is for the thread that applies.
 */
public final class RecentChanges {
    /** A page ends once its changes are this large. */
    public static final int PAGE_BYTES = 1 << 20;

    private static final int CHANGE_BYTES = 200;

    /** What is kept of a position: one of the two. */
    private record Entry(@Nullable Change change, @Nullable Declined declined) {}

    /** It has every change of a shard from {@code since} up to {@code next}. */
    private static final class Span {
        final NavigableMap<Long, Entry> changes = new TreeMap<>();
        long since;
        long next;
    }

    private final Documents documents;
    private final long mostBytes;
    private final Map<Integer, Span> shards = new HashMap<>();

    /** The span of each change that is kept, oldest first. */
    private final ArrayDeque<Span> order = new ArrayDeque<>();

    private volatile long bytes;
    private long addedBytes;

    public RecentChanges(Documents documents, long mostBytes) {
        this.documents = documents;
        this.mostBytes = mostBytes;
    }

    /** As {@link Effects.ShardEffects#apply}. It tells nothing of the position of a forgotten write. */
    public @Nullable Outcome apply(Effects.ShardEffects effects, Notes notes, int shard, LogRecord record)
            throws IOException {
        Write write = record.write();
        if (effects.isForgotten(write)) {
            return effects.apply(record);
        }
        String scope = notes.scopeOf(write.index());
        StoredDocument old = scope != null && write.op().isForDocument() ? documents.locate(scope, write.id()) : null;
        long oldVersion = old == null ? -1 : old.version();
        Outcome outcome = effects.apply(record);
        if (outcome != null) {
            Change change = scope == null ? null : changeBy(record, outcome, notes, scope, oldVersion);
            Declined declined = outcome.declines(write.op()) && !Conditions.asksNothing(write)
                    ? new Declined(record.position(), outcome.kind())
                    : null;
            keep(shard, record.position(), change == null && declined == null ? null : new Entry(change, declined));
        }
        return outcome;
    }

    private @Nullable Change changeBy(LogRecord record, Outcome outcome, Notes notes, String scope, long oldVersion)
            throws IOException {
        Write write = record.write();
        if (!write.op().isForDocument()) {
            return scope.equals(notes.scopeOf(write.index()))
                    ? null
                    : new Change(record.position(), write.index(), null, 0, null);
        }
        StoredDocument now = documents.locate(scope, write.id());
        if (now != null) {
            return now.seqNo() == record.position()
                    ? new Change(
                            record.position(),
                            write.index(),
                            write.id(),
                            now.version(),
                            now.whole().source())
                    : null;
        }
        long version = outcome.kind() == Outcome.Kind.DELETED ? outcome.version() : oldVersion + 1;
        return oldVersion < 0 ? null : new Change(record.position(), write.index(), write.id(), version, null);
    }

    private void keep(int shard, long position, @Nullable Entry change) {
        Span span = shards.computeIfAbsent(shard, first -> new Span());
        span.since = span.next == position ? span.since : position;
        span.next = position + 1;
        long held = bytes;
        if (change != null) {
            span.changes.put(position, change);
            order.addLast(span);
            held += bytesOf(change);
            addedBytes += bytesOf(change);
        }
        while (held > mostBytes) {
            Span oldest = order.removeFirst();
            Map.Entry<Long, Entry> dropped = oldest.changes.pollFirstEntry();
            oldest.since = Math.max(oldest.since, dropped.getKey() + 1);
            held -= bytesOf(dropped.getValue());
        }
        bytes = held;
    }

    private static long bytesOf(Entry entry) {
        Change change = entry.change();
        if (change == null) {
            return CHANGE_BYTES;
        }
        String id = change.id();
        byte[] doc = change.doc();
        return (long) CHANGE_BYTES
                + change.index().length()
                + (id == null ? 0 : id.length())
                + (doc == null ? 0 : doc.length);
    }

    private boolean has(int shard, long position) {
        Span span = shards.get(shard);
        return span != null && span.since <= position && position < span.next;
    }

    /** An empty page that goes on at {@code from}, unless it {@link #has} that position. */
    public ChangeMessages.Page page(String indexer, ChangeMessages.Read asked) {
        if (!has(asked.shard(), asked.from())) {
            return ChangeMessages.Page.none(indexer, asked);
        }
        List<Change> changes = new ArrayList<>();
        List<Declined> declined = new ArrayList<>();
        Span span = requireNonNull(shards.get(asked.shard()));
        long pageBytes = 0;
        for (Map.Entry<Long, Entry> each :
                span.changes.subMap(asked.from(), asked.until()).entrySet()) {
            if (pageBytes >= PAGE_BYTES) {
                return new ChangeMessages.Page(indexer, changes, declined, each.getKey());
            }
            Optional.ofNullable(each.getValue().change()).ifPresent(changes::add);
            Optional.ofNullable(each.getValue().declined()).ifPresent(declined::add);
            pageBytes += bytesOf(each.getValue());
        }
        return new ChangeMessages.Page(indexer, changes, declined, Math.min(span.next, asked.until()));
    }

    /** The size of all the changes that it has had. */
    public long addedBytes() {
        return addedBytes;
    }

    /** Any thread may call. */
    public long bytes() {
        return bytes;
    }
}
