package dev.shardlog.documents.mapping;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.runtime.Wire;
import java.util.List;

/** A {@link Field} as the metadata holds it: one byte for the usual ones, since every node keeps them all, or else CBOR. */
final class StoredField {
    /** The order is stored. */
    private static final List<Field> USUAL = List.of(
            Field.DYNAMIC_TEXT,
            Field.DYNAMIC_LONG,
            Field.DYNAMIC_DOUBLE,
            Field.of(FieldType.OBJECT),
            Field.of(FieldType.TEXT),
            Field.of(FieldType.KEYWORD),
            Field.of(FieldType.BOOLEAN),
            Field.of(FieldType.LONG),
            Field.of(FieldType.INTEGER),
            Field.of(FieldType.DOUBLE),
            Field.of(FieldType.FLOAT),
            Field.of(FieldType.DATE));

    private StoredField() {}

    static byte[] encode(Field field) {
        int code = USUAL.indexOf(field);
        return code < 0 ? Wire.encode(field) : new byte[] {(byte) code};
    }

    static Field decode(byte[] bytes) {
        return bytes.length == 1 ? USUAL.get(bytes[0]) : Wire.decode(bytes, Field.class);
    }
}
