package dev.shardlog.index.geo;

import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.ValueClause;
import dev.shardlog.index.matching.Wanted;
import dev.shardlog.index.matching.Window;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The documents that have a point in an area. A small area is first sought as the ranges that cover it. */
public final class AreaClause implements Clause {
    private final String field;
    private final Area area;
    private final Clause covering;

    public AreaClause(String field, Area area) {
        this.field = field;
        this.area = area;
        this.covering = new ValueClause(field, Wanted.numbers(area.cover()), null);
    }

    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        Matcher near = covering.open(segment);
        return near == null ? null : new Pass(near, segment.column(field, false), segment.maxDoc());
    }

    private final class Pass extends Matcher {
        private final Matcher near;
        private final ColumnReader points;
        private final int maxDoc;

        Pass(Matcher near, ColumnReader points, int maxDoc) {
            this.near = near;
            this.points = points;
            this.maxDoc = maxDoc;
        }

        @Override
        public Effort effort() {
            return Effort.COLUMN;
        }

        @Override
        public long cost(long enough) throws IOException {
            return near.cost(enough);
        }

        @Override
        public int next(int doc) throws IOException {
            return near.next(doc);
        }

        @Override
        public void addTo(Window window) throws IOException {
            Window found = window.spare();
            if (near.cost(maxDoc) < maxDoc) {
                near.addTo(found);
            } else {
                found.fill();
            }
            retain(found);
            window.add(found);
        }

        @Override
        public void retain(Window window) throws IOException {
            area.retain(window, points);
        }
    }
}
