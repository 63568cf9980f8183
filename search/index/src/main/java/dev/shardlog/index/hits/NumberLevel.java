package dev.shardlog.index.hits;

import dev.shardlog.documents.values.Values;
import dev.shardlog.index.columns.Sketch;
import dev.shardlog.index.geo.Ruler;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import java.util.Arrays;

/** Sorts by a column of numbers, which are their own ranks. */
final class NumberLevel implements Level {
    private final FieldReader values;
    private final boolean greatest;
    private final long missing;
    private final int[] oneDoc = new int[1];
    private final long[] oneRank = new long[1];
    private int place;

    NumberLevel(FieldReader values, boolean greatest, long missing) {
        this.values = values;
        this.greatest = greatest;
        this.missing = missing;
    }

    @Override
    public void rank(int[] docs, float[] scores, int count, long[] ranks) throws IOException {
        Arrays.fill(ranks, 0, count, missing);
        place = 0;
        values.read(docs, count, entries -> {
            int at = place;
            for (int i = 0, last = -1; i < entries.size; last = entries.docs[i++]) {
                while (docs[at] != entries.docs[i]) {
                    at++;
                }
                if (greatest || entries.docs[i] != last) {
                    ranks[at] = entries.values[i];
                }
            }
            place = at;
        });
    }

    @Override
    public long rankOf(Key key) {
        return key.number();
    }

    @Override
    public Key keyOf(int doc, float score) throws IOException {
        oneDoc[0] = doc;
        rank(oneDoc, new float[0], 1, oneRank);
        return Key.of(oneRank[0]);
    }

    @Override
    public long bound(int doc, boolean highest) {
        return values.bound(doc, highest, missing);
    }

    @Override
    public int worthBounds() {
        return values.ruler() == null ? 1 : Long.SIZE;
    }

    @Override
    public void narrow(Window window, long limit, boolean highest) throws IOException {
        Ruler ruler = values.ruler();
        if (ruler != null && !highest) {
            ruler.narrow(window, Values.real(limit), false);
        }

        Sketch sketch = values.isDirect() ? values.column().sketch() : null;
        if (sketch != null) {
            window.truncate(sketch.narrow(
                    window.docs(), window.size(), highest ? limit : Long.MIN_VALUE, highest ? Long.MAX_VALUE : limit));
        }
    }
}
