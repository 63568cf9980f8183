package dev.shardlog.runtime;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationFeature;

/**
 * Encodes records as CBOR, for messages and for stored state. Fields go by name, and a later level adds some with {@link Since}. Bulk
 * data travels in {@code byte[]} fields that have layouts of their own. The most frequent messages are {@link Compact} instead.
 */
public final class Wire {
    private static final ObjectMapper CBOR = mapperFor(Integer.MAX_VALUE);

    /** By level. These only write, and leave out the hints of later levels. */
    private static final Map<Integer, ObjectMapper> EARLIER = new ConcurrentHashMap<>();

    private static final ClassValue<Type> ANSWER_TYPES = new ClassValue<>() {
        @Override
        protected Type computeValue(Class<?> request) {
            for (Type implemented : request.getGenericInterfaces()) {
                if (implemented instanceof ParameterizedType type
                        && type.getRawType().equals(Request.class)) {
                    return type.getActualTypeArguments()[0];
                }
            }
            throw new IllegalArgumentException(request + " must implement Request directly");
        }
    };

    private static final ClassValue<LevelForms> FORMS = new ClassValue<>() {
        @Override
        protected LevelForms computeValue(Class<?> type) {
            return new LevelForms(type);
        }
    };

    private Wire() {}

    private static ObjectMapper mapperFor(int level) {
        return Codecs.cbor()
                .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
                .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
                .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
                .annotationIntrospector(new WireRules(level))
                .addModule(Attachments.module())
                .build();
    }

    private static ObjectMapper writerOf(Object value, int level) {
        return FORMS.get(value.getClass()).isNewestAt(level) ? CBOR : EARLIER.computeIfAbsent(level, Wire::mapperFor);
    }

    /** Encodes a value with all that it uses, whatever level that takes. */
    public static byte[] encode(Object value) {
        return encode(value, Integer.MAX_VALUE);
    }

    /** Throws a retryable {@link Failure} if the value uses something that is {@link Since} a later level. */
    public static byte[] encode(Object value, int level) {
        CompactCodec compact = FORMS.get(value.getClass()).codecFor(value, level);
        if (compact == null) {
            return writerOf(value, level).writeValueAsBytes(value);
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        compact.encode(value, out, null);
        return out.toByteArray();
    }

    /** Like the above, but leaves out the large arrays, and returns those, to be sent after it as they are. */
    public static List<byte[]> encode(Object value, int level, OutputStream out) {
        CompactCodec compact = FORMS.get(value.getClass()).codecFor(value, level);
        List<byte[]> attached = new ArrayList<>(0);
        if (compact != null) {
            compact.encode(value, out, attached);
            return attached;
        }
        writerOf(value, level)
                .writer()
                .withAttribute(Attachments.KEY, new Attachments.Outgoing(attached))
                .writeValue(out, value);
        return attached;
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        return type.cast(decode(bytes, 0, bytes.length, type));
    }

    /** Throws a {@link Failure} of kind {@code INVALID} unless the bytes hold such a value, or a retryable one if they are of an unknown level. */
    public static Object decode(byte[] bytes, int offset, int length, Type type) {
        return decode(bytes, offset, length, 0, type);
    }

    /** Like the above, for a message that is followed by {@code attachedBytes} of its large arrays. */
    public static Object decode(byte[] bytes, int offset, int length, int attachedBytes, Type type) {
        LevelForms forms = type instanceof Class<?> raw ? FORMS.get(raw) : null;
        if (forms != null && forms.isCompact()) {
            return forms.decode(new CompactInput(bytes, offset, length, attachedBytes));
        }
        try {
            Object value = attachedBytes == 0
                    ? CBOR.readValue(bytes, offset, length, CBOR.constructType(type))
                    : CBOR.readerFor(CBOR.constructType(type))
                            .withAttribute(
                                    Attachments.KEY,
                                    ByteBuffer.wrap(bytes, offset + length, attachedBytes)
                                            .slice())
                            .readValue(bytes, offset, length);
            if (value == null) {
                throw Failure.invalid("an empty " + type.getTypeName());
            }
            return value;
        } catch (JacksonException malformed) {
            throw Failure.invalid("a malformed " + type.getTypeName() + ": " + malformed.getOriginalMessage());
        }
    }

    /** Builds the codecs of a request and its answer now, which would otherwise delay the first such message. */
    public static void prepare(Class<?> request) {
        for (Type message : List.of(request, answerType(request))) {
            JavaType type = CBOR.constructType(message);
            var _ = FORMS.get(type.getRawClass());
            prepare(type, new HashSet<>());
        }
    }

    /** Jackson finds the codecs of a collection's elements and of subtypes only when it meets them. */
    private static void prepare(JavaType type, Set<JavaType> seen) {
        Class<?> raw = type.getRawClass();
        if (!seen.add(type) || raw.isAnnotationPresent(Compact.class)) {
            return;
        }
        CBOR.readerFor(type);
        CBOR.writerFor(type);
        List<Type> parts = new ArrayList<>(type.getBindings().getTypeParameters());
        if (raw.isSealed() && raw.isInterface()) {
            parts.addAll(List.of(raw.getPermittedSubclasses()));
        } else if (raw.isRecord()) {
            Arrays.stream(raw.getRecordComponents()).forEach(component -> parts.add(component.getGenericType()));
        }
        parts.forEach(part -> prepare(CBOR.constructType(part), seen));
    }

    /** The {@link WireName} of a request, or of one kind of a sealed type. */
    public static String nameOf(Class<?> type) {
        WireName name = type.getAnnotation(WireName.class);
        if (name == null) {
            throw new IllegalArgumentException(type + " needs a @WireName");
        }
        return name.value();
    }

    /** The {@code R} of a {@code Request<R>}. */
    public static Type answerType(Class<?> request) {
        return ANSWER_TYPES.get(request);
    }
}
