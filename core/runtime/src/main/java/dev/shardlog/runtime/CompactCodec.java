package dev.shardlog.runtime;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one {@link Compact} type at one {@linkplain Levels level}, without all that is {@link Since} a later one.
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
 * The fingerprint covers every name and type within, so it tells a receiver which level's form this is, or that it has none for it.
 */
final class CompactCodec {
    private static final Map<Class<?>, CompactForm> PLAIN = Map.of(
            Integer.class, CompactForm.of(Integer.class, CompactOutput::integer, CompactInput::integer),
            Long.class, CompactForm.of(Long.class, CompactOutput::number, CompactInput::number),
            String.class, CompactForm.of(String.class, CompactOutput::text, CompactInput::text),
            byte[].class, CompactForm.of(byte[].class, CompactOutput::bytes, CompactInput::bytes),
            long[].class, CompactForm.of(long[].class, CompactOutput::numbers, CompactInput::numbers));

    private final Map<Class<?>, CompactForm> records = new HashMap<>();
    private final int level;
    private final CompactForm root;
    private int fingerprint;

    /** Throws if something within the type has no form. */
    CompactCodec(Class<?> type, int level) {
        this.level = level;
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

    int fingerprint() {
        return fingerprint;
    }

    /** Reads what follows the fingerprint. */
    Object decode(CompactInput in) {
        try {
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
            List<Enum<?>> constants = Gates.constantsAt(level, raw);
            note(constants.stream().map(Enum::name).toList());
            return CompactForm.constant(constants);
        }
        if (raw.isSealed()) {
            List<Class<?>> kinds = Gates.kindsAt(level, raw).stream()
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

    /** A record may hold its own type, so it is listed before its components are looked at. */
    private CompactForm recordOf(Class<?> type) throws ReflectiveOperationException {
        CompactForm known = records.get(type);
        if (known != null) {
            return known;
        }
        RecordComponent[] components = type.getRecordComponents();
        CompactForm[] forms = new CompactForm[components.length];
        CompactForm form = RecordForms.of(type, level, forms);
        records.put(type, form);
        for (int i = 0; i < components.length; i++) {
            RecordComponent component = components[i];
            if (Gates.since(component) > level) {
                forms[i] = CompactForm.absent(Gates.unused(component));
                continue;
            }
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
