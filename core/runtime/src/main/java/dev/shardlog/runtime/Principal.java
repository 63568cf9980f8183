package dev.shardlog.runtime;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Whose token a client has shown, and what it may do. */
public record Principal(String name, List<Right> rights) {
    /** The holder of the cluster's own token. */
    public static final Principal CLUSTER = new Principal("cluster", List.of(Right.values()));

    /** None implies another. */
    public enum Right {
        READ,
        WRITE,
        OPERATE;

        public static Right labelled(String label) {
            return Arrays.stream(values())
                    .filter(right -> right.label().equals(label))
                    .findAny()
                    .orElseThrow(
                            () -> Failure.invalid("'" + label + "' is no right; they are read, write and operate"));
        }

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public boolean may(Right right) {
        return rights.contains(right);
    }

    /** Words a refusal. */
    public String lacks(Right right) {
        return "the token '" + name + "' lacks the right '" + right.label() + "'";
    }
}
