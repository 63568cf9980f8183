package dev.shardlog.documents.mapping;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shardlog.documents.values.FieldType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What few fields have. The names of its components are stored.
 *
 * @param copyTo the fields that are given its values too
 * @param scale the factor of a {@code scaled_float}, which is kept as a rounded double; otherwise 0
 * @param format of a date
 * @param dynamic what an object does with members that are not declared; null to do as its parent does
 * @param disabled whether an object is only kept in the source
 * @param withoutNorms whether a text's length is left out of its scores
 * @param copied whether other fields are copied to it
 * @param late whether it ignores values or {@linkplain #takesObjects takes objects}, and came after its index, so that a replica may judge a write without knowing of it
 * @param shown JSON of the options that change nothing here
 * @param nesting null unless it is an object of type {@code nested}
 */
public record FieldOptions(
        @Nullable String searchAnalyzer,
        @Nullable String normalizer,
        List<String> copyTo,
        double scale,
        @Nullable String format,
        @Nullable Dynamic dynamic,
        boolean disabled,
        boolean withoutNorms,
        boolean copied,
        boolean late,
        @Nullable String shown,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Nesting nesting,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ValueOptions reading) {
    public static final FieldOptions NONE = ofObject(null, false);

    /** Their names are stored. */
    public enum Dynamic {
        TRUE,
        FALSE,
        STRICT
    }

    /** Whether the values of a nested object also count as those of the one around it, and of the document. */
    public record Nesting(boolean inParent, boolean inRoot) {}

    static FieldOptions ofObject(@Nullable Dynamic dynamic, boolean late) {
        return new FieldOptions(null, null, List.of(), 0, null, dynamic, false, false, false, late, null, null, null);
    }

    /** Whether an object's undeclared members stay in the source alone. */
    public boolean ignores() {
        return disabled || dynamic == Dynamic.FALSE;
    }

    public ValueOptions values() {
        return reading == null ? ValueOptions.NONE : reading;
    }

    /** For a multi-field that a {@code search_as_you_type} with these options gets. */
    FieldOptions forShingles(Shingles shingles) {
        return new FieldOptions(
                searchAnalyzer,
                null,
                List.of(),
                0,
                null,
                null,
                false,
                withoutNorms || shingles.role() == Shingles.Role.PREFIXES,
                false,
                false,
                null,
                null,
                new ValueOptions(null, null, shingles, null, false, null));
    }

    /** Whether an object never gets another field. */
    public boolean isClosed() {
        return ignores() || dynamic == Dynamic.STRICT;
    }

    /** Whether it is a completion or a point: one of its values can be an object, whose members are no fields. */
    boolean takesObjects() {
        return values().completion() != null || values().special() == ValueOptions.Special.POINT;
    }

    FieldOptions asCopied() {
        return with(true, late, shown);
    }

    FieldOptions asLate() {
        return with(copied, ignores() || takesObjects(), shown);
    }

    FieldOptions withFormat(@Nullable String other) {
        return new FieldOptions(
                searchAnalyzer,
                normalizer,
                copyTo,
                scale,
                other,
                dynamic,
                disabled,
                withoutNorms,
                copied,
                late,
                shown,
                nesting,
                reading);
    }

    FieldOptions asFromStart() {
        return with(copied, false, shown);
    }

    /** For a second declaration of a field that has {@code first}. */
    FieldOptions inPlaceOf(FieldOptions first) {
        return first.with(first.copied, first.late, shown);
    }

    /** Only what a second declaration has to repeat, in one spelling. Analysers are compared apart. */
    FieldOptions essence(FieldType type) {
        return new FieldOptions(
                null,
                normalizer,
                copyTo,
                scale,
                format,
                dynamic,
                disabled,
                withoutNorms,
                false,
                false,
                null,
                nesting,
                reading == null ? null : reading.asShown(type));
    }

    private FieldOptions with(boolean isCopied, boolean isLate, @Nullable String inert) {
        return new FieldOptions(
                searchAnalyzer,
                normalizer,
                copyTo,
                scale,
                format,
                dynamic,
                disabled,
                withoutNorms,
                isCopied,
                isLate,
                inert,
                nesting,
                reading);
    }
}
