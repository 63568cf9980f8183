package dev.shardlog.query;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.model.SearchMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Writes a reply so that its sources, which are most of it, are copied once and never decoded. */
final class SearchReply {
    /** Holds a source's place. JSON has no zero byte, since strings escape it. */
    private static final RawValue PLACE = new RawValue("\0");

    /** A hit's nodes, and their text. */
    private static final int HIT_BYTES = 768;

    private final SearchMemory.Reservation memory;
    private final List<byte[]> sources = new ArrayList<>();
    private int sourceBytes;

    SearchReply(SearchMemory.Reservation memory) {
        this.memory = memory;
    }

    void count(IndexerMessages.Hit hit) {
        memory.add(HIT_BYTES
                + hit.document().source().length
                + hit.sort().stream().mapToLong(key -> 64 + 2 * key.termBytes()).sum());
    }

    /** Sources must be put in the order in which they will be written. */
    void putSource(ObjectNode hit, byte[] source) {
        hit.putRawValue("_source", PLACE);
        sources.add(source);
        sourceBytes += source.length;
    }

    JsonReply write(ObjectNode json) {
        byte[] frame = Json.write(json);
        if (sources.isEmpty()) {
            return new JsonReply(200, frame);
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
        return new JsonReply(
                200, whole.put(frame, copied, frame.length - copied).array());
    }
}
