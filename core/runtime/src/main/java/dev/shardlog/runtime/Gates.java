package dev.shardlog.runtime;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Since} marks within a type, and the level that a value needs. */
public final class Gates {
    private static final Map<Class<?>, Object> UNUSED = Map.of(
            boolean.class,
            false,
            int.class,
            0,
            long.class,
            0L,
            float.class,
            0f,
            double.class,
            0d,
            String.class,
            "",
            List.class,
            List.of(),
            Map.class,
            Map.of());

    /** The components of a record that lead to a mark. */
    private static final ClassValue<List<Component>> MARKED = new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> record) {
            return Arrays.stream(record.getRecordComponents())
                    .filter(each ->
                            since(each) > 0 || !within(each.getGenericType()).isEmpty())
                    .filter(each ->
                            since(each) == 0 || !each.getAnnotation(Since.class).hint())
                    .map(Component::of)
                    .toList();
        }
    };

    private record Component(
            Method accessor, int since, @Nullable Object unused) {
        static Component of(RecordComponent component) {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            int since = Gates.since(component);
            return new Component(accessor, since, since == 0 ? null : Gates.unused(component));
        }

        int levelIn(Record record) {
            try {
                Object value = accessor.invoke(record);
                return value == null || value.equals(unused) ? 0 : Math.max(since, levelOf(value));
            } catch (ReflectiveOperationException impossible) {
                throw new IllegalStateException(impossible);
            }
        }
    }

    private Gates() {}

    /** The lowest level that can carry this value; 0 if any can. */
    public static int levelOf(@Nullable Object value) {
        return switch (value) {
            case Record record ->
                MARKED.get(record.getClass()).stream()
                        .mapToInt(component -> component.levelIn(record))
                        .reduce(since(record.getClass()), Math::max);
            case Enum<?> constant -> since(constant);
            case Collection<?> elements ->
                elements.stream().mapToInt(Gates::levelOf).reduce(0, Math::max);
            case Map<?, ?> map -> Math.max(levelOf(map.keySet()), levelOf(map.values()));
            case Optional<?> optional -> levelOf(optional.orElse(null));
            case Object[] elements -> levelOf(Arrays.asList(elements));
            case null, default -> 0;
        };
    }

    /** The levels that changed this type, or anything within it. */
    public static NavigableSet<Integer> within(Type type) {
        NavigableSet<Integer> levels = new TreeSet<>();
        collect(type, new HashSet<>(), levels);
        levels.remove(0);
        return levels;
    }

    /** 0 if it has no mark. */
    public static int since(AnnotatedElement element) {
        Since mark = element.getAnnotation(Since.class);
        return mark == null ? 0 : mark.value();
    }

    /** The constants that a level has. */
    public static List<Enum<?>> constantsAt(int level, Class<?> type) {
        List<Enum<?>> constants = new ArrayList<>();
        for (Object each : type.getEnumConstants()) {
            if (each instanceof Enum<?> constant && since(constant) <= level) {
                constants.add(constant);
            }
        }
        return constants;
    }

    /** The records of a sealed type that a level has. */
    public static List<Class<?>> kindsAt(int level, Class<?> type) {
        if (since(type) > level) {
            return List.of();
        }
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses())
                        .flatMap(kind -> kindsAt(level, kind).stream())
                        .distinct()
                        .toList()
                : List.of(type);
    }

    /** What a marked component holds when it comes from an earlier level. Throws if its type has no such value. */
    static @Nullable Object unused(RecordComponent component) {
        if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
            return null;
        }
        Object unused = UNUSED.get(component.getType());
        if (unused == null) {
            throw new IllegalArgumentException(component + " is new in a level, so it must be nullable");
        }
        return unused;
    }

    private static int since(Enum<?> constant) {
        try {
            return since(constant.getDeclaringClass().getField(constant.name()));
        } catch (NoSuchFieldException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private static void collect(Type type, Set<Type> seen, Set<Integer> levels) {
        if (!seen.add(type)) {
            return;
        }
        List<Type> parts = new ArrayList<>();
        if (type instanceof ParameterizedType generic) {
            parts.add(generic.getRawType());
            parts.addAll(List.of(generic.getActualTypeArguments()));
        } else if (type instanceof Class<?> raw) {
            levels.add(since(raw));
            if (raw.isArray()) {
                parts.add(raw.componentType());
            } else if (raw.isEnum()) {
                constantsAt(Integer.MAX_VALUE, raw).forEach(constant -> levels.add(since(constant)));
            } else if (raw.isSealed()) {
                parts.addAll(List.of(raw.getPermittedSubclasses()));
            } else if (raw.isRecord()) {
                for (RecordComponent component : raw.getRecordComponents()) {
                    levels.add(since(component));
                    parts.add(component.getGenericType());
                }
            }
        }
        parts.forEach(part -> collect(part, seen, levels));
    }
}
