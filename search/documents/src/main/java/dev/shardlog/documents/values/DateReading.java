package dev.shardlog.documents.values;

import dev.shardlog.runtime.Failure;

/** Whose rules read a document's date in a declared format: this release's, or those of {@link EarlierDates}. */
public enum DateReading {
    PRESENT,
    EARLIER,
    PRESENT_OR_EARLIER,
    EARLIER_OR_PRESENT;

    /** Since 1970. Text that does not fit is a {@link Failure} of kind {@code INVALID}. */
    public long millis(DateFormat format, String path, String text) {
        Long millis = switch (this) {
            case PRESENT, PRESENT_OR_EARLIER -> format.read(text, false);
            case EARLIER, EARLIER_OR_PRESENT -> EarlierDates.millis(format, text, false);
        };
        if (millis != null) {
            return millis;
        }
        return switch (this) {
            case PRESENT_OR_EARLIER -> EARLIER.millis(format, path, text);
            case EARLIER_OR_PRESENT -> PRESENT.millis(format, path, text);
            case PRESENT, EARLIER -> throw format.misfit(path, text);
        };
    }
}
