package dev.shardlog.runtime;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Has {@link Wire} encode a request or an answer, and all within it, by position and not by name. That is several times
 * cheaper, but each level has a form of its own. So it is for the most frequent messages, and never for what is
 * stored.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Compact {}
