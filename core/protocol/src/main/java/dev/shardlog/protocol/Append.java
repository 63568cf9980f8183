package dev.shardlog.protocol;

import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.function.Predicate;

/**
 * Entries for shards of one writer, joined end to end. Each is answered once, as soon as its own shard can.
 *
 * @param aliases the version of {@link Aliases} that the entries' indexes are right for, or its complement if {@link #barred}
 * @param pending the names of all unacknowledged writes of the entries' senders, if those use several. A logged write ties the
 *     earlier ones to its version of the aliases, so it has to wait while one of them is held
 * @param fromFeeds whether its senders have calls of over {@link #MOST_SMALL_WRITES} writes under way, which their entries need not show
 * @param turns they are answered like entries, and their places follow those of the entries
 */
@Compact
@WireName("writer.append")
public record Append(byte[] entries, long aliases, UsedNames pending, boolean fromFeeds, List<TurnRequest> turns)
        implements Request<Append.Answers>, Request.CarriesLog, Request.FromClient {
    /** A request with no more writes than this is a small change, which goes before feeds. */
    public static final int MOST_SMALL_WRITES = 16;

    public Append(byte[] entries, long aliases) {
        this(entries, aliases, UsedNames.NONE, false, List.of());
    }

    @Override
    public void refuseWhatOnlyNodesMay() {
        Entry.split(entries, 0, entries.length).forEach(entry -> {
            entry.refuseClusterOps();
            if (entry.producer().isNamed() && !entry.isNamed()) {
                throw new Failure(Failure.Kind.DENIED, "a named producer's entry needs an epoch");
            }
        });
    }

    @Override
    public List<Request.Holder> holders() {
        return Entry.split(entries, 0, entries.length).stream()
                .filter(Entry::isNamed)
                .map(entry ->
                        new Request.Holder(entry.holder().id(), entry.holder().epoch()))
                .distinct()
                .toList();
    }

    @Override
    public boolean writesTo(Predicate<String> indexes) {
        return Entry.split(entries, 0, entries.length).stream().anyMatch(entry -> entry.mayWriteTo(indexes));
    }

    /** Its version is negative, so every writer finds it stale. */
    @Override
    public Append barred() {
        return isBarred() ? this : new Append(entries, ~aliases, pending, fromFeeds, turns);
    }

    public boolean isBarred() {
        return aliases < 0;
    }

    /** Whether it is barred although its sender knew this version of the aliases. */
    public boolean isBarredDespite(long version) {
        return isBarred() && ~aliases >= version;
    }

    /** What became of an entry. */
    public enum Verdict {
        /** It is durable, now or from an earlier attempt. */
        LOGGED,
        /** The writer does not own the shard. An earlier attempt may be in the log. */
        MOVED,
        /** The shard is being taken over, or its log is slow. It may be logged later. */
        DELAYED,
        /** The writer's queues or tables are full. The position is 1 if the sender should {@linkplain TurnRequest ask for a turn}. */
        OVERLOADED,
        /** The producer's previous entry must come first. */
        OUT_OF_ORDER,
        /** The sequence is an old one, or was used for other content. */
        CONFLICT,
        /** The shard has forgotten producers as old as this one. */
        EXPIRED,
        /** The shard does not know the producer, whose id is dated ahead of the cluster's time. */
        DATED_AHEAD,
        /** The shard or its writer remembers as many idempotency keys as it can. */
        TOO_MANY_KEYS,
        /** The writer knows later aliases. The entry is not in the log, and no copy with these or older ones ever will be. */
        STALE,
        /** It waits for the metadata to store a change of names, or the creation of its index, or for the end of a job that fills that. */
        HELD,
        /** The shard's replicas are behind, so it takes writes only at their pace. The sender should {@linkplain TurnRequest ask for a turn}. */
        PACED,
        /** Its producer's name has been taken over or deleted. */
        FENCED,
        /** There is room for what a {@link TurnRequest} has asked. The position is 1 if it did not have to wait. */
        TURN,
        /** The shard has been asked about the sequence for a request that goes elsewhere. The sender has to ask the other shards again. */
        @Since(6)
        BARRED
    }

    /**
     * Answers to some of the entries.
     *
     * @param fields {@link #FIELDS} numbers for each: its place in the request, its verdict, and, if it is logged, its
     *     first position and its timestamp. If it has expired, the position is the highest sequence that the shard may
     *     have forgotten
     */
    @Compact
    public record Answers(long[] fields) {
        public static final int FIELDS = 4;
        private static final List<Verdict> VERDICTS = List.of(Verdict.values());

        @SuppressWarnings("EnumOrdinal") // Verdicts are only ever added at the end.
        public static void put(long[] fields, int answer, int entry, Verdict verdict, long position, long timestamp) {
            fields[answer * FIELDS] = entry;
            fields[answer * FIELDS + 1] = verdict.ordinal();
            fields[answer * FIELDS + 2] = position;
            fields[answer * FIELDS + 3] = timestamp;
        }

        public int count() {
            return fields.length / FIELDS;
        }

        public int entry(int answer) {
            return (int) fields[answer * FIELDS];
        }

        public Verdict verdict(int answer) {
            return VERDICTS.get((int) fields[answer * FIELDS + 1]);
        }

        public long position(int answer) {
            return fields[answer * FIELDS + 2];
        }

        public long timestamp(int answer) {
            return fields[answer * FIELDS + 3];
        }
    }
}
