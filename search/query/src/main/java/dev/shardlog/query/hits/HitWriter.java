package dev.shardlog.query.hits;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Writes the hits of a reply, so that their sources, which are most of it, are copied once and never decoded. */
public final class HitWriter {
    /** Holds a source's place. JSON has no zero byte, since strings escape it. */
    private static final RawValue PLACE = new RawValue("\0");

    /** A hit's nodes, and their text. */
    private static final int HIT_BYTES = 768;

    private final LongConsumer memory;
    private final ToLongFunction<String> terms;
    private final boolean totalAsNumber;
    private final List<byte[]> sources = new ArrayList<>();
    private int sourceBytes;

    /**
     * @param memory is told of the bytes that it takes
     * @param totalAsNumber whether the request has {@code rest_total_hits_as_int}
     */
    public HitWriter(LongConsumer memory, ToLongFunction<String> terms, boolean totalAsNumber) {
        this.totalAsNumber = totalAsNumber;
        this.terms = terms;
        this.memory = memory;
    }

    /** Adds a hit to a list. Hits must be added in the order in which they stand in the reply. */
    public void add(ArrayNode hits, String index, SearchHit hit, Paging page, FetchOptions fetch) {
        count(hit);
        ObjectNode json = hits.addObject().put("_index", index);
        Document document = hit.document();
        if (fetch.withId()) {
            json.put("_id", document.id());
        }
        if (fetch.withVersion()) {
            json.put("_version", document.version());
        }
        if (fetch.withSeqNo()) {
            json.put("_seq_no", document.seqNo()).put("_primary_term", terms.applyAsLong(index));
        }
        json.put("_score", page.scored() ? Float.valueOf(hit.score()) : null);
        if (fetch.source() != null) {
            putSource(json, document.source());
        }
        for (int level = 0; level < page.sort().size(); level++) {
            json.withArrayProperty("sort")
                    .add(page.sort().get(level).render(hit.sort().get(level)));
        }
        if (hit.details() != null) {
            byte[] details = hit.details().getBytes(UTF_8);
            memory.accept(SearchMemory.parsedBytes(details));
            json.setAll((ObjectNode) Json.read(details));
            wordInnerTotals(json);
        }
        if (page.collapse() != null) {
            page.collapse().write(json, hit);
        }
    }

    /** Gives the total of a list of hits the form that the request asks for. */
    public void wordTotal(ObjectNode list) {
        if (totalAsNumber) {
            list.put("total", list.at("/total/value").asLong(-1));
        }
    }

    private void wordInnerTotals(JsonNode hit) {
        for (JsonNode inner : hit.path("inner_hits")) {
            wordTotal((ObjectNode) inner.get("hits"));
            inner.at("/hits/hits").forEach(this::wordInnerTotals);
        }
    }

    private void count(SearchHit hit) {
        long bytes = (long) HIT_BYTES + hit.document().source().length;
        for (Key key : hit.sort()) {
            bytes += 64 + 2 * key.termBytes();
        }
        memory.accept(bytes);
    }

    private void putSource(ObjectNode hit, byte[] source) {
        hit.putRawValue("_source", PLACE);
        sources.add(source);
        sourceBytes += source.length;
    }

    public byte[] write(ObjectNode json) {
        byte[] frame = Json.write(json);
        if (sources.isEmpty()) {
            return frame;
        }
        ByteBuffer whole = ByteBuffer.allocate(frame.length - sources.size() + sourceBytes);
        Iterator<byte[]> next = sources.iterator();
        int copied = 0;
        for (int at = 0; next.hasNext(); at++) {
            if (frame[at] == 0) {
                whole.put(frame, copied, at - copied).put(next.next());
                copied = at + 1;
            }
        }
        return whole.put(frame, copied, frame.length - copied).array();
    }
}
