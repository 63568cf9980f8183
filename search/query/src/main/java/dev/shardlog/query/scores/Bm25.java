package dev.shardlog.query.scores;

import dev.shardlog.query.model.Statistics;

/** Scores one term. Indexers and gateways both use it, so their scores agree to the last bit. It rounds as Lucene does. */
public record Bm25(float boost, float rarity, float meanLength) {
    private static final float K1 = 1.2f;
    private static final float B = 0.75f;

    /** @param having how many documents have the term */
    public static Bm25 of(float boost, Statistics.Size field, long having) {
        long documents = Math.max(1, field.documents());
        return new Bm25(boost, (float) rarity(field, having), (float)
                (Math.max(documents, field.words()) / (double) documents));
    }

    /** A term may have been indexed since it was counted, so any count will do. */
    public static double rarity(Statistics.Size field, long having) {
        long documents = Math.max(1, field.documents());
        long within = Math.clamp(having, 1, documents);
        return Math.log(1 + (documents - within + 0.5) / (within + 0.5));
    }

    /** What the score nears as the frequency grows. */
    public float weight() {
        return boost * rarity;
    }

    public float score(float frequency, int length) {
        return scoreByBrevity(frequency, brevity(length));
    }

    /** All that a score takes from the text's length. It is the same for all terms of a field. */
    public float brevity(int length) {
        return 1 / (K1 * (1 - B + B * length / meanLength));
    }

    public float scoreByBrevity(float frequency, float brevity) {
        return weight() - weight() / (1 + frequency * brevity);
    }

    /** But for rounding, no document scores more than this many times what it does by other statistics. */
    double mostGainOver(Bm25 other) {
        return (double) rarity / other.rarity * Math.max(1, (double) meanLength / other.meanLength);
    }
}
