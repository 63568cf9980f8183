package dev.shardlog.bench;

import dev.shardlog.runtime.Failure;
import java.util.stream.IntStream;

/**
 * One generator's share of a run. A part alone writes, reads and judges its shards, so its verdict on them is as strict
 * as a whole run's, and no acknowledgement has to travel between generators.
 *
 * @param run a name that all parts share; empty for a run that is whole
 * @param number from 1 to {@code count}
 */
public record Part(String run, int number, int count) {
    public static final Part WHOLE = new Part("", 1, 1);

    public Part {
        if (number < 1 || number > count) {
            throw Failure.invalid("there is no part " + number + " of " + count);
        }
    }

    /** Reads {@code RUN:NUMBER/COUNT}. */
    public static Part parse(String text) {
        if (!text.matches("[a-z0-9-]{1,32}:\\d{1,4}/\\d{1,4}")) {
            throw Failure.invalid(
                    "a part is written as in monday:2/8, with a name of small letters, digits and dashes");
        }
        String[] words = text.split("[:/]", -1);
        return new Part(words[0], Integer.parseInt(words[1]), Integer.parseInt(words[2]));
    }

    public boolean has(int shard) {
        return shard % count == number - 1;
    }

    public IntStream shards(int all) {
        return IntStream.range(0, all).filter(this::has);
    }

    /** The first part does what must be done once: it creates the index, sends orders and samples the nodes. */
    public boolean leads() {
        return number == 1;
    }
}
