package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import java.util.ArrayList;
import java.util.List;

/** Keeps what a {@link DocumentWalker} makes of some scalars, so that counting them and changing columns need not read them again. */
final class TypedValues implements DocumentWalker.Sink {
    private enum Kind {
        TEXT,
        KEYWORD,
        NUMBER
    }

    private record Typed(Kind kind, String path, Field field, String text, long number) {}

    private final List<Typed> all = new ArrayList<>();

    int size() {
        return all.size();
    }

    @Override
    public void text(String path, Field field, String text) {
        all.add(new Typed(Kind.TEXT, path, field, text, 0));
    }

    @Override
    public void keyword(String path, Field field, String term) {
        all.add(new Typed(Kind.KEYWORD, path, field, term, 0));
    }

    @Override
    public void number(String path, Field field, long value) {
        all.add(new Typed(Kind.NUMBER, path, field, "", value));
    }

    /** Gives a sink those from one {@link #size} to a later one. */
    void tell(int from, int to, DocumentWalker.Sink sink) {
        for (int i = from; i < to; i++) {
            Typed each = all.get(i);
            switch (each.kind) {
                case TEXT -> sink.text(each.path, each.field, each.text);
                case KEYWORD -> sink.keyword(each.path, each.field, each.text);
                case NUMBER -> sink.number(each.path, each.field, each.number);
            }
        }
    }
}
