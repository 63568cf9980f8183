package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The writes that end a generation of a name, one for each shard. Their doc is {@code {"generation":N}}. */
public final class Drops {
    private static final Pattern DOC = Pattern.compile("\\{\"generation\":([0-9]{1,9})}");

    private Drops() {}

    /** A write finds its shard by its id, so each takes the lowest number that leads to a shard of its own. */
    public static List<Write> of(String name, int generation, int shards) {
        byte[] doc = ("{\"generation\":" + generation + "}").getBytes(UTF_8);
        List<Write> drops = new ArrayList<>();
        BitSet covered = new BitSet();
        for (int id = 0; drops.size() < shards; id++) {
            Write drop = Write.of(Op.DROP, name, Integer.toString(id), doc);
            if (!covered.get(drop.shard(shards))) {
                covered.set(drop.shard(shards));
                drops.add(drop);
            }
        }
        return drops;
    }

    public static int generationOf(Write drop) {
        Matcher doc = DOC.matcher(new String(drop.doc(), UTF_8));
        if (!doc.matches()) {
            throw Failure.invalid("a malformed drop");
        }
        return Integer.parseInt(doc.group(1));
    }
}
