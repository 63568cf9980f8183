package dev.shardlog.protocol;

import dev.shardlog.runtime.Failure;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * One holder's right to write as a named producer. Both numbers are versions of the metadata, so neither is ever used again, and a
 * node can tell a holder that is fenced from one that it has not heard of yet.
 *
 * @param id the version that registered the name
 * @param epoch the version that gave it to this holder
 */
public record ProducerEpoch(long id, long epoch) {
    private static final Pattern TEXT = Pattern.compile("n([0-7][0-9a-f]{15}){2}");

    /** Whether this is what {@link #toString} gives. */
    public static boolean isSpelledBy(String text) {
        return text.startsWith("n") && TEXT.matcher(text).matches();
    }

    public static ProducerEpoch parse(String text) {
        if (!isSpelledBy(text)) {
            throw Failure.invalid("'" + text + "' is not a named producer; get one from PUT /_log/producers/NAME");
        }
        return new ProducerEpoch(
                HexFormat.fromHexDigitsToLong(text, 1, 17), HexFormat.fromHexDigitsToLong(text, 17, 33));
    }

    /** What all holders of the name log their entries under. */
    public ProducerId producer() {
        return ProducerId.named(id);
    }

    public static Failure fenced() {
        return Failure.conflict("the producer is fenced: its name has been taken over or deleted");
    }

    public static Failure lost(int shard) {
        return new Failure(
                Failure.Kind.GONE,
                "shard " + shard + " may have lost writes of this producer in an accepted loss; delete its name,"
                        + " and take it again");
    }

    @Override
    public String toString() {
        return "n" + HexFormat.of().toHexDigits(id) + HexFormat.of().toHexDigits(epoch);
    }
}
