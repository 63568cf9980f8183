package dev.shardlog.query.model;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.HiddenFields;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Principal;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a copy of whole documents from one index to another does to their {@link HiddenFields}.
 *
 * @param target null if the copy will create it
 */
public record HiddenCopy(Mapping source, @Nullable Mapping target) {
    /** Whether the target's {@code _source} shows a field that the source's hides. */
    public boolean shows() {
        return !SourceFilter.shownBy(target).hidesAllThat(SourceFilter.shownBy(source));
    }

    /** A caller who may not see those fields must not order a copy in which they show, or can be searched or aggregated anew. */
    public void requireAllowed(Principal caller) {
        if (source.hidesFields() && !HiddenFields.areOpenTo(caller) && (shows() || !mapsThemAlike())) {
            throw HiddenFields.refusal("a copy of [" + source.name() + "] with another mapping");
        }
    }

    private boolean mapsThemAlike() {
        Mapping other = target;
        if (other == null || !source.definition().makesFieldsLike(other.definition())) {
            return false;
        }
        SourceFiltering filtering = new SourceFiltering();
        SourceFilter shown = SourceFilter.shownBy(source);
        return Stream.concat(source.fields().keySet().stream(), other.fields().keySet().stream())
                .allMatch(path -> {
                    Field was = source.fields().get(path);
                    Field now = other.fields().get(path);
                    boolean isShownValue = !hasMembers(was)
                            && !hasMembers(now)
                            && !Json.read(filtering.apply(
                                            shown, Json.write(Json.object().put(path, 0))))
                                    .isEmpty();
                    return isShownValue
                            || (Objects.equals(was, now)
                                    && (was == null || was.options().copyTo().isEmpty()));
                });
    }

    /** Its type and options decide what becomes of the hidden fields within it. */
    private static boolean hasMembers(@Nullable Field field) {
        return field != null
                && (field.type() == FieldType.OBJECT
                        || field.type() == FieldType.GEO_POINT
                        || field.type() == FieldType.COMPLETION);
    }
}
