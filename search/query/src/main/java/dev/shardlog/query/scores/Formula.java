package dev.shardlog.query.scores;

import dev.shardlog.runtime.WireName;
import java.util.List;

/** How one hit's score follows from the statistics. */
public sealed interface Formula {
    /** @param terms in the order of {@link Draft#terms} */
    float score(List<Bm25> terms);

    /** The best of some scores plus a share of the others. */
    static float blend(float greatest, double sum, float tieBreaker) {
        return (float) (greatest + (sum - greatest) * tieBreaker);
    }

    @WireName("formula.term")
    record OfTerm(int term, int frequency, int length) implements Formula {
        @Override
        public float score(List<Bm25> terms) {
            return terms.get(term).score(frequency, length);
        }
    }

    @WireName("formula.constant")
    record Constant(float value) implements Formula {
        @Override
        public float score(List<Bm25> terms) {
            return value;
        }
    }

    @WireName("formula.sum")
    record Sum(List<Formula> parts) implements Formula {
        @Override
        public float score(List<Bm25> terms) {
            double sum = 0;
            for (Formula part : parts) {
                sum += part.score(terms);
            }
            return (float) sum;
        }
    }

    @WireName("formula.blend")
    record Blend(List<Formula> parts, float tieBreaker) implements Formula {
        @Override
        public float score(List<Bm25> terms) {
            float greatest = 0;
            double sum = 0;
            for (Formula part : parts) {
                float score = part.score(terms);
                greatest = Math.max(greatest, score);
                sum += score;
            }
            return blend(greatest, sum, tieBreaker);
        }
    }
}
