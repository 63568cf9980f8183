package dev.shardlog.cli.levels;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Gates;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.WireName;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.TypeVariable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Describes requests and stored records as one level has them, with a line for each type within.
 *
 * <pre>
 * request writer.append: $Append -> $Append.Answers
 * $Append = compact {entries: byte[], aliases: long}
 * </pre>
 */
final class WireSchema {
    private static final Pattern LABEL = Pattern.compile("\\$[\\w.']+");

    private final int level;
    private final List<String> lines = new ArrayList<>();
    private final Map<Class<?>, String> labels = new HashMap<>();
    private final Queue<Class<?>> undescribed = new ArrayDeque<>();

    private WireSchema(int level) {
        this.level = level;
    }

    static String of(Collection<Class<?>> roots, int level) {
        WireSchema schema = new WireSchema(level);
        roots.stream()
                .filter(root -> Gates.since(root) <= level)
                .sorted(Comparator.comparing(WireSchema::heading).thenComparing(Class::getName))
                .forEach(schema::addRoot);
        return String.join("\n", schema.lines) + "\n";
    }

    /** The same text with numbers for the names of classes, which are free to change. */
    static String withoutClassNames(String schema) {
        Map<String, Integer> numbers = new HashMap<>();
        return LABEL.matcher(schema)
                .replaceAll(label -> "#" + numbers.computeIfAbsent(label.group(), first -> numbers.size()));
    }

    /** A stored record that is renamed keeps its old name as its {@link WireName}. */
    private static String heading(Class<?> root) {
        return (Request.class.isAssignableFrom(root) ? "request " : "record ")
                + (root.isAnnotationPresent(WireName.class) ? Wire.nameOf(root) : root.getSimpleName());
    }

    private void addRoot(Class<?> root) {
        String answer = Arrays.stream(root.getAnnotatedInterfaces())
                .filter(implemented -> rawOf(implemented) == Request.class)
                .map(request -> " -> " + nameOf(argumentsOf(request)[0]))
                .collect(joining());
        lines.add(heading(root) + ": " + nameOf(root) + answer);
        while (!undescribed.isEmpty()) {
            Class<?> type = undescribed.remove();
            lines.add("  " + labels.get(type) + " = " + describe(type));
        }
    }

    private String nameOf(AnnotatedType type) {
        if (type.getType() instanceof TypeVariable<?> variable) {
            return variable.getName();
        }
        String arguments = type instanceof AnnotatedParameterizedType
                ? Arrays.stream(argumentsOf(type)).map(this::nameOf).collect(joining(", ", "<", ">"))
                : "";
        return nameOf(rawOf(type)) + arguments + (type.isAnnotationPresent(Nullable.class) ? "?" : "");
    }

    private String nameOf(Class<?> type) {
        if (type.isArray()) {
            return nameOf(type.componentType()) + "[]";
        }
        if (type.isPrimitive() || (type.getPackageName().startsWith("java.") && type != Object.class)) {
            return type.getSimpleName();
        }
        if (!labels.containsKey(type)) {
            String label = "$"
                    + type.getName()
                            .substring(type.getPackageName().length() + 1)
                            .replace('$', '.');
            while (labels.containsValue(label)) {
                label += "'";
            }
            labels.put(type, label);
            undescribed.add(type);
        }
        return labels.get(type);
    }

    private String describe(Class<?> type) {
        Optional<Method> standIn = Arrays.stream(type.getDeclaredMethods())
                .filter(method -> method.isAnnotationPresent(JsonValue.class))
                .findAny();
        String cbor = standIn.map(method -> " in CBOR " + nameOf(method.getAnnotatedReturnType()))
                .orElse("");
        if (type.isEnum()) {
            return Gates.constantsAt(level, type).stream()
                            .map(constant -> constant.name()
                                    + (standIn.isEmpty()
                                            ? ""
                                            : " as " + HexFormat.of().formatHex(Wire.encode(constant))))
                            .collect(joining(" | "))
                    + cbor;
        }
        if (type.isRecord()) {
            return (type.isAnnotationPresent(Compact.class) ? "compact " : "")
                    + Arrays.stream(type.getRecordComponents())
                            .filter(component -> Gates.since(component) <= level)
                            .map(this::describe)
                            .collect(joining(", ", "{", "}"))
                    + rulesOf(type)
                    + cbor;
        }
        if (type.isSealed()) {
            return Gates.kindsAt(level, type).stream()
                            .sorted(Comparator.comparing(Wire::nameOf))
                            .map(kind -> Wire.nameOf(kind) + ": " + nameOf(kind))
                            .collect(joining(" | "))
                    + rulesOf(type);
        }
        if (standIn.isEmpty()) {
            throw new AssertionError(type + " is sent or stored, so it must be a record, an enum or a sealed type");
        }
        return cbor.strip();
    }

    private String describe(RecordComponent component) {
        return component.getName() + ": " + nameOf(component.getAnnotatedType()) + rulesOf(component.getAccessor());
    }

    /** Those of Jackson's annotations that change what is written. */
    private static String rulesOf(AnnotatedElement element) {
        JsonProperty property = element.getAnnotation(JsonProperty.class);
        JsonInclude include = element.getAnnotation(JsonInclude.class);
        JsonTypeInfo kinds = element.getAnnotation(JsonTypeInfo.class);
        return (property == null ? "" : " as " + property.value())
                + (include == null ? "" : " if " + include.value())
                + (kinds == null ? "" : " by " + kinds.use() + " " + kinds.include() + kinds.property());
    }

    private static AnnotatedType[] argumentsOf(AnnotatedType type) {
        return ((AnnotatedParameterizedType) type).getAnnotatedActualTypeArguments();
    }

    private static Class<?> rawOf(AnnotatedType type) {
        return (Class<?>) (type.getType() instanceof ParameterizedType generic ? generic.getRawType() : type.getType());
    }
}
