package dev.shardlog.indexer.claims;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.FieldClaims;
import dev.shardlog.indexer.claims.ClaimMessages.Question;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What has been read of one partition's unapplied log, and the claims in it, by scope. It lives on a worker. */
final class ClaimLedger {
    private static final long MOST_BYTES = 1 << 20;
    private static final Duration SCOPES_KEPT = Duration.ofSeconds(10);

    /** How far a shard has been read, and a time that no later record of it precedes. */
    private record Cursor(long next, long orderMicros) {}

    /** Where each index first occurs in what has been read of a shard, so that a new scope need not read all that again. */
    private static final class Occurrences {
        /** By the hash of a name. Names that share a slot only begin earlier than they have to. */
        private final long[] firsts = new long[512];

        private Cursor end = new Cursor(0, Long.MIN_VALUE);

        Occurrences() {
            Arrays.fill(firsts, Long.MAX_VALUE);
        }

        void note(LogRecord record) {
            int slot = slotOf(record.write().index());
            firsts[slot] = Math.min(firsts[slot], record.position());
        }

        Cursor startOf(String name) {
            long first = firsts[slotOf(name)];
            return first < end.next() ? new Cursor(first, Long.MIN_VALUE) : end;
        }

        private int slotOf(String name) {
            return Math.floorMod(name.hashCode(), firsts.length);
        }
    }

    /** Each has claims of its own, so that an index with very many makes no other index's writes yield. */
    private final class Scope {
        final FieldClaims claims = new FieldClaims(MOST_BYTES);
        final Map<Integer, Cursor> cursors = new HashMap<>();
        Mapping mapping;
        long askedNs;

        /** Whether a write has claimed nothing because it did not fit. It may fit a later mapping. */
        boolean hasMisfit;

        Scope(Mapping mapping) {
            this.mapping = mapping;
        }

        void settle(Mapping latest) {
            boolean outdated = latest.version() != mapping.version()
                    && (hasMisfit || !latest.definition().isSameAs(mapping.definition()));
            mapping = latest;
            if (outdated || !claims.forgetSettled(latest, ClaimLedger.this::appliedOf)) {
                claims.clear();
                cursors.clear();
                hasMisfit = false;
            }
        }

        Cursor cursor(int shard) {
            Cursor cursor =
                    cursors.computeIfAbsent(shard, first -> occurrences(shard).startOf(mapping.name()));
            return new Cursor(Math.max(cursor.next(), appliedOf(shard)), cursor.orderMicros());
        }

        boolean lacks(int shard, long tail, long untilMicros) {
            Cursor cursor = cursor(shard);
            return cursor.next() < tail && cursor.orderMicros() <= Math.min(untilMicros, claims.horizonMicros());
        }
    }

    private final Mappings mappings;
    private final Map<String, Scope> scopes = new TreeMap<>();
    private final Map<Integer, Occurrences> occurrences = new HashMap<>();

    /** By shard, what some replica has applied. */
    private Map<Integer, Long> applied = Map.of();

    /** The scopes that the present pass reads for, and the version of the metadata that it began with. */
    private Set<String> watched = Set.of();

    private long version;

    ClaimLedger(Mappings mappings) {
        this.mappings = mappings;
    }

    /** Takes, by shard, what some replica has applied. It never falls. */
    void skipTo(Map<Integer, Long> reached) {
        applied = reached;
    }

    /** Begins a pass for these questions. Only here is anything forgotten, so every pass comes to an end. */
    void begin(ClusterState state, List<Question> questions, long nowNs) {
        version = state.version();
        watched = questions.stream()
                .flatMap(question -> question.subject().scopes().stream())
                .collect(Collectors.toSet());
        scopes.values().removeIf(scope -> nowNs - scope.askedNs > SCOPES_KEPT.toNanos());
        for (String name : watched) {
            Mapping mapping = mappings.find(state, name);
            if (mapping == null) {
                // The index has gone since the asker saw it, so the asker's proposal will conflict.
                scopes.remove(name);
            } else {
                Scope scope = scopes.computeIfAbsent(name, first -> new Scope(mapping));
                scope.settle(mapping);
                scope.askedNs = nowNs;
            }
        }
    }

    /** Keeps the pass's scopes for as long after its end as it would after a short pass. */
    void touch(long nowNs) {
        scopesOf(List.copyOf(watched)).forEach(scope -> scope.askedNs = nowNs);
    }

    /** Whether all that a question is about has been read. It need not be one of those that the pass began with. */
    boolean covers(Question question) {
        return question.subject().version() <= version
                && watched.containsAll(question.subject().scopes())
                && unread(List.of(question)).isEmpty();
    }

    /** By shard, the first position that the pass's questions still need. */
    Map<Integer, Long> unread(List<Question> questions) {
        Map<Integer, Long> from = new TreeMap<>();
        for (Question question : questions) {
            for (Scope scope : scopesOf(question.subject().scopes())) {
                question.tails().forEach((shard, tail) -> {
                    if (scope.lacks(shard, tail, question.subject().untilMicros())) {
                        from.merge(shard, scope.cursor(shard).next(), Math::min);
                    }
                });
            }
        }
        return from;
    }

    FieldClaims.Report report(Question question) {
        long untilMicros = question.subject().untilMicros();
        FieldClaims all = new FieldClaims(question.subject().mostBytes());
        scopesOf(question.subject().scopes())
                .forEach(scope -> all.add(scope.claims.report(untilMicros), (index, path) -> true));
        return all.report(untilMicros);
    }

    /** Takes a page for every watched scope that goes on within it. */
    void note(int shard, long from, LogSource.Slice slice) {
        if (slice.next() <= from) {
            throw Failure.retryable("shard " + shard + " gives no write at position " + from);
        }
        List<LogRecord> records = slice.records().get();
        Map<String, List<Scope>> readers = scopesOf(List.copyOf(watched)).stream()
                .filter(scope -> from <= scope.cursor(shard).next()
                        && scope.cursor(shard).next() < slice.next())
                .collect(Collectors.groupingBy(scope -> scope.mapping.name()));
        Occurrences seen = occurrences(shard);
        for (LogRecord record : records) {
            seen.note(record);
            for (Scope scope : readers.getOrDefault(record.write().index(), List.of())) {
                if (record.position() >= scope.cursor(shard).next()) {
                    scope.hasMisfit |= !scope.claims.note(scope.mapping, shard, record);
                }
            }
        }
        Cursor end = new Cursor(
                slice.next(),
                records.isEmpty() ? Long.MIN_VALUE : records.getLast().orderMicros());
        readers.values().forEach(named -> named.forEach(scope -> scope.cursors.put(shard, end)));
        seen.end = end.next() > seen.end.next() ? end : seen.end;
        while (scopes.values().stream().mapToLong(scope -> scope.claims.bytes()).sum() > 2 * MOST_BYTES) {
            scopes.values().stream()
                    .map(scope -> scope.claims)
                    .max(Comparator.comparingLong(FieldClaims::bytes))
                    .orElseThrow()
                    .dropLaterHalf();
        }
    }

    private List<Scope> scopesOf(List<String> names) {
        return names.stream().map(scopes::get).filter(Objects::nonNull).toList();
    }

    private Occurrences occurrences(int shard) {
        return occurrences.computeIfAbsent(shard, first -> new Occurrences());
    }

    private long appliedOf(int shard) {
        return applied.getOrDefault(shard, 0L);
    }
}
