package dev.shardlog.runtime;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import java.io.OutputStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one {@link Compact} type.
 *
 * <pre>
 * message      | fingerprint | record |
 * record       its components in order
 * number       zigzag, 7 bits to a byte. Also a boolean, the bits of a float or a double, and an enum's ordinal
 * sealed type  the place of its WireName among the sorted ones, and then that record
 * nullable     0, or 1 and the value
 * others       the count, and then the bytes, the elements, or the keys and values in turn
 * </pre>
 *
 * The fingerprint covers every name and type within, so a node of another release refuses what it would misread.
 */
final class CompactCodec {
    /** How one type is written and read. */
    private record Form(Writer writer, Reader reader) {}

    private interface Writer {
        void write(CompactOutput out, Object value) throws Throwable;
    }

    private interface Reader {
        Object read(CompactInput in) throws Throwable;
    }

    private final Map<Class<?>, RecordForm> records = new HashMap<>();
    private final RecordForm root;
    private int fingerprint;

    /** Throws if something within the type has no form. */
    CompactCodec(Class<?> type) {
        this.root = recordForm(type);
    }

    void encode(Object value, OutputStream stream) {
        try {
            CompactOutput out = new CompactOutput(stream);
            out.number(fingerprint);
            root.write(out, value);
            out.flush();
        } catch (RuntimeException | Error bug) {
            throw bug;
        } catch (Throwable impossible) {
            throw new IllegalStateException("neither memory nor a record's accessor throws this", impossible);
        }
    }

    Object decode(byte[] bytes, int offset, int length) {
        try {
            CompactInput in = new CompactInput(bytes, offset, length);
            if (in.number() != fingerprint) {
                throw CompactInput.malformed("it has the fields of another release");
            }
            Object value = root.read(in);
            in.requireEnd();
            return value;
        } catch (Failure | Error asItIs) {
            throw asItIs;
        } catch (Throwable refusedByConstructor) {
            throw CompactInput.malformed(refusedByConstructor.toString());
        }
    }

    private void note(Object trait) {
        fingerprint = 31 * fingerprint + trait.toString().hashCode();
    }

    private Form formOf(AnnotatedType type) {
        Class<?> raw = (Class<?>)
                (type.getType() instanceof ParameterizedType generic ? generic.getRawType() : type.getType());
        if (type instanceof AnnotatedParameterizedType generic) {
            AnnotatedType[] within = generic.getAnnotatedActualTypeArguments();
            note(raw.getName());
            Invariants.require(raw == List.class || raw == Map.class, "only lists and maps have a compact form");
            return raw == List.class ? listOf(formOf(within[0])) : mapOf(formOf(within[0]), formOf(within[1]));
        }
        if (raw.isRecord()) {
            RecordForm record = recordForm(raw);
            return new Form(record, record);
        }
        return raw.isEnum() ? enumOf(raw.getEnumConstants()) : raw.isSealed() ? sealedOf(raw) : plainOf(raw);
    }

    private Form plainOf(Class<?> type) {
        note(type.getName());
        return switch (type.getCanonicalName()) {
            case "boolean" -> new Form((out, value) -> out.number((Boolean) value ? 1 : 0), in -> in.choice(2) == 1);
            case "int", "java.lang.Integer" ->
                new Form((out, value) -> out.number((Integer) value), in -> Math.toIntExact(in.number()));
            case "long", "java.lang.Long" -> new Form((out, value) -> out.number((Long) value), CompactInput::number);
            case "float" ->
                new Form(
                        (out, value) -> out.number(Float.floatToRawIntBits((Float) value)),
                        in -> Float.intBitsToFloat((int) in.number()));
            case "double" ->
                new Form(
                        (out, value) -> out.number(Double.doubleToRawLongBits((Double) value)),
                        in -> Double.longBitsToDouble(in.number()));
            case "java.lang.String" -> new Form((out, value) -> out.text((String) value), CompactInput::text);
            case "byte[]" -> new Form((out, value) -> out.bytes((byte[]) value), CompactInput::bytes);
            case "long[]" ->
                new Form(
                        (out, value) -> {
                            out.number(((long[]) value).length);
                            for (long number : (long[]) value) {
                                out.number(number);
                            }
                        },
                        in -> {
                            long[] numbers = new long[in.count()];
                            for (int i = 0; i < numbers.length; i++) {
                                numbers[i] = in.number();
                            }
                            return numbers;
                        });
            default -> throw new IllegalArgumentException(type + " has no compact form");
        };
    }

