package dev.shardlog.cli.load;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** Notices rows that replace earlier ones, as when a product's variants share its id. It remembers only the latest rows. */
final class RepeatedIds {
    private static final int REMEMBERED = 20_000;

    private final SequencedMap<String, Long> lines = new LinkedHashMap<>();
    private long repeats;
    private String example = "";

    void observe(String id, long line) {
        Long earlier = lines.putLast(id, line);
        if (earlier != null && repeats++ == 0) {
            example = "line " + line + " has the id of line " + earlier + ", '" + id + "'";
        }
        if (lines.size() > REMEMBERED) {
            lines.pollFirstEntry();
        }
    }

    Optional<String> note() {
        return repeats == 0
                ? Optional.empty()
                : Optional.of("at least " + repeats + " of the rows replaced an earlier one: " + example
                        + "; --id-field names another field");
    }
}
