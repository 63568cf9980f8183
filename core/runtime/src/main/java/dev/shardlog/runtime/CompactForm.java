package dev.shardlog.runtime;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How a {@link CompactCodec} writes and reads one type. It is public only for the classes that {@link RecordForms} makes. */
@SuppressWarnings("NullAway") // Only the form of a nullable component is given null, or returns it.
public abstract class CompactForm {
    /** Lists within lists may each claim all the bytes that are left. */
    private static final int MAX_RESERVED = 1024;

    public abstract void write(CompactOutput out, Object value) throws IOException;

    public abstract Object read(CompactInput in);

    interface Writer<T> {
        void write(CompactOutput out, T value) throws IOException;
    }

    static <T> CompactForm of(Class<T> type, Writer<T> writer, Function<CompactInput, T> reader) {
        return new CompactForm() {
            @Override
            public void write(CompactOutput out, Object value) throws IOException {
                writer.write(out, type.cast(value));
            }

            @Override
            public Object read(CompactInput in) {
                return reader.apply(in);
            }
        };
    }

    /** That of a component which its level lacks. It takes no bytes. */
    static CompactForm absent(@Nullable Object unused) {
        return of(Object.class, (out, value) -> {}, in -> unused);
    }

    static CompactForm constant(List<?> constants) {
        return of(
                Object.class,
                (out, value) -> out.number(constants.indexOf(value)),
                in -> constants.get(in.choice(constants.size())));
    }

    static CompactForm sealed(List<Class<?>> kinds, List<CompactForm> forms) {
        return new CompactForm() {
            @Override
            public void write(CompactOutput out, Object value) throws IOException {
                int kind = kinds.indexOf(value.getClass());
                out.number(kind);
                forms.get(kind).write(out, value);
            }

            @Override
            public Object read(CompactInput in) {
                return in.within(forms.get(in.choice(forms.size())));
            }
        };
    }

    static CompactForm nullable(CompactForm present) {
        return new CompactForm() {
            @Override
            public void write(CompactOutput out, @Nullable Object value) throws IOException {
                out.truth(value != null);
                if (value != null) {
                    present.write(out, value);
                }
            }

            @Override
            public Object read(CompactInput in) {
                return in.truth() ? in.within(present) : null;
            }
        };
    }

    static CompactForm list(CompactForm elements) {
        return new CompactForm() {
            @Override
            public void write(CompactOutput out, Object value) throws IOException {
                List<?> list = (List<?>) value;
                int size = list.size();
                out.number(size);
                if (size > 0) {
                    for (Object element : list) {
                        elements.write(out, element);
                    }
                }
            }

            @Override
            public Object read(CompactInput in) {
                int count = in.count();
                List<Object> list = count == 0 ? List.of() : new ArrayList<>(Math.min(count, MAX_RESERVED));
                for (; count > 0; count--) {
                    list.add(in.within(elements));
                }
                return list;
            }
        };
    }

    static CompactForm map(CompactForm keys, CompactForm values) {
        return new CompactForm() {
            @Override
            public void write(CompactOutput out, Object value) throws IOException {
                Map<?, ?> map = (Map<?, ?>) value;
                out.number(map.size());
                for (Map.Entry<?, ?> entry : map.entrySet()) {
                    keys.write(out, entry.getKey());
                    values.write(out, entry.getValue());
                }
            }

            @Override
            public Object read(CompactInput in) {
                Map<Object, Object> map = new LinkedHashMap<>();
                for (int left = in.count(); left > 0; left--) {
                    map.put(in.within(keys), in.within(values));
                }
                return map;
            }
        };
    }
}
