package dev.shardlog.index.matching;

import java.io.IOException;

/** Keeps at least those documents of a window that score this much, and as few others as it cheaply can. */
public interface ScoreFilter {
    void retain(Window window, double score) throws IOException;
}
