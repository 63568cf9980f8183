package dev.shardlog.index.sources;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** Chooses the dictionary of a partition's new segments, and trains another when the texts have drifted or it is old. Any thread may call. */
public final class Dictionaries {
    /** A segment with less text would not earn back the dictionary that it has to carry. */
    private static final long LEAST_TEXT_BYTES = 256 << 10;

    private static final long SAMPLE_BYTES = 1 << 20;
    private static final int LONGEST_SAMPLE = 32 << 10;
    private static final long BYTES_BETWEEN_CHECKS = 64 << 20;
    private static final int CHECKED_TEXTS = 200;
    private static final double DRIFT = 1.15;

    /** The {@linkplain SourceWriter#sampleOf samples} of a segment to be. */
    public interface Texts {
        byte[] get(int index) throws IOException;
    }

    /** A dictionary, and what carrying it does to a segment's vintage. */
    public record Choice(Dictionary dictionary, Vintage vintage) {}

    private long trainedMillis;
    private Dictionary current = Dictionary.NONE;
    private double usualRatio;
    private long uncheckedBytes = BYTES_BETWEEN_CHECKS;

    /** One that is made of these texts alone. */
    public static Choice ownOf(int count, long bytes, Texts texts, long nowMillis) throws IOException {
        return new Choice(new Dictionaries().pick(count, bytes, texts, nowMillis), new Vintage(nowMillis, false));
    }

    /**
     * For a segment of so many texts, with so many bytes in all.
     *
     * @param isOld whether one that was trained at a time is given up
     */
    public synchronized Choice choose(int count, long bytes, Texts texts, long nowMillis, LongPredicate isOld)
            throws IOException {
        if (!current.isSameAs(Dictionary.NONE) && isOld.test(trainedMillis)) {
            current = Dictionary.NONE;
            usualRatio = 0;
            uncheckedBytes = BYTES_BETWEEN_CHECKS;
        }
        Dictionary picked = pick(count, bytes, texts, nowMillis);
        boolean borrows = !picked.isSameAs(Dictionary.NONE);
        return new Choice(picked, new Vintage(borrows ? trainedMillis : nowMillis, borrows));
    }

    private Dictionary pick(int count, long bytes, Texts texts, long nowMillis) throws IOException {
        if (bytes < LEAST_TEXT_BYTES) {
            return Dictionary.NONE;
        }
        uncheckedBytes += bytes;
        if (uncheckedBytes < BYTES_BETWEEN_CHECKS) {
            return current;
        }
        uncheckedBytes = 0;
        List<byte[]> samples = new ArrayList<>();
        long step = Math.ceilDiv(bytes, SAMPLE_BYTES);
        long sampled = 0;
        for (long index = 0; index < count && sampled < 2 * SAMPLE_BYTES; index += step) {
            byte[] text = texts.get((int) index);
            if (text.length > 0 && text.length <= LONGEST_SAMPLE) {
                samples.add(text);
                sampled += text.length;
            }
        }
        // The ratio is taken on texts that the dictionary has not seen.
        int checked = Math.min(CHECKED_TEXTS, samples.size() / 8);
        List<byte[]> apart = samples.subList(0, checked);
        if (checked > 0 && current.ratioOn(apart) > DRIFT * usualRatio) {
            current = Dictionary.trainedOn(samples.subList(checked, samples.size()), apart);
            trainedMillis = nowMillis;
            usualRatio = current.ratioOn(apart);
        }
        return current;
    }
}
