package dev.shardlog.query.model;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Reads lengths such as {@code 2.5km}. */
public final class Distances {
    private static final Map<String, Double> METERS_PER_UNIT = Map.of(
            "mm millimeters", 0.001,
            "cm centimeters", 0.01,
            "m meters", 1.0,
            "km kilometers", 1000.0,
            "in inch", 0.0254,
            "ft feet", 0.3048,
            "yd yards", 0.9144,
            "mi miles", 1609.344,
            "NM nmi nauticalmiles", 1852.0);

    private Distances() {}

    /** The meters in the {@code unit} that some options name, which is a meter if they name none. */
    public static double unitOf(JsonNode options) {
        return options.has("unit") ? metersIn("unit", Json.scalar("unit", options.get("unit"))) : 1;
    }

    /** @param unit the meters in one of a bare number */
    public static double meters(String what, JsonNode json, double unit) {
        String text = Json.scalar(what, json);
        int digits = text.length();
        while (digits > 0 && Character.isLetter(text.charAt(digits - 1))) {
            digits--;
        }
        double meters = Values.decimal(what, text.substring(0, digits)).doubleValue()
                * (digits == text.length() ? unit : metersIn(what, text.substring(digits)));
        if (meters < 0 || Double.isInfinite(meters)) {
            throw Failure.invalid("[" + what + "] must be a finite distance from 0 up");
        }
        return meters;
    }

    private static double metersIn(String what, String unit) {
        return METERS_PER_UNIT.entrySet().stream()
                .filter(known -> List.of(known.getKey().split(" ", -1)).contains(unit))
                .findAny()
                .orElseThrow(() ->
                        Failure.invalid("[" + what + "] needs one of the units mm, cm, m, km, in, ft, yd, mi and nmi"))
                .getValue();
    }
}
