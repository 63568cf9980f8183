package dev.shardlog.cli.load;

/** The rest of a file cannot be split into rows. The message names the cause, and the remedy if there is one. */
final class Unreadable extends RuntimeException {
    Unreadable(String cause) {
        super(cause, null, false, false);
    }
}
