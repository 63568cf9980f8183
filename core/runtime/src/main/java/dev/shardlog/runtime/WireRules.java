package dev.shardlog.runtime;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * Names the kinds of a sealed type by their {@link WireName}, and makes decoding refuse a null or missing component of a record, or a null element of one, unless its type allows
 * that. So decoded records keep the promise that the compiler checks for all others. A component that older data lacks says what
 * stands in for it with {@link JsonSetter}. One that is {@link Since} a level is omitted while it is unused, so that the bytes are the earlier
 * level's.
 */
public final class WireRules extends JacksonAnnotationIntrospector {
    private final int level;

    public WireRules() {
        this(Integer.MAX_VALUE);
    }

    /** For writing at a level, without the components of later ones. */
    WireRules(int level) {
        this.level = level;
    }

    @Override
    public boolean hasIgnoreMarker(MapperConfig<?> config, AnnotatedMember member) {
        return markedComponent(member).filter(each -> Gates.since(each) > level).isPresent()
                || super.hasIgnoreMarker(config, member);
    }

    @Override
    public @Nullable String findTypeName(MapperConfig<?> config, AnnotatedClass type) {
        return type.getRawType().isRecord() ? Wire.nameOf(type.getRawType()) : null;
    }

    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated annotated) {
        if (annotated instanceof AnnotatedParameter parameter
                && !parameter.hasAnnotation(JsonSetter.class)
                && parameter.getDeclaringClass().isRecord()) {
            RecordComponent[] components = parameter.getDeclaringClass().getRecordComponents();
            if (parameter.getOwner().getParameterCount() == components.length) {
                return rulesFor(components[parameter.getIndex()]);
            }
        }
        return super.findSetterInfo(config, annotated);
    }

    @Override
    public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
        return markedComponent(annotated)
                .map(component -> JsonInclude.Value.empty().withValueInclusion(whileUsed(component)))
                .orElseGet(() -> super.findPropertyInclusion(config, annotated));
    }

    private static Optional<RecordComponent> markedComponent(Annotated annotated) {
        return annotated instanceof AnnotatedMember member
                        && member.getDeclaringClass().isRecord()
                ? Arrays.stream(member.getDeclaringClass().getRecordComponents())
                        .filter(each -> each.getName().equals(member.getName()) && Gates.since(each) > 0)
                        .findAny()
                : Optional.empty();
    }

    private static JsonInclude.Include whileUsed(RecordComponent component) {
        if (Gates.unused(component) == null) {
            return JsonInclude.Include.NON_NULL;
        }
        return component.getType().isPrimitive() ? JsonInclude.Include.NON_DEFAULT : JsonInclude.Include.NON_EMPTY;
    }

    private static JsonSetter.Value rulesFor(RecordComponent component) {
        if (component.getType().isPrimitive() || component.getType() == Optional.class) {
            return JsonSetter.Value.empty();
        }
        AnnotatedType type = component.getAnnotatedType();
        boolean nullElements = type instanceof AnnotatedParameterizedType generic
                && Arrays.stream(generic.getAnnotatedActualTypeArguments()).anyMatch(WireRules::isNullable);
        Nulls missing = Gates.since(component) > 0 ? Nulls.AS_EMPTY : Nulls.FAIL;
        return JsonSetter.Value.construct(
                isNullable(type) ? Nulls.DEFAULT : missing, nullElements ? Nulls.DEFAULT : Nulls.FAIL);
    }

    private static boolean isNullable(AnnotatedType type) {
        return type.isAnnotationPresent(Nullable.class);
    }
}
