package dev.shardlog.cli.load;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The fields that a file brings to an index. Its values suggest them, and the index's rules for new fields have the last word. */
final class LoadPlan {
    private final DocumentFile file;
    private final Mapping before;
    private final FieldTypes types;
    private final Map<String, Field> suggested;
    private final Map<String, Field> added;

    private LoadPlan(DocumentFile file, Mapping before, FieldTypes types) {
        this.file = file;
        this.before = before;
        this.types = types;
        this.suggested = types.fields();
        suggested
                .keySet()
                .removeIf(path -> before.fields().containsKey(path)
                        || before.rulesAround(path).isClosed()
                        || isPoint(before.fields().get(Mapping.parentOf(path))));
        this.added = shape(suggested, types, before);
    }

    private static boolean isPoint(@Nullable Field field) {
        return field != null && field.type() == FieldType.GEO_POINT;
    }

    /** Numbers that no template takes stay as suggested. They are declared if the first of them to arrive could match a template. */
    private static Map<String, Field> shape(Map<String, Field> suggested, FieldTypes types, Mapping index) {
        Map<String, Field> spelled = new LinkedHashMap<>(suggested);
        spelled.replaceAll(types::asSpelled);
        Map<String, Field> longs = new LinkedHashMap<>(spelled);
        longs.replaceAll(
                (path, field) -> field.dynamicNumber() && types.hasBothSpellings(path) ? Field.DYNAMIC_LONG : field);
        Map<String, Field> ifLongsCameFirst = index.shape(longs, types.arrays());

        Map<String, Field> shaped = new LinkedHashMap<>(index.shape(spelled, types.arrays()));
        shaped.replaceAll((path, field) -> {
            if (!field.dynamicNumber()) {
                return field;
            }
            Field usual = suggested.getOrDefault(path, field);
            return usual.dynamicNumber()
                            && !ifLongsCameFirst.getOrDefault(path, field).dynamicNumber()
                    ? Field.of(FieldType.DOUBLE)
                    : usual;
        });
        return shaped;
    }

    /** Reads the whole file. */
    static LoadPlan of(DocumentFile file, Mapping index) {
        return new LoadPlan(file, index, FieldTypes.of(file.into(index.fields())));
    }

    /** For the index as it is now. Only other fields make it read the file again. */
    LoadPlan into(Mapping index) {
        return index.fields().equals(before.fields()) ? new LoadPlan(file, index, types) : of(file, index);
    }

    FieldTypes types() {
        return types;
    }

    Map<String, Field> added() {
        return added;
    }

    /** The index once it has the new fields. */
    Mapping mapping() {
        Map<String, Field> all = new HashMap<>(added);
        all.putAll(before.fields());
        return new Mapping(before.index(), 0, all, before.definition());
    }

    /** The file, read by every type that it has not chosen itself. */
    DocumentFile documents() {
        Map<String, Field> given = new HashMap<>(mapping().fields());
        given.keySet().removeIf(this::isChosenByFile);
        return file.into(given);
    }

    /** In the file's order, without those that the index will not map. */
    Map<String, Field> fieldsOfFile() {
        Map<String, Field> all = mapping().fields();
        Map<String, Field> fields = new LinkedHashMap<>(types.fields());
        fields.keySet().retainAll(all.keySet());
        fields.replaceAll(all::getOrDefault);
        return fields;
    }

    List<String> caveats() {
        Set<String> given = new HashSet<>(types.fields().keySet());
        given.removeIf(this::isChosenByFile);
        return types.caveats(given);
    }

    private boolean isChosenByFile(String path) {
        Field field = suggested.get(path);
        return field != null && field.equals(added.get(path));
    }
}
