package io.interlock.core.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component, a subtype or an enum constant that a lower {@link FormatLevel} lacks. A marked component
 * must have a default (null, empty, zero or false), at which it is not encoded and therefore valid at every level.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.METHOD, ElementType.FIELD, ElementType.TYPE})
public @interface SinceLevel {
    /** The first level that has the element. */
    int value();

    /** For a record component: whether {@link FormatConverter} resets it to its default instead of failing. */
    boolean omittable() default false;

    /** For an enum constant: the name of the constant with which {@link FormatConverter} replaces it instead of failing. */
    String fallback() default "";
}
