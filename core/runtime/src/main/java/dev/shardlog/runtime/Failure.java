package dev.shardlog.runtime;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** An expected error. It crosses the network with its kind and message. Every other exception is fatal. */
public final class Failure extends RuntimeException {
    /** The {@link #label} of an order that was refused because a later one had come first. */
    public static final String OVERTAKEN = "overtaken_exception";

    /** What the caller may conclude. */
    public enum Kind {
        /** The segment takes no more appends, ever. */
        SEALED,
        /** Not possible now; the same request may succeed later or elsewhere. */
        RETRYABLE,
        /** Refused early because a queue is full; the same request may succeed later. */
        OVERLOADED,
        /** A timeout, a broken connection or a bad checksum: it may have happened, or still may. Never "absent". */
        UNKNOWN,
        /** The request is wrong, and nothing happened. */
        INVALID,
        /** The request passes a stated limit, and nothing happened. */
        TOO_LARGE,
        /** The request lost to another one. */
        CONFLICT,
        NOT_FOUND,
        /** It existed, and was cleaned up or has expired. */
        GONE,
        /** The caller's credentials are not accepted. */
        DENIED,
        /** The caller is known, and may not do this. */
        FORBIDDEN,
        /** A bug failed this one request, and left the node's state sound. Whether it took effect is unknown. */
        INTERNAL
    }

    private final Kind kind;
    private final String label;

    public Failure(Kind kind, String message) {
        this(kind, message, "");
    }

    private Failure(Kind kind, String message, String label) {
        super(message, null, false, false);
        this.kind = kind;
        this.label = label;
    }

    public static Failure retryable(String message) {
        return new Failure(Kind.RETRYABLE, message);
    }

    public static Failure unknown(String message) {
        return new Failure(Kind.UNKNOWN, message);
    }

    public static Failure invalid(String message) {
        return new Failure(Kind.INVALID, message);
    }

    public static Failure conflict(String message) {
        return new Failure(Kind.CONFLICT, message);
    }

    /** Returns the failure behind a future's error, or throws if the error is not an expected one. */
    public static Failure of(Throwable error) {
        Throwable cause = cause(error);
        return switch (cause) {
            case Failure failure -> failure;
            case RuntimeException unexpected -> throw unexpected;
            case Error unexpected -> throw unexpected;
            default -> throw new IllegalStateException(cause);
        };
    }

    /** The error itself, without the exceptions that futures wrap around it. */
    public static Throwable cause(Throwable error) {
        Throwable cause = error;
        while ((cause instanceof CompletionException || cause instanceof ExecutionException)
                && cause.getCause() != null) {
            cause = cause.getCause();
        }
        return cause;
    }

    public Kind kind() {
        return kind;
    }

    /** The same failure, with a name that is finer than its kind. The HTTP API shows it, but it stays on this node. */
    public Failure as(String label) {
        return new Failure(kind, getMessage(), label);
    }

    /** Empty unless {@link #as} gave it one. */
    public String label() {
        return label;
    }

    /** Whether sending the same request again can help. */
    public boolean isTransient() {
        return kind == Kind.RETRYABLE || kind == Kind.OVERLOADED || kind == Kind.UNKNOWN;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }
}
