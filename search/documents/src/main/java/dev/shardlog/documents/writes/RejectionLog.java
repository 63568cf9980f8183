package dev.shardlog.documents.writes;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's acknowledged writes that were not applied, for as long as the log keeps them and their index is not deleted.
 * They are {@link Notes}, in pages that each name the one before, so they are committed and rebuilt with the documents.
 */
public final class RejectionLog {
    /** @param onlyScope null if the page has several, or none */
    private record Summary(long count, @Nullable String onlyScope) {
        static Summary of(RejectionPage page) {
            List<String> scopes = page.groups().stream()
                    .map(RejectionPage.Group::scope)
                    .distinct()
                    .toList();
            return new Summary(page.count(0, index -> true), scopes.size() == 1 ? scopes.getFirst() : null);
        }
    }

    private final Notes notes;
    /** Of every page but the newest, by number. */
    private final NavigableMap<Long, Summary> older = new TreeMap<>();

    private @Nullable RejectionPage newest;
    private boolean unsaved;
    private long trimmedTo;

    RejectionLog(Notes notes) throws IOException {
        this.notes = notes;
        this.newest = read(idOf("newest"));
        RejectionPage page = newest == null ? null : read(idOf(newest.previous()));
        for (; page != null; page = read(idOf(page.previous()))) {
            older.put(page.number(), Summary.of(page));
        }
    }

    void add(long position, String scope, String id, String reason) throws IOException {
        long number = position / RejectionPage.POSITIONS;
        RejectionPage page = newest;
        if (page == null) {
            page = RejectionPage.empty(number, -1, RejectionPage.EXAMPLES);
        } else if (page.number() != number) {
            Summary summary = store(page);
            boolean badFeed = page.number() == number - 1 && summary.count() > RejectionPage.EXAMPLES;
            page = RejectionPage.empty(number, page.number(), badFeed ? 0 : RejectionPage.EXAMPLES);
        }
        page.add(position, scope, id, reason);
        newest = page;
        unsaved = true;
    }

    /** Call before the documents are committed. */
    void save() throws IOException {
        if (unsaved) {
            notes.keep(idOf("newest"), newest == null ? null : Wire.encode(newest));
            unsaved = false;
        }
    }

    /** Forgets those of an index that has been deleted, since a replica that replays the log may find no mapping for it. */
    void forget(String scope) throws IOException {
        for (Map.Entry<Long, Summary> summary : List.copyOf(older.entrySet())) {
            String only = summary.getValue().onlyScope();
            if (summary.getValue().count() > 0 && (only == null || only.equals(scope))) {
                RejectionPage page = page(summary.getKey());
                if (page.forget(scope)) {
                    var _ = store(page);
                }
            }
        }
        unsaved |= newest != null && newest.forget(scope);
    }

    /** Forgets those below the oldest position that the log keeps, in the notes too. */
    public void trim(long head) throws IOException {
        if (head == trimmedTo && !unsaved) {
            return;
        }
        trimmedTo = head;
        long first = head / RejectionPage.POSITIONS;
        for (long number : older.headMap(first).keySet()) {
            notes.keep(idOf(number), null);
        }
        older.headMap(first).clear();
        RejectionPage oldest = older.containsKey(first) ? page(first) : null;
        if (oldest != null && oldest.forgetBelow(head)) {
            var _ = store(oldest);
        }
        if (newest != null && (newest.number() < first || newest.forgetBelow(head))) {
            newest = newest.number() < first ? null : newest;
            unsaved = true;
            save();
        }
    }

    /** How many lie at or after a position. {@code indexes} chooses by name, and null stands for all. */
    public long count(long from, @Nullable Predicate<String> indexes) throws IOException {
        Predicate<String> chosen = indexes == null ? index -> true : indexes;
        long count = newest == null ? 0 : newest.count(from, chosen);
        for (Map.Entry<Long, Summary> entry :
                older.tailMap(from / RejectionPage.POSITIONS).entrySet()) {
            Summary summary = entry.getValue();
            boolean whole = entry.getKey() * RejectionPage.POSITIONS >= from;
            if (mayHold(summary, chosen)) {
                count += whole && (indexes == null || summary.onlyScope() != null)
                        ? summary.count()
                        : page(entry.getKey()).count(from, chosen);
            }
        }
        return count;
    }

    /** The first {@code limit} at or after a position. */
    public List<Rejection> list(long from, Predicate<String> indexes, int limit) throws IOException {
        List<Rejection> found = new ArrayList<>();
        for (Map.Entry<Long, Summary> entry :
                older.tailMap(from / RejectionPage.POSITIONS).entrySet()) {
            if (found.size() < limit && mayHold(entry.getValue(), indexes)) {
                found.addAll(page(entry.getKey()).list(notes.shard(), from, indexes));
            }
        }
        if (found.size() < limit && newest != null) {
            found.addAll(newest.list(notes.shard(), from, indexes));
        }
        return List.copyOf(found.subList(0, Math.min(limit, found.size())));
    }

    private static boolean mayHold(Summary summary, Predicate<String> indexes) {
        return summary.count() > 0 && (summary.onlyScope() == null || indexes.test(Names.nameOf(summary.onlyScope())));
    }

    private Summary store(RejectionPage page) throws IOException {
        notes.keep(idOf(page.number()), Wire.encode(page));
        Summary summary = Summary.of(page);
        older.put(page.number(), summary);
        return summary;
    }

    private RejectionPage page(long number) throws IOException {
        return requireNonNull(read(idOf(number)));
    }

    private @Nullable RejectionPage read(String id) throws IOException {
        byte[] bytes = notes.read(id);
        return bytes == null ? null : Wire.decode(bytes, RejectionPage.class);
    }

    private String idOf(Object page) {
        return "rejected/" + notes.shard() + "/" + page;
    }
}
