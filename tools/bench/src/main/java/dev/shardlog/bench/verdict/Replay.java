package dev.shardlog.bench.verdict;

import static java.util.Objects.requireNonNull;

import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.ToLongBiFunction;

/**
 * Applies one shard's log to a model of its documents, and judges gets against the states that it passes through.
 *
 * <p>It never runs ahead of the acknowledgements, so a get that begins now finds it at or before the oldest state that
 * the get may return. Any thread may call.
 */
public final class Replay {
    /** A state of a document, which first held after this many of the run's writes. */
    private record State(long since, long fingerprint) {}

    private record Step(long position, Op op, String id, HashedDocument doc) {}

    /** A get, from its call until the replay has passed every state that it could have seen. */
    public static final class Get {
        private final String id;
        /** Every write below this position was acknowledged before the call. */
        private final long oldest;

        private final List<State> states = new ArrayList<>();
        private long since;
        /** How many writes had been sent when it returned. */
        private long newest = Long.MAX_VALUE;

        private long answer;
        private Runnable ifFresh = () -> {};

        private Get(String id, long oldest) {
            this.id = id;
            this.oldest = oldest;
        }
    }

    private static final byte[] NO_FIELDS = {'{', '}'};

    private final Ledger ledger;
    private final Verdict verdict;
    private final Map<String, HashedDocument> documents = new HashMap<>();
    private final Deque<Step> ahead = new ArrayDeque<>();
    private final Map<String, List<Get>> gets = new HashMap<>();
    private long applied;

    public Replay(Ledger ledger, Verdict verdict) {
        this.ledger = ledger;
        this.verdict = verdict;
    }

    /** Takes the next records of the log. {@code texts} says what to keep of each field's string. */
    public void accept(List<Seen> records, ToLongBiFunction<String, String> texts) {
        List<Step> steps = new ArrayList<>(records.size());
        for (Seen record : records) {
            Write write = record.write();
            byte[] doc = write.op() == Op.DELETE ? NO_FIELDS : write.doc();
            steps.add(new Step(
                    record.position(),
                    write.op(),
                    write.id(),
                    write.op().isNested() ? HashedDocument.parseVariantChange(doc) : HashedDocument.parse(doc, texts)));
        }
        synchronized (this) {
            ahead.addAll(steps);
            advance(ledger.ackedEnd());
            judge(applied);
        }
    }

    public synchronized Get calling(String id) {
        Get get = new Get(id, ledger.ackedEnd());
        gets.computeIfAbsent(id, absent -> new ArrayList<>()).add(get);
        return get;
    }

    /** {@code ifFresh} is run once the answer has been judged right. */
    public synchronized void returned(Get get, long fingerprint, Runnable ifFresh) {
        get.ifFresh = ifFresh;
        get.newest = ledger.sentWrites();
        get.answer = fingerprint;
    }

    public synchronized void failed(Get get) {
        requireNonNull(gets.get(get.id)).remove(get);
    }

    /** Applies the rest of the log, judges the remaining gets, and returns each document's fingerprint. */
    public synchronized Map<String, Long> close() {
        advance(Long.MAX_VALUE);
        judge(Long.MAX_VALUE - 1);
        Map<String, Long> fingerprints = new HashMap<>();
        documents.forEach((id, document) -> fingerprints.put(id, document.fingerprint()));
        return fingerprints;
    }

    /** How many documents have a number above 0 in this field. */
    public synchronized long countPositive(String field) {
        return documents.values().stream()
                .filter(document -> document.number(field.hashCode()) > 0)
                .count();
    }

    synchronized void forEach(BiConsumer<String, HashedDocument> action) {
        documents.forEach(action);
    }

    private void advance(long limit) {
        while (!ahead.isEmpty() && ahead.getFirst().position() < limit) {
            Step step = ahead.removeFirst();
            for (Get get : gets.getOrDefault(step.id(), List.of())) {
                if (step.position() >= get.oldest) {
                    get.states.add(new State(get.since, fingerprint(step.id())));
                    get.since = applied + 1;
                }
            }
            apply(step);
            applied++;
        }
    }

    private void apply(Step step) {
        switch (step.op()) {
            case UPSERT -> {
                HashedDocument old = documents.get(step.id());
                if (old == null || !old.overwriteWith(step.doc())) {
                    documents.put(step.id(), step.doc());
                }
            }
            case DELETE -> documents.remove(step.id());
            case DROP -> documents.clear();
            case CLAIM -> {}
            case SET -> Optional.ofNullable(documents.get(step.id())).ifPresent(old -> old.set(step.doc()));
            case ADD -> Optional.ofNullable(documents.get(step.id())).ifPresent(old -> old.add(step.doc()));
            case SET_NESTED, ADD_NESTED ->
                Optional.ofNullable(documents.get(step.id()))
                        .ifPresent(
                                old -> old.changeVariant(step.doc(), step.op().adds()));
        }
    }

    private void judge(long reached) {
        gets.values().removeIf(waiting -> {
            waiting.stream().filter(get -> get.newest <= reached).forEach(this::judge);
            waiting.removeIf(get -> get.newest <= reached);
            return waiting.isEmpty();
        });
    }

    private void judge(Get get) {
        get.states.add(new State(get.since, fingerprint(get.id)));
        boolean fresh =
                get.states.stream().anyMatch(state -> state.since() <= get.newest && state.fingerprint() == get.answer);
        if (fresh) {
            get.ifFresh.run();
        }
        verdict.check(
                Promise.GETS_ARE_FRESH,
                fresh,
                () -> "a get of " + get.id + " returned "
                        + (get.answer == HashedDocument.ABSENT ? "nothing" : "a document")
                        + ", which matches no state that the log had during the call, from position " + get.oldest);
    }

    private long fingerprint(String id) {
        HashedDocument document = documents.get(id);
        return document == null ? HashedDocument.ABSENT : document.fingerprint();
    }
}
