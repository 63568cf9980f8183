package dev.shardlog.index.functions;

import dev.shardlog.documents.values.RankFeature;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.geo.Ruler;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.queries.ScoreFunction;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/** One thread's reader of a {@link ScoreFunction}, in one segment. It reads the view's columns, so it sees every change. */
interface FunctionReader {
    /** Gives its number for some rising documents. */
    void read(int[] docs, int count, double[] into) throws IOException;

    /** No document's number is higher. Infinite if some may have none that is a score, so that no such document is passed over. */
    default double greatest() {
        return 1;
    }

    /** Removes some of the documents whose number is below a limit, if that is quicker than reading it. */
    default void narrow(Window window, double least) throws IOException {}

    static FunctionReader open(@Nullable ScoreFunction function, String index, SearchedSegment segment)
            throws IOException {
        return switch (function) {
            case null -> (docs, count, into) -> Arrays.fill(into, 0, count, 1);
            case ScoreFunction.FieldValue value ->
                new OfField(
                        value,
                        FieldReader.of(segment, index, value.column(), null).rounding(),
                        segment.maxDoc());
            case ScoreFunction.Decay decay ->
                new Falling(
                        FieldReader.of(segment, index, decay.column(), null).rounding(),
                        1,
                        number -> decay.of(decay.column().valueOf(number)),
                        decay::reachOf);
            case ScoreFunction.Nearness nearness ->
                new Falling(
                        FieldReader.of(segment, index, nearness.column(), null),
                        0,
                        number -> nearness.of(nearness.column().valueOf(number)),
                        nearness::reachOf);
            case ScoreFunction.RankCurve curve ->
                new OfRank(curve, FieldReader.of(segment, index, curve.column(), null), segment.maxDoc());
            case ScoreFunction.Shuffle(long seed) -> {
                FieldReader hashes = new FieldReader(segment.column(Schema.TIE, false));
                long salt = BitMixer.mix64(seed);
                yield (docs, count, into) -> fold(
                        hashes,
                        docs,
                        count,
                        into,
                        0,
                        hash -> (BitMixer.mix64(hash ^ salt) >>> 40) * 0x1p-24,
                        Math::max);
            }
        };
    }

    /** Joins what each value of a document is worth. */
    private static void fold(
            FieldReader values,
            int[] docs,
            int count,
            double[] into,
            double none,
            LongToDoubleFunction worth,
            DoubleBinaryOperator join)
            throws IOException {
        Arrays.fill(into, 0, count, none);
        values.read(docs, count, batch -> {
            int place = batch.size == 0 ? 0 : DocSet.seek(docs, 0, count, batch.docs[0]);
            for (int i = 0, last = -1; i < batch.size; last = batch.docs[i++]) {
                while (docs[place] != batch.docs[i]) {
                    place++;
                }
                double value = worth.applyAsDouble(batch.values[i]);
                into[place] = batch.docs[i] == last ? join.applyAsDouble(into[place], value) : value;
            }
        });
    }

    /**
     * A function that falls with the distance from an origin.
     *
     * @param none the number of a document that has no value
     * @param reach the distance at which it has fallen to a number
     */
    record Falling(FieldReader values, double none, LongToDoubleFunction worth, DoubleUnaryOperator reach)
            implements FunctionReader {
        @Override
        public void read(int[] docs, int count, double[] into) throws IOException {
            fold(values, docs, count, into, none, worth, Math::max);
        }

        @Override
        public void narrow(Window window, double least) throws IOException {
            Ruler ruler = values.ruler();
            if (ruler != null && least > 0 && least < 1) {
                ruler.narrow(window, reach.applyAsDouble(least), none >= least);
            }
        }
    }

    record OfRank(ScoreFunction.RankCurve curve, FieldReader values, int maxDoc) implements FunctionReader {
        @Override
        public void read(int[] docs, int count, double[] into) throws IOException {
            fold(values, docs, count, into, 0, curve::of, Math::max);
        }

        @Override
        public double greatest() {
            long most = 0;
            for (int doc = 0; doc < maxDoc; doc += Long.SIZE) {
                most = Math.max(most, values.bound(doc, true, 0));
            }
            return curve.of(Math.min(most, RankFeature.GREATEST_CODE));
        }
    }

    record OfField(ScoreFunction.FieldValue function, FieldReader values, int maxDoc) implements FunctionReader {
        @Override
        public void read(int[] docs, int count, double[] into) throws IOException {
            fold(values, docs, count, into, function.missing(), function.column()::valueOf, Math::min);
            for (int i = 0; i < count; i++) {
                double value = into[i];
                into[i] = function.of(value);
                if (!(into[i] >= 0)) {
                    throw Failure.invalid(
                            "[field_value_factor] of [" + function.column().path() + "] "
                                    + (Double.isNaN(value)
                                            ? "meets a document with no value; see [missing]"
                                            : "makes " + into[i] + " of " + value + ", which is no score"));
                }
            }
        }

        /** Each modifier is greatest at an end of the values, unless it is a reciprocal near zero. */
        @Override
        public double greatest() {
            long least = Long.MAX_VALUE;
            long most = Long.MIN_VALUE;
            for (int doc = 0; doc < maxDoc; doc += Long.SIZE) {
                least = Math.min(least, values.bound(doc, false, Long.MAX_VALUE));
                most = Math.max(most, values.bound(doc, true, Long.MIN_VALUE));
            }
            return DoubleStream.concat(
                            least > most
                                    ? DoubleStream.empty()
                                    : LongStream.of(least, most).mapToDouble(function.column()::valueOf),
                            DoubleStream.of(function.missing()).filter(Double::isFinite))
                    .map(function::of)
                    .map(end -> end >= 0 ? end : Double.POSITIVE_INFINITY)
                    .max()
                    .orElse(Double.POSITIVE_INFINITY);
        }
    }
}
