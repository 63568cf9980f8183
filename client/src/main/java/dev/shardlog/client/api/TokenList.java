package dev.shardlog.client.api;

import dev.shardlog.runtime.Principal.Right;
import java.util.List;

/** The answer of {@code GET /_tokens}. */
public record TokenList(List<Token> tokens) {
    /** A named token, without its secret. */
    public record Token(String name, List<Right> rights, String createdBy) {}

    /** The body of {@code PUT /_tokens/NAME}. */
    public record Grant(List<Right> rights) {}

    /** Its answer, the only one that holds the token itself. */
    public record Created(String name, String token) {
        @Override
        public String toString() {
            return "the token '" + name + "'";
        }
    }
}
