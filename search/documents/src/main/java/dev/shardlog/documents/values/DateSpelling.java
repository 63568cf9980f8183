package dev.shardlog.documents.values;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One of the choices of a {@link DateFormat}. Dates are milliseconds since 1970. */
interface DateSpelling {
    /**
     * Null if the text has another form. Throws {@link DateTimeException} or {@link ArithmeticException} if it has this form and is
     * no date; no other choice is tried then.
     *
     * @param zone for a date that names none
     * @param roundUp whether to fill the missing parts of the time of day with their last values
     */
    @Nullable
    Long read(String text, ZoneId zone, boolean roundUp);

    String print(long millis, ZoneId zone);

    /** The instant at which a zone's clocks show what those of UTC show at this one. */
    private static long local(long millis, ZoneId zone) {
        return zone.equals(ZoneOffset.UTC)
                ? millis
                : Instant.ofEpochMilli(millis)
                        .atZone(ZoneOffset.UTC)
                        .withZoneSameLocal(zone)
                        .toInstant()
                        .toEpochMilli();
    }

    /** A count since 1970. */
    enum Epoch implements DateSpelling {
        MILLIS(0),
        SECONDS(3);

        private final int places;
        private final Pattern form;

        Epoch(int places) {
            this.places = places;
            this.form = Pattern.compile("-?[0-9]{1,19}(\\.[0-9]{0," + (6 + places) + "})?");
        }

        @Override
        public @Nullable Long read(String text, ZoneId zone, boolean roundUp) {
            if (!form.matcher(text).matches()) {
                return null;
            }
            BigDecimal count = new BigDecimal(text);
            // As in OpenSearch, a zone makes even a count local time.
            return local(count.movePointRight(places).toBigInteger().longValueExact(), zone)
                    + (this == SECONDS && roundUp && !text.contains(".") ? 999 : 0);
        }

        @Override
        public String print(long millis, ZoneId zone) {
            return BigDecimal.valueOf(millis, places).stripTrailingZeros().toPlainString();
        }
    }

    /** What {@link IsoDate} reads. */
    record Iso(DateSpelling printer) implements DateSpelling {
        private static final Pattern ZONED = Pattern.compile("T.*[-+ZT]");

        @Override
        public @Nullable Long read(String text, ZoneId zone, boolean roundUp) {
            return millis(text, zone, roundUp);
        }

        static @Nullable Long millis(String text, ZoneId zone, boolean roundUp) {
            Long millis = IsoDate.millis(text, roundUp);
            return millis == null || ZONED.matcher(text).find() ? millis : Long.valueOf(local(millis, zone));
        }

        @Override
        public String print(long millis, ZoneId zone) {
            return printer.print(millis, zone);
        }
    }
}
