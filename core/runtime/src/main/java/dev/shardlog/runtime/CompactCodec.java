package dev.shardlog.runtime;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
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
 * large array  minus its length. Its bytes follow the message, uncopied
 * others       the count, and then the bytes, the elements, or the keys and values in turn
 * </pre>
 *
 * The fingerprint covers every name and type within, so a node of another release refuses what it would misread.
 */
final class CompactCodec {
    private static final Map<Class<?>, CompactForm> PLAIN = Map.of(
            Integer.class, CompactForm.of(Integer.class, CompactOutput::integer, CompactInput::integer),
            Long.class, CompactForm.of(Long.class, CompactOutput::number, CompactInput::number),
            String.class, CompactForm.of(String.class, CompactOutput::text, CompactInput::text),
            byte[].class, CompactForm.of(byte[].class, CompactOutput::bytes, CompactInput::bytes),
            long[].class, CompactForm.of(long[].class, CompactOutput::numbers, CompactInput::numbers));

    private final Map<Class<?>, CompactForm> records = new HashMap<>();
    private final CompactForm root;
    private int fingerprint;

    /** Throws if something within the type has no form. */
    CompactCodec(Class<?> type) {
        try {
            this.root = recordOf(type);
        } catch (ReflectiveOperationException hidden) {
            throw new IllegalArgumentException(type + " has no compact form", hidden);
        }
    }

    void encode(Object value, OutputStream stream, @Nullable List<byte[]> attached) {
        try {
            CompactOutput out = new CompactOutput(stream, attached);
            out.number(fingerprint);
            root.write(out, value);
            out.flush();
        } catch (IOException impossible) {
            throw new IllegalStateException("memory does not throw this", impossible);
        }
    }

    Object decode(byte[] bytes, int offset, int length, int attachedBytes) {
        try {
            CompactInput in = new CompactInput(bytes, offset, length, attachedBytes);
            if (in.number() != fingerprint) {
                throw CompactInput.malformed("it has the fields of another release");
            }
            Object value = root.read(in);
            in.requireEnd();
            return value;
        } catch (Failure asItIs) {
            throw asItIs;
        } catch (RuntimeException refusedByConstructor) {
            throw CompactInput.malformed(refusedByConstructor.toString());
        }
    }

    private void note(Object trait) {
        fingerprint = 31 * fingerprint + trait.toString().hashCode();
    }

    private CompactForm formOf(AnnotatedType type) throws ReflectiveOperationException {
        Class<?> raw = (Class<?>)
                (type.getType() instanceof ParameterizedType generic ? generic.getRawType() : type.getType());
        if (raw.isRecord()) {
            return recordOf(raw);
        }
        if (raw.isEnum()) {
            note(Arrays.toString(raw.getEnumConstants()));
            return CompactForm.constant(List.of(raw.getEnumConstants()));
        }
        if (raw.isSealed()) {
            List<Class<?>> kinds = recordsOf(raw)
                    .distinct()
                    .sorted(Comparator.comparing(Wire::nameOf))
                    .toList();
            List<CompactForm> forms = new ArrayList<>();
            for (Class<?> kind : kinds) {
                note(Wire.nameOf(kind));
                forms.add(recordOf(kind));
            }
            return CompactForm.sealed(kinds, forms);
        }
        note(raw.getName());
        if (type instanceof AnnotatedParameterizedType generic && (raw == List.class || raw == Map.class)) {
            AnnotatedType[] within = generic.getAnnotatedActualTypeArguments();
            return raw == List.class
                    ? CompactForm.list(formOf(within[0]))
                    : CompactForm.map(formOf(within[0]), formOf(within[1]));
        }
        CompactForm plain = PLAIN.get(raw);
        if (plain == null) {
            throw new NoSuchMethodException(raw.getName());
        }
        return plain;
    }

    private static Stream<Class<?>> recordsOf(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(CompactCodec::recordsOf)
                : Stream.of(type);
    }

    /** A record may hold its own type, so it is listed before its components are looked at. */
    private CompactForm recordOf(Class<?> type) throws ReflectiveOperationException {
        CompactForm known = records.get(type);
        if (known != null) {
            return known;
        }
        RecordComponent[] components = type.getRecordComponents();
        CompactForm[] forms = new CompactForm[components.length];
        CompactForm form = RecordForms.of(type, forms);
        records.put(type, form);
        for (int i = 0; i < components.length; i++) {
            RecordComponent component = components[i];
            boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
            note(component.getName() + nullable);
            if (RecordForms.isPrimitive(component.getType())) {
                note(component.getType());
            } else {
                CompactForm plain = formOf(component.getAnnotatedType());
                forms[i] = nullable ? CompactForm.nullable(plain) : plain;
            }
        }
        return form;
    }
}
