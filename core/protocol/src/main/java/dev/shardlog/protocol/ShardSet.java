package dev.shardlog.protocol;

import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.NavigableSet;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Reads and writes lists of shards such as {@code 0-7,12}. */
public final class ShardSet {
    private ShardSet() {}

    /** The listed shards in order, each once. */
    public static List<Integer> parse(String text, int shards) {
        NavigableSet<Integer> chosen = new TreeSet<>();
        for (String part : text.split(",", -1)) {
            if (!part.strip().matches("[0-9]{1,9}(-[0-9]{1,9})?")) {
                throw Failure.invalid("'" + text + "' is not a list of shards such as 0-7,12");
            }
            String[] ends = part.strip().split("-", -1);
            int first = Integer.parseInt(ends[0]);
            int last = Integer.parseInt(ends[ends.length - 1]);
            if (first > last || last >= shards) {
                throw Failure.invalid("'" + part + "' is not a range within shards 0-" + (shards - 1));
            }
            IntStream.rangeClosed(first, last).forEach(chosen::add);
        }
        return List.copyOf(chosen);
    }

    /** The short form of shards that are in order. */
    public static String format(List<Integer> shards) {
        StringJoiner text = new StringJoiner(",");
        int from = 0;
        for (int next = 1; next <= shards.size(); next++) {
            if (next == shards.size() || shards.get(next) != shards.get(next - 1) + 1) {
                text.add(shards.get(from) + (next - from > 1 ? "-" + shards.get(next - 1) : ""));
                from = next;
            }
        }
        return text.toString();
    }
}
