package dev.shardlog.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test of the right behaviour that an open bug makes fail. The test runs, and the build fails if it passes or
 * fails in another way. Whoever fixes the bug removes the mark, and its line in the README's known issues.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bug")
@ExtendWith(KnownBug.Expectation.class)
public @interface KnownBug {
    /** The name of the bug's file in {@code journal/bugs}. */
    String id();

    /** Text that the failure, or one of its causes, has in its message. */
    String failsWith();

    /** Turns the expected failure into a pass, and a pass into a failure. */
    final class Expectation implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            check(method.getExecutable().getAnnotation(KnownBug.class), test);
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            interceptTestMethod(test, method, context);
        }

        static void check(KnownBug bug, Invocation<@Nullable Void> test) throws Throwable {
            try {
                test.proceed();
            } catch (Exception | AssertionError failure) {
                for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                    if (cause.toString().contains(bug.failsWith())) {
                        return;
                    }
                }
                throw failure;
            }
            throw new AssertionError("this test of " + bug.id() + " passes, so it is no longer a known bug");
        }
    }
}
