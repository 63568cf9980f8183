package dev.shardlog.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record's component, a request, a kind of a sealed type or an enum's constant as new in a {@linkplain Levels level}.
 * {@link Wire} leaves it out of the forms of earlier levels, and refuses to encode a value that uses it for one of those.
 *
 * <p>A new component is unused while it is 0, false, null, or an empty string, list or map, and that is how it reads from an earlier
 * level. Any other type must be nullable.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
    int value();

    /** Whether a receiver is just as right without this component, so that an earlier level gets the rest instead of a refusal. */
    boolean hint() default false;
}
