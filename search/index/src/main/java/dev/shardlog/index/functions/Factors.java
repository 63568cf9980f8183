package dev.shardlog.index.functions;

import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.queries.FunctionScore;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** One thread's pass of the functions of a {@link FunctionScore} over a segment, which joins them into a factor for each document. */
final class Factors {
    /** @param filter null if it applies to all documents */
    private record Source(@Nullable Matcher filter, FunctionReader reader, float weight) {}

    private final FunctionScore asked;
    private final List<Source> sources = new ArrayList<>();
    private double[] values = new double[0];
    private double[] factors = new double[0];

    /** The sum of those of the functions that have applied; negative if none has. */
    private double[] weights = new double[0];

    /** @param filters by the place of their function */
    Factors(FunctionScore asked, Map<Integer, Clause> filters, String index, SearchedSegment segment)
            throws IOException {
        this.asked = asked;
        for (int place = 0; place < asked.functions().size(); place++) {
            FunctionScore.Weighted each = asked.functions().get(place);
            Clause filter = filters.get(place);
            Matcher matcher = filter == null ? null : filter.open(segment);
            if (filter == null || matcher != null) {
                sources.add(new Source(matcher, FunctionReader.open(each.function(), index, segment), each.weight()));
            }
        }
    }

    /** In the order of the window's list. They last until the next call. */
    double[] of(Window matches) throws IOException {
        int[] docs = matches.docs();
        int size = matches.size();
        values = ArrayUtil.grow(values, size);
        factors = ArrayUtil.grow(factors, size);
        weights = ArrayUtil.grow(weights, size);
        Arrays.fill(weights, 0, size, -1);
        for (Source source : sources) {
            Window its = matches.spare().set(matches);
            if (asked.scoreMode() == FunctionScore.ScoreMode.FIRST) {
                keepUndecided(its);
            }
            if (source.filter() != null) {
                source.filter().retain(its);
            }
            int[] some = its.docs();
            source.reader().read(some, its.size(), values);
            for (int i = 0, place = 0, count = its.size(); i < count; i++, place++) {
                place = DocSet.gallop(docs, place, size, some[i]);
                double value = values[i] * source.weight();
                factors[place] = weights[place] < 0 ? value : join(factors[place], value);
                weights[place] = Math.max(0, weights[place]) + source.weight();
            }
        }
        boolean averages = asked.scoreMode() == FunctionScore.ScoreMode.AVG;
        boolean adds = averages || asked.scoreMode() == FunctionScore.ScoreMode.SUM;
        for (int i = 0; i < size; i++) {
            double factor =
                    weights[i] < 0 || (adds && weights[i] == 0) ? 1 : averages ? factors[i] / weights[i] : factors[i];
            if (Double.isNaN(factor)) {
                throw Failure.invalid("[function_score] multiplies an infinite value by 0");
            }
            factors[i] = Math.min(factor, asked.maxFactor());
        }
        return factors;
    }

    private void keepUndecided(Window all) {
        int[] docs = all.docs();
        int kept = 0;
        for (int i = 0, size = all.size(); i < size; i++) {
            docs[kept] = docs[i];
            kept += weights[i] < 0 ? 1 : 0;
        }
        all.truncate(kept);
    }

    private double join(double earlier, double value) {
        return switch (asked.scoreMode()) {
            case MULTIPLY -> earlier * value;
            case SUM, AVG -> earlier + value;
            case FIRST -> earlier;
            case MAX -> Math.max(earlier, value);
            case MIN -> Math.min(earlier, value);
        };
    }

    /** Removes some of the documents whose factor is below a limit. It can only for a lone function that applies to all. */
    void narrow(Window window, double least) throws IOException {
        if (asked.functions().size() == 1 && asked.functions().getFirst().filter() == null) {
            Source only = sources.getFirst();
            only.reader().narrow(window, least / only.weight());
        }
    }

    /** No document's factor is higher. */
    double greatest() {
        double most = asked.scoreMode() == FunctionScore.ScoreMode.MULTIPLY ? 1 : 0;
        for (Source source : sources) {
            double unweighted = source.reader().greatest();
            most = switch (asked.scoreMode()) {
                case MULTIPLY -> most * Math.max(1, unweighted * source.weight());
                case SUM -> most + unweighted * source.weight();
                case AVG -> Math.max(most, unweighted);
                case FIRST, MAX, MIN -> Math.max(most, unweighted * source.weight());
            };
        }
        return Double.isNaN(most) ? asked.maxFactor() : Math.min(asked.maxFactor(), Math.max(1, most));
    }
}
