package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.cluster.Stored;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The writes that end a generation of a name, one for each shard. Their doc is {@code {"generation":N}}. */
public final class Drops {
    private static final Pattern DOC = Pattern.compile("\\{\"generation\":([0-9]{1,9})}");

    private Drops() {}

    /** The producer of the drops of a name that {@linkplain Names#isClearing is clearing}. Every owner of a shard uses it, so each is logged once. */
    public static ProducerId producerOf(String name, Stored clearing) {
        ProducerId dropper = Wire.decode(clearing.bytes(), ProducerId.class);
        return dropper.derived(dropper.issuedMicros(), dropper.nonce() + name.hashCode());
    }

    /** By shard. A write finds its shard by its id, so each takes the lowest number that leads to its own. */
    public static List<Write> of(String name, int generation, int shards) {
        byte[] doc = ("{\"generation\":" + generation + "}").getBytes(UTF_8);
        Map<Integer, Write> byShard = new TreeMap<>();
        for (int id = 0; byShard.size() < shards; id++) {
            Write drop = Write.of(Op.DROP, name, Integer.toString(id), doc);
            byShard.putIfAbsent(drop.shard(shards), drop);
        }
        return List.copyOf(byShard.values());
    }

    public static int generationOf(Write drop) {
        Matcher doc = DOC.matcher(new String(drop.doc(), UTF_8));
        if (!doc.matches()) {
            throw Failure.invalid("a malformed drop");
        }
        return Integer.parseInt(doc.group(1));
    }
}
