package dev.shardlog.index.matching;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.Ranges;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * The values that a clause looks for in a column.
 *
 * @param ranges finds them, in one segment's numbers for its terms if it has any
 */
public record Wanted(boolean hasTerms, IOFunction<ColumnReader, Ranges> ranges) {
    /** Reading this many terms in their order takes about as long as looking one up. */
    private static final int TERMS_PER_LOOKUP = 8;

    /** One range of numbers. Unlike other ways to find values, it equals that of another search. */
    record Between(long from, long to) implements IOFunction<ColumnReader, Ranges> {
        @Override
        public Ranges apply(ColumnReader column) {
            return Ranges.between(from, to);
        }
    }

    public static Wanted numbers(Ranges ranges) {
        return new Wanted(
                false, ranges.froms().length == 1 ? new Between(ranges.froms()[0], ranges.tos()[0]) : column -> ranges);
    }

    public static Wanted anything(boolean hasTerms) {
        return new Wanted(hasTerms, column -> Ranges.between(Long.MIN_VALUE, Long.MAX_VALUE));
    }

    public static Wanted terms(List<BytesRef> terms) {
        Set<BytesRef> wanted = new HashSet<>(terms);
        return new Wanted(true, column -> {
            if (column.column().termCount() < TERMS_PER_LOOKUP * (long) wanted.size()) {
                return among(column, 0, wanted::contains);
            }
            LongStream.Builder numbers = LongStream.builder();
            for (BytesRef term : wanted) {
                numbers.add(column.numberOf(term));
            }
            return Ranges.of(numbers.build().filter(number -> number >= 0).toArray());
        });
    }

    public static Wanted accepted(Predicate<BytesRef> wanted) {
        return new Wanted(true, column -> among(column, 0, wanted));
    }

    public static Wanted prefix(BytesRef prefix) {
        // No term in UTF-8 has this byte.
        byte[] beyond = Arrays.copyOf(BytesRef.deepCopyOf(prefix).bytes, prefix.length + 1);
        beyond[prefix.length] = (byte) 0xff;
        return between(prefix, true, new BytesRef(beyond), false);
    }

    /** A null end is open. */
    public static Wanted between(@Nullable BytesRef from, boolean withFrom, @Nullable BytesRef to, boolean withTo) {
        Predicate<BytesRef> wanted = term -> (from == null || term.compareTo(from) >= (withFrom ? 0 : 1))
                && (to == null || term.compareTo(to) <= (withTo ? 0 : -1));
        return new Wanted(true, column -> {
            int first = from == null ? 0 : countBefore(column, from, !withFrom);
            int end = to == null ? column.column().builtTerms() : countBefore(column, to, withTo);
            return Ranges.between(first, end - 1L)
                    .and(among(column, column.column().builtTerms(), wanted));
        });
    }

    private static int countBefore(ColumnReader column, BytesRef term, boolean withIt) throws IOException {
        int place = column.placeOf(term);
        return place < 0 ? ~place : withIt ? place + 1 : place;
    }

    /** Tries each term from this number on. */
    private static Ranges among(ColumnReader column, int first, Predicate<BytesRef> wanted) throws IOException {
        LongStream.Builder numbers = LongStream.builder();
        for (int number = first, end = column.column().termCount(); number < end; number++) {
            if (wanted.test(column.termOf(number))) {
                numbers.add(number);
            }
        }
        return Ranges.of(numbers.build().toArray());
    }
}
