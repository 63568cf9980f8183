package dev.shardlog.documents.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Logged writes keep their outcomes, so dates that are not rare must be read exactly as earlier releases' expression read them. */
class IsoDateTest {
    private static final Pattern DATE = Pattern.compile("(\\d{4})(?:-(\\d\\d)(?:-(\\d\\d)"
            + "(?:T(\\d\\d)(?::(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,9}))?)?)?(Z|[+-]\\d\\d(?::?\\d\\d)?)?)?)?)?");
    private static final List<String> ZONES =
            List.of("", "", "Z", "+01", "-0530", "-00:30", "+18:00", "+18:01", "+01:", "+00:19:32", "UTC");
    private static final String LETTERS = "0123456789-+:.,TZ ٣";

    @Test
    void agreesWithTheExpression() {
        Random random = new Random(1);
        String whole = "1968-02-29T23:10:59.1234567891";
        int dates = 0;
        for (int round = 0; round < 200_000; round++) {
            StringBuilder text = new StringBuilder(whole.substring(0, random.nextInt(whole.length() + 1)))
                    .append(ZONES.get(random.nextInt(ZONES.size())));
            for (int edits = random.nextInt(3); edits > 0 && !text.isEmpty(); edits--) {
                text.setCharAt(random.nextInt(text.length()), LETTERS.charAt(random.nextInt(LETTERS.length())));
            }
            boolean roundUp = random.nextBoolean();
            Long expected = byExpression(text.toString(), roundUp);
            assertThat(IsoDate.isRare(text.toString()) ? null : IsoDate.millis(text.toString(), roundUp))
                    .as("%s", text)
                    .isEqualTo(expected);
            dates += expected == null ? 0 : 1;
        }
        assertThat(dates).isGreaterThan(20_000);
    }

    private static Long byExpression(String text, boolean roundUp) {
        Matcher parts = DATE.matcher(text);
        if (!parts.matches()) {
            return null;
        }
        String fraction = parts.group(7) != null ? parts.group(7) + "00" : roundUp ? "999" : "000";
        try {
            return LocalDateTime.of(
                            part(parts, 1, 0),
                            part(parts, 2, 1),
                            part(parts, 3, 1),
                            part(parts, 4, roundUp ? 23 : 0),
                            part(parts, 5, roundUp ? 59 : 0),
                            part(parts, 6, roundUp ? 59 : 0),
                            Integer.parseInt(fraction.substring(0, 3)) * 1_000_000)
                    .toInstant(parts.group(8) == null ? ZoneOffset.UTC : ZoneOffset.of(parts.group(8)))
                    .toEpochMilli();
        } catch (DateTimeException noSuchDay) {
            return null;
        }
    }

    private static int part(Matcher parts, int group, int otherwise) {
        return parts.group(group) == null ? otherwise : Integer.parseInt(parts.group(group));
    }
}
