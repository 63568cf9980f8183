package dev.shardlog.documents.values;

import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.JsonNode;

/**
 * Reads the ways to write a {@link GeoPoint}. A third coordinate, the height, is dropped.
 *
 * <pre>
 * {"lat": 52.5, "lon": 13.4}    "52.5,13.4"    [13.4, 52.5]    "POINT (13.4 52.5)"    "u33db"
 * {"type": "Point", "coordinates": [13.4, 52.5]}    {"geohash": "u33db"}
 * </pre>
 */
public record GeoSpellings(String path) {
    private static final int MOST_CHARS = 256;
    private static final String GEOHASH_DIGITS = "0123456789bcdefghjkmnpqrstuvwxyz";
    private static final int MOST_GEOHASH_DIGITS = 12;
    private static final int BITS_PER_DIGIT = 5;
    private static final Pattern WELL_KNOWN =
            Pattern.compile("(?i)\\s*+POINT\\s*+\\(\\s*+([^\\s)]++)\\s++([^\\s)]++)(?:\\s++([^\\s)]++))?\\s*+\\)\\s*+");

    /** Reads the value that a parser is at: a point, a null, or an array of such. */
    public void readAll(JsonParser parser, Consumer<GeoPoint> each) {
        if (!parser.hasToken(JsonToken.START_ARRAY)) {
            if (!parser.hasToken(JsonToken.VALUE_NULL)) {
                each.accept(
                        parser.hasToken(JsonToken.START_OBJECT) ? object(parser) : text(string(parser), false, false));
            }
        } else if (parser.nextToken().isNumeric()) {
            each.accept(coordinates(parser));
        } else {
            for (; !parser.hasToken(JsonToken.END_ARRAY); parser.nextToken()) {
                readAll(parser, each);
            }
        }
    }

    public List<GeoPoint> all(JsonNode json) {
        List<GeoPoint> points = new ArrayList<>();
        if (!json.isMissingNode()) {
            try (JsonParser parser = json.traverse(ObjectReadContext.empty())) {
                parser.nextToken();
                readAll(parser, points::add);
            }
        }
        return points;
    }

    public GeoPoint one(JsonNode json) {
        List<GeoPoint> points = all(json);
        if (points.size() != 1) {
            throw Failure.invalid("[" + path + "] needs one point, not " + points.size());
        }
        return points.getFirst();
    }

    /** One of a box. For a geohash it is that corner of its cell, where any other use takes the south-western one. */
    public GeoPoint corner(JsonNode json, boolean north, boolean east) {
        JsonNode spelled = json.size() == 1 && json.has("geohash") ? json.get("geohash") : json;
        return spelled.isString() ? text(spelled.asString(), north, east) : one(json);
    }

    public GeoPoint text(String text) {
        return text(text, false, false);
    }

    private GeoPoint text(String text, boolean north, boolean east) {
        if (text.length() > MOST_CHARS) {
            throw misfit(text);
        }
        String[] parts = text.split(",", -1);
        if (parts.length == 2 || parts.length == 3) {
            return point(parts[0], parts[1], parts.length == 3 ? parts[2] : null);
        }
        Matcher known = WELL_KNOWN.matcher(text);
        return known.matches() ? point(known.group(2), known.group(1), known.group(3)) : geohash(text, north, east);
    }

    private GeoPoint point(String lat, String lon, @Nullable String height) {
        if (height != null) {
            var _ = Values.decimal(path, height);
        }
        return GeoPoint.of(
                path,
                Values.decimal(path, lat).doubleValue(),
                Values.decimal(path, lon).doubleValue());
    }

    /** Its bits halve the longitudes and the latitudes in turn. */
    private GeoPoint geohash(String text, boolean north, boolean east) {
        if (text.isEmpty() || text.chars().anyMatch(digit -> GEOHASH_DIGITS.indexOf(digit) < 0)) {
            throw misfit(text);
        }
        double[] start = {-180, -90};
        double[] size = {360, 180};
        for (int bit = 0; bit < BITS_PER_DIGIT * Math.min(text.length(), MOST_GEOHASH_DIGITS); bit++) {
            int digit = GEOHASH_DIGITS.indexOf(text.charAt(bit / BITS_PER_DIGIT));
            size[bit % 2] /= 2;
            start[bit % 2] += size[bit % 2] * ((digit >> (BITS_PER_DIGIT - 1 - bit % BITS_PER_DIGIT)) & 1);
        }
        return new GeoPoint(start[1] + (north ? size[1] : 0), start[0] + (east ? size[0] : 0));
    }

    /** From the first number of an array to its end. */
    private GeoPoint coordinates(JsonParser parser) {
        List<String> numbers = new ArrayList<>(3);
        for (; parser.currentToken().isNumeric() && numbers.size() < 3; parser.nextToken()) {
            numbers.add(parser.getString());
        }
        if (numbers.size() < 2 || !parser.hasToken(JsonToken.END_ARRAY)) {
            throw Failure.invalid("[" + path + "] needs a geo_point, which as an array is [longitude, latitude]");
        }
        return point(numbers.get(1), numbers.get(0), numbers.size() == 3 ? numbers.get(2) : null);
    }

    private GeoPoint object(JsonParser parser) {
        String lat = null;
        String lon = null;
        String type = null;
        GeoPoint coordinates = null;
        GeoPoint hashed = null;
        int members = 0;
        for (String name = parser.nextName(); name != null; name = parser.nextName(), members++) {
            JsonToken value = parser.nextToken();
            switch (name) {
                case "lat" -> lat = value.isNumeric() ? parser.getString() : string(parser);
                case "lon" -> lon = value.isNumeric() ? parser.getString() : string(parser);
                case "type" -> type = string(parser);
                case "geohash" -> hashed = geohash(string(parser), false, false);
                case "coordinates" -> {
                    if (value != JsonToken.START_ARRAY) {
                        throw wrongMembers();
                    }
                    parser.nextToken();
                    coordinates = coordinates(parser);
                }
                default -> throw wrongMembers();
            }
        }
        if (members == 2 && lat != null && lon != null) {
            return point(lat, lon, null);
        }
        if (members == 2 && coordinates != null && "point".equalsIgnoreCase(type)) {
            return coordinates;
        }
        if (members == 1 && hashed != null) {
            return hashed;
        }
        throw wrongMembers();
    }

    private String string(JsonParser parser) {
        if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            throw misfit(parser.getString());
        }
        return parser.getString();
    }

    private Failure wrongMembers() {
        return Failure.invalid(
                "[" + path
                        + "] needs a geo_point, which as an object has [lat] and [lon], or the [type] Point and [coordinates], or a [geohash]");
    }

    private Failure misfit(String text) {
        return Values.misfit(path, "geo_point", text);
    }
}
