package dev.shardlog.simulator;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What the clients of the HTTP API have sent and been told, to be judged against the log once it is complete. Each write
 * has a number of its own in the field {@code n}.
 */
final class ApiHistory {
    /**
     * What was known when a read began.
     *
     * @param acked one past each shard's highest acknowledged position
     * @param generation the oldest index that the alias may point at
     */
    record Moment(List<Long> acked, int generation) {}

    private record Place(int shard, long position) {}

    /** @param found the {@code n} of each document; one that was asked for and is not here was absent */
    private record Reading(
            Http.Answer answer,
            Moment began,
            String index,
            @Nullable String onlyId,
            Map<String, Long> found) {}

    private final List<Long> acked;
    private final List<Integer> generations = new ArrayList<>();
    private final Map<Long, Place> acks = new TreeMap<>();
    private final Map<Long, Http.Answer> refusals = new TreeMap<>();
    private final List<Reading> readings = new ArrayList<>();
    private int generation;

    ApiHistory(int shards) {
        this.acked = new ArrayList<>(Collections.nCopies(shards, 0L));
    }

    Moment now() {
        return new Moment(List.copyOf(acked), generation);
    }

    /** Call it when the write is first sent. */
    long newWrite() {
        generations.add(generation);
        return generations.size() - 1L;
    }

    void acked(long write, int shard, long position) {
        Place place = new Place(shard, position);
        History.check(
                acks.computeIfAbsent(write, first -> place).equals(place),
                "a resend gets its first position",
                shard,
                position);
        acked.set(shard, Math.max(acked.get(shard), position + 1));
    }

    /** @param result an item of a bulk, or the answer to a single write */
    void acked(long write, JsonNode result) {
        acked(
                write,
                Write.shardOf(
                        result.path("_index").asString(), result.path("_id").asString(), acked.size()),
                result.path("_seq_no").longValue());
    }

    /** Every attempt was told that the write is not in the log, and never will be. */
    void refused(long write, Http.Answer last) {
        refusals.put(write, last);
    }

    /** The swap of the alias to this index has returned. */
    void swappedTo(int newest) {
        generation = newest;
    }

    /** @param onlyId null for a search, which finds all of the index */
    void read(Http.Answer answer, Moment began, String index, @Nullable String onlyId, Map<String, Long> found) {
        answer.require(ApiClients.generationOf(index) >= began.generation(), "an alias stands for its present index");
        readings.add(new Reading(answer, began, index, onlyId, found));
    }

    void check(History history, IndexModel replay) {
        Map<Long, Place> logged = new HashMap<>();
        for (int shard = 0; shard < acked.size(); shard++) {
            for (LogRecord record : history.records(shard)) {
                Write write = record.write();
                if (IndexModel.covers(write.index())
                        && !write.index().equals(History.INDEX)
                        && write.op().isForDocument()
                        && write.op() != Op.DELETE) {
                    long number = IndexModel.read(write).path("n").longValue();
                    Place earlier = logged.put(number, new Place(shard, record.position()));
                    History.check(earlier == null, "write " + number + " is not doubled", shard, record.position());
                    History.check(
                            ApiClients.generationOf(write.index()) >= generations.get((int) number),
                            "a write that is sent after a swap goes to the new index, not " + write.index(),
                            shard,
                            record.position());
                }
            }
        }
        acks.forEach((write, place) -> History.check(
                place.equals(logged.get(write)),
                "write " + write + " is where it was acknowledged",
                place.shard(),
                place.position()));
        refusals.forEach((write, answer) -> answer.require(!logged.containsKey(write), "a refused write never lands"));
        for (Reading reading : readings) {
            Set<String> ids =
                    new TreeSet<>(reading.onlyId() == null ? replay.everIn(reading.index()) : Set.of(reading.onlyId()));
            ids.addAll(reading.found().keySet());
            for (String id : ids) {
                long floor = reading.began().acked().get(Write.shardOf(reading.index(), id, acked.size()));
                if (!replay.heldSince(
                        floor, reading.index(), id, reading.found().get(id))) {
                    reading.answer().require(false, "a read is fresh, but not of " + id + " from position " + floor);
                }
            }
        }
    }
}
