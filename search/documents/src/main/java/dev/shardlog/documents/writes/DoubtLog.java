package dev.shardlog.documents.writes;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's documents whose state had to be guessed after an upgrade, for the operator to check. They are {@link Notes} that each
 * name the one before, and they outlast the log. Those of {@link EarlierVerdicts} have a chain of their own, which 0.7.0 does not read.
 */
public final class DoubtLog {
    /** It is stored, so add new ones at the end. */
    public enum Cause {
        SETTLED("a later write has shown what happened"),
        CONDITION_FAILED("its condition fails now, but release 0.2.0 may have applied it"),
        ONE_COPY("a replica of release 0.2.0 lacked this document, so it may have been deleted"),
        COPIES_DIFFER("replicas of release 0.2.0 had different states of this document, and the later one was kept"),
        @Since(6)
        EARLIER_MAPPING("it is applied, but release 0.5.0 or earlier refused it if the present mapping came first"),
        @Since(6)
        EARLIER_MAPPING_AND_MORE(EARLIER_MAPPING.reason + "; this shard lists no more such writes");

        private final String reason;

        Cause(String reason) {
            this.reason = reason;
        }
    }

    /** @param previous the position of the one that was added before it, or -1 */
    record Doubt(long position, long previous, String scope, String id, Cause cause) {}

    /** A feed may have put the same doubt on every write. */
    static final int MOST_GUESSES = 1000;

    private final Notes notes;
    private final Documents documents;
    private final String chain;

    DoubtLog(Notes notes, Documents documents) {
        this(notes, documents, "doubt/");
    }

    private DoubtLog(Notes notes, Documents documents, String chain) {
        this.chain = chain;
        this.notes = notes;
        this.documents = documents;
    }

    public static DoubtLog of(Documents documents, int shard) {
        return new Notes(documents, shard, 0).doubts();
    }

    /** Returns false, and changes nothing, if the write at this position is on record. */
    public boolean add(long position, String scope, String id, Cause cause) throws IOException {
        if (at(position) != null) {
            return false;
        }
        notes.keep(idOf(position), Wire.encode(new Doubt(position, newest(), scope, id, cause)));
        notes.keep(idOf("newest"), Wire.encode(position));
        return true;
    }

    /** For a write that is applied because an earlier mapping takes it. */
    void addGuess(long position, String scope, String id) throws IOException {
        DoubtLog guesses = guesses();
        byte[] note = notes.read(guesses.idOf("count"));
        long count = (note == null ? 0 : Wire.decode(note, Long.class)) + 1;
        Cause cause = count < MOST_GUESSES ? Cause.EARLIER_MAPPING : Cause.EARLIER_MAPPING_AND_MORE;
        if (count <= MOST_GUESSES && guesses.add(position, scope, id, cause)) {
            notes.keep(guesses.idOf("count"), Wire.encode(count));
        }
    }

    private DoubtLog guesses() {
        return new DoubtLog(notes, documents, "guess/");
    }

    /** Adds those of another copy that lie below a position. Returns whether any was new. */
    public boolean addAll(DoubtLog other, long below) throws IOException {
        boolean added = false;
        for (Doubt doubt : other.unsettled()) {
            if (doubt.position < below) {
                added |= add(doubt.position, doubt.scope, doubt.id, doubt.cause);
            }
        }
        return added;
    }

    void settle(long position) throws IOException {
        Doubt doubt = at(position);
        if (doubt != null) {
            notes.keep(
                    idOf(position),
                    Wire.encode(new Doubt(position, doubt.previous, doubt.scope, doubt.id, Cause.SETTLED)));
        }
    }

    /** By position. It leaves out deleted indexes, and documents that may have been deleted and now are. */
    public List<Rejection> list(Predicate<String> indexes) throws IOException {
        List<Rejection> found = new ArrayList<>();
        for (Doubt doubt : Stream.concat(unsettled().stream(), guesses().unsettled().stream())
                .toList()) {
            String index = Names.nameOf(doubt.scope);
            if (indexes.test(index)
                    && doubt.scope.equals(notes.scopeOf(index))
                    && (doubt.cause != Cause.ONE_COPY || documents.locate(doubt.scope, doubt.id) != null)) {
                found.add(new Rejection(notes.shard(), doubt.position, index, doubt.id, doubt.cause.reason));
            }
        }
        found.sort(Comparator.comparingLong(Rejection::position));
        return found;
    }

    private List<Doubt> unsettled() throws IOException {
        List<Doubt> found = new ArrayList<>();
        long position = newest();
        while (position >= 0) {
            Doubt doubt = requireNonNull(at(position));
            if (doubt.cause != Cause.SETTLED) {
                found.add(doubt);
            }
            position = doubt.previous;
        }
        return found;
    }

    private long newest() throws IOException {
        byte[] note = notes.read(idOf("newest"));
        return note == null ? -1 : Wire.decode(note, Long.class);
    }

    private @Nullable Doubt at(long position) throws IOException {
        byte[] note = notes.read(idOf(position));
        return note == null ? null : Wire.decode(note, Doubt.class);
    }

    private String idOf(Object entry) {
        return chain + notes.shard() + "/" + entry;
    }
}
