package dev.shardlog.runtime;

import static java.lang.invoke.MethodType.methodType;

import java.io.OutputStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
    private static final MethodType WRITES_ANY = methodType(void.class, CompactOutput.class, Object.class);
    private static final MethodType READS_ANY = methodType(Object.class, CompactInput.class);

    /** The names, in {@link CompactOutput} and {@link CompactInput}, of the methods for plain values. */
    private static final Map<Class<?>, String> PLAIN = Map.of(
            boolean.class,
            "truth",
            int.class,
            "integer",
            Integer.class,
            "integer",
            long.class,
            "number",
            Long.class,
            "number",
            float.class,
            "single",
            double.class,
            "real",
            String.class,
            "text",
            byte[].class,
            "bytes",
            long[].class,
            "numbers");

    /**
     * How one type is written and read. Handles that are joined are compiled as one, where an object for each component
     * would cost several jumps to code that is seldom in the cache.
     */
    private record Form(MethodHandle writer, MethodHandle reader) {
        Form as(Class<?> type) {
            return new Form(
                    writer.asType(WRITES_ANY.changeParameterType(1, type)),
                    reader.asType(READS_ANY.changeReturnType(type)));
        }
    }

    private final Map<Class<?>, Form> records = new HashMap<>();
    private final Form root;
    private int fingerprint;

    /** Throws if something within the type has no form. */
    CompactCodec(Class<?> type) {
        try {
            this.root = recordOf(type);
        } catch (ReflectiveOperationException hidden) {
            throw new IllegalArgumentException(type + " has no compact form", hidden);
        }
    }

    void encode(Object value, OutputStream stream) {
        try {
            CompactOutput out = new CompactOutput(stream);
            out.number(fingerprint);
            root.writer().invokeExact(out, value);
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
            Object value = (Object) root.reader().invokeExact(in);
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

    private Form formOf(AnnotatedType type) throws ReflectiveOperationException {
        Class<?> raw = (Class<?>)
                (type.getType() instanceof ParameterizedType generic ? generic.getRawType() : type.getType());
        if (raw.isRecord()) {
            return recordOf(raw);
        }
        if (raw.isEnum()) {
            note(Arrays.toString(raw.getEnumConstants()));
            List<?> constants = List.of(raw.getEnumConstants());
            return named("constant", List.of(constants), List.of(constants));
        }
        if (raw.isSealed()) {
            List<Class<?>> kinds = recordsOf(raw)
                    .distinct()
                    .sorted(Comparator.comparing(Wire::nameOf))
                    .toList();
            List<Form> forms = new ArrayList<>();
            for (Class<?> kind : kinds) {
                note(Wire.nameOf(kind));
                forms.add(recordOf(kind));
            }
            return named(
                    "kind",
                    List.of(kinds, forms.stream().map(Form::writer).toList()),
                    List.of(forms.stream().map(Form::reader).toList()));
        }
        note(raw.getName());
        if (type instanceof AnnotatedParameterizedType generic && (raw == List.class || raw == Map.class)) {
            List<Form> within = new ArrayList<>();
            for (AnnotatedType argument : generic.getAnnotatedActualTypeArguments()) {
                within.add(formOf(argument));
            }
            return around(raw == List.class ? "list" : "map", within);
        }
        return named(PLAIN.getOrDefault(raw, raw.getName()), List.of(), List.of());
    }

    private static Stream<Class<?>> recordsOf(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(CompactCodec::recordsOf)
                : Stream.of(type);
    }

    /** A record may hold its own type, so it is listed before its components are looked at. */
    private Form recordOf(Class<?> type) throws ReflectiveOperationException {
        Form known = records.get(type);
        if (known != null) {
            return known;
        }
        MutableCallSite writes = new MutableCallSite(WRITES_ANY);
        MutableCallSite reads = new MutableCallSite(READS_ANY);
        records.put(type, new Form(writes.dynamicInvoker(), reads.dynamicInvoker()));

        MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        RecordComponent[] components = type.getRecordComponents();
        MethodHandle writer = MethodHandles.empty(WRITES_ANY);
        MethodHandle[] readers = new MethodHandle[components.length];
        for (int i = components.length - 1; i >= 0; i--) {
            RecordComponent component = components[i];
            boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
            note(component.getName() + nullable);
            Form plain = formOf(component.getAnnotatedType());
            Form form = (nullable ? around("nullable", List.of(plain)) : plain).as(component.getType());
            MethodHandle own =
                    MethodHandles.filterArguments(form.writer(), 1, lookup.unreflect(component.getAccessor()));
            writer = MethodHandles.foldArguments(writer, own.asType(WRITES_ANY));
            readers[i] = form.reader();
        }
        MethodHandle constructor = lookup.findConstructor(
                type,
                methodType(
                        void.class,
                        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new)));
        // Filters run from left to right.
        MethodHandle reader = MethodHandles.filterArguments(constructor, 0, readers);
        reader = MethodHandles.permuteArguments(reader, READS_ANY.changeReturnType(type), new int[readers.length]);
        Form form = new Form(writer, reader.asType(READS_ANY));
        writes.setTarget(form.writer());
        reads.setTarget(form.reader());
        records.put(type, form);
        return form;
    }

    /** A form whose methods take those of what is within it. */
    private static Form around(String name, List<Form> within) throws ReflectiveOperationException {
        return named(
                name,
                within.stream().map(form -> form.as(Object.class).writer()).toList(),
                within.stream().map(form -> form.as(Object.class).reader()).toList());
    }

    /** The methods of this name, with their first arguments given. */
    private static Form named(String name, List<?> forWriting, List<?> forReading) throws ReflectiveOperationException {
        return new Form(
                MethodHandles.insertArguments(methodOf(CompactOutput.class, name), 1, forWriting.toArray()),
                MethodHandles.insertArguments(methodOf(CompactInput.class, name), 1, forReading.toArray()));
    }

    private static MethodHandle methodOf(Class<?> owner, String name) throws ReflectiveOperationException {
        for (Method method : owner.getDeclaredMethods()) {
            if (method.getName().equals(name)) {
                return MethodHandles.lookup().unreflect(method);
            }
        }
        throw new NoSuchMethodException(name);
    }
}