    private Form enumOf(Object[] constants) {
        note(Arrays.toString(constants));
        return new Form(
                (out, value) -> out.number(Arrays.asList(constants).indexOf(value)),
                in -> constants[in.choice(constants.length)]);
    }

    private Form sealedOf(Class<?> type) {
        List<Class<?>> kinds = Arrays.stream(type.getPermittedSubclasses())
                .sorted(Comparator.comparing(Wire::nameOf))
                .toList();
        kinds.forEach(kind -> note(Wire.nameOf(kind)));
        RecordForm[] forms = kinds.stream().map(this::recordForm).toArray(RecordForm[]::new);
        return new Form(
                (out, value) -> {
                    int kind = kinds.indexOf(value.getClass());
                    out.number(kind);
                    forms[kind].write(out, value);
                },
                in -> forms[in.choice(forms.length)].read(in));
    }

    private static Form listOf(Form element) {
        return new Form(
                (out, value) -> {
                    List<?> list = (List<?>) value;
                    out.number(list.size());
                    for (Object each : list) {
                        element.writer().write(out, each);
                    }
                },
                in -> {
                    int count = in.count();
                    List<Object> list = count == 0 ? List.of() : new ArrayList<>(count);
                    while (list.size() < count) {
                        list.add(element.reader().read(in));
                    }
                    return list;
                });
    }

    private static Form mapOf(Form keys, Form values) {
        return new Form(
                (out, value) -> {
                    Map<?, ?> map = (Map<?, ?>) value;
                    out.number(map.size());
                    for (Map.Entry<?, ?> entry : map.entrySet()) {
                        keys.writer().write(out, entry.getKey());
                        values.writer().write(out, entry.getValue());
                    }
                },
                in -> {
                    Map<Object, Object> map = new LinkedHashMap<>();
                    for (int left = in.count(); left > 0; left--) {
                        map.put(keys.reader().read(in), values.reader().read(in));
                    }
                    return map;
                });
    }

    /** A record may hold its own type, so it is listed before its components are looked at. */
    private RecordForm recordForm(Class<?> type) {
        RecordForm form = records.get(type);
        if (form == null) {
            try {
                form = new RecordForm(type);
                records.put(type, form);
                RecordComponent[] components = type.getRecordComponents();
                for (int i = 0; i < components.length; i++) {
                    form.components[i] = componentOf(components[i]);
                }
            } catch (ReflectiveOperationException hidden) {
                throw new IllegalArgumentException(type + " has no compact form", hidden);
            }
        }
        return form;
    }

    private Component componentOf(RecordComponent component) throws IllegalAccessException {
        boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        note(component.getName() + nullable);
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        Form form = formOf(component.getAnnotatedType());
        return new Component(
                MethodHandles.lookup().unreflect(accessor).asType(methodType(Object.class, Object.class)),
                nullable,
                form.writer(),
                form.reader());
    }

    private record Component(MethodHandle accessor, boolean nullable, Writer writer, Reader reader) {}

    private static final class RecordForm implements Writer, Reader {
        final Component[] components;
        private final MethodHandle constructor;

        RecordForm(Class<?> type) throws ReflectiveOperationException {
            Class<?>[] types = Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new);
            Constructor<?> canonical = type.getDeclaredConstructor(types);
            canonical.setAccessible(true);
            this.components = new Component[types.length];
            this.constructor = MethodHandles.lookup()
                    .unreflectConstructor(canonical)
                    .asSpreader(Object[].class, types.length)
                    .asType(methodType(Object.class, Object[].class));
        }

        @Override
        public void write(CompactOutput out, Object record) throws Throwable {
            for (Component component : components) {
                Object value = (Object) component.accessor().invokeExact(record);
                if (component.nullable()) {
                    out.number(value == null ? 0 : 1);
                }
                if (value != null || !component.nullable()) {
                    component.writer().write(out, requireNonNull(value));
                }
            }
        }

        @Override
        public Object read(CompactInput in) throws Throwable {
            in.enter();
            @Nullable Object[] values = new Object[components.length];
            for (int i = 0; i < values.length; i++) {
                if (!components[i].nullable() || in.choice(2) == 1) {
                    values[i] = components[i].reader().read(in);
                }
            }
            in.leave();
            return (Object) constructor.invokeExact(values);
        }
    }
}
