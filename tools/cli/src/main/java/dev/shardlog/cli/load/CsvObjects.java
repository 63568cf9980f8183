package dev.shardlog.cli.load;

import dev.shardlog.protocol.Limits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import tools.jackson.core.JsonGenerator;

/** The objects that the paths of CSV's columns describe, so that {@code price.eur} and {@code price.usd} become members of one. */
final class CsvObjects {
    /** A column, or else an object. */
    private record Member(String name, int column, List<Member> members) {
        boolean hasAny(IntPredicate isFilled) {
            return members.isEmpty()
                    ? isFilled.test(column)
                    : members.stream().anyMatch(member -> member.hasAny(isFilled));
        }
    }

    private final List<Member> top = new ArrayList<>();

    /** Each object stands where its first column does. */
    CsvObjects(List<String> fields) {
        Map<String, Member> objects = new LinkedHashMap<>();
        for (int column = 0; column < fields.size(); column++) {
            String field = fields.get(column);
            List<Member> around = top;
            int from = 0;
            // Beyond the limit on nesting, a row is rejected whatever its shape.
            for (int depth = 0, dot = field.indexOf('.');
                    dot >= 0 && depth <= Limits.DOCUMENT_DEPTH && !isProse(field, dot);
                    depth++, dot = field.indexOf('.', from)) {
                Member object = objects.get(field.substring(0, dot));
                if (object == null) {
                    object = new Member(field.substring(from, dot), -1, new ArrayList<>());
                    objects.put(field.substring(0, dot), object);
                    around.add(object);
                }
                around = object.members();
                from = dot + 1;
            }
            around.add(new Member(field.substring(from), column, List.of()));
        }
    }

    /** Programs know a column such as {@code No. of items} by its whole name, which an {@code _update} keeps as one key. */
    private static boolean isProse(String field, int dot) {
        return field.startsWith(". ", dot) || field.startsWith(" .", dot - 1);
    }

    /** Writes a row's members. An object with no filled cell is left out. */
    void write(JsonGenerator out, IntPredicate isFilled, IntConsumer writeValue) {
        write(top, out, isFilled, writeValue);
    }

    private static void write(List<Member> members, JsonGenerator out, IntPredicate isFilled, IntConsumer writeValue) {
        for (Member member : members) {
            if (!member.hasAny(isFilled)) {
                continue;
            }
            out.writeName(member.name());
            if (member.members().isEmpty()) {
                writeValue.accept(member.column());
            } else {
                out.writeStartObject();
                write(member.members(), out, isFilled, writeValue);
                out.writeEndObject();
            }
        }
    }
}
