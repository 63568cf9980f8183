package dev.shardlog.objectstore;

import java.util.List;

/** An {@link ObjectFile} on this disk, and how many of its entries still count. Readers count too, so none sees it go. */
final class HeldFile {
    private final String name;
    private final List<KeyVersion> entries;
    private int uses = 1;

    HeldFile(String name, List<KeyVersion> entries) {
        this.name = name;
        this.entries = List.copyOf(entries);
    }

    String name() {
        return name;
    }

    List<KeyVersion> entries() {
        return entries;
    }

    boolean isUsed() {
        return uses > 0;
    }

    void use() {
        uses++;
    }

    void release() {
        uses--;
    }
}
