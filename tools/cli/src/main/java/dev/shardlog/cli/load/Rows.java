package dev.shardlog.cli.load;

/** A file that {@link Loader} reads. */
public interface Rows {
    /** Reads every row, or throws a {@link dev.shardlog.runtime.Failure} that names the file and the cause. */
    void read(RowSink sink);

    /** How far the reading has got, from 0 to 1. Only the reading thread may ask. */
    double fractionRead();
}
