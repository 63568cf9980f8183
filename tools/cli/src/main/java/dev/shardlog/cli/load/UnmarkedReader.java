package dev.shardlog.cli.load;

import java.io.IOException;
import java.io.Reader;

/** Leaves out byte-order marks at the start of a line, where files that were joined end to end, or saved twice, have them. */
final class UnmarkedReader extends Reader {
    private final Reader text;
    private boolean atLineStart = true;

    UnmarkedReader(Reader text) {
        this.text = text;
    }

    @Override
    public int read(char[] buffer, int from, int length) throws IOException {
        int to = from;
        while (to == from && length > 0) {
            int count = text.read(buffer, from, length);
            if (count < 0) {
                return count;
            }
            for (int at = from; at < from + count; at++) {
                char c = buffer[at];
                if (c != '\uFEFF' || !atLineStart) {
                    buffer[to++] = c;
                    atLineStart = c == '\n' || c == '\r';
                }
            }
        }
        return to - from;
    }

    @Override
    public boolean ready() throws IOException {
        return text.ready();
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
