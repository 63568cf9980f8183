package dev.shardlog.objectlog.format;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Extents.Extent;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * What passes its checksums in an object that has been read whole.
 *
 * @param runs those that its table names, if that can be had
 * @param isWhole whether the object is sound throughout
 */
public record SoundSpans(List<Table.Run> runs, List<Sound> spans, boolean isWhole) {
    /** Sound blocks, from {@code offset} up to {@code next}. */
    public record Sound(SegmentId segment, long offset, long next) {}

    public static SoundSpans of(String key, byte[] contents) {
        try {
            return of(key, Table.parse(contents, 0), contents, true);
        } catch (Failure damage) {
            return TableRepair.of(0, contents)
                    .map(table -> of(key, table, contents, false))
                    .orElse(new SoundSpans(List.of(), List.of(), false));
        }
    }

    private static SoundSpans of(String key, Table table, byte[] contents, boolean isTableSound) {
        StoredObject object = new StoredObject(key, table);
        List<Sound> spans = new ArrayList<>();
        boolean isWhole = isTableSound;
        int at = table.bytes();
        for (Table.Run run : table.runs()) {
            byte[] bytes = Arrays.copyOfRange(
                    contents, Math.min(at, contents.length), Math.min(at + run.bytes(), contents.length));
            Extent extent = new Extent(run.offset(), run.next(), object, at, run.bytes(), false);
            List<Block> sound =
                    RunSalvage.of(run.segment(), extent, bytes, Map.of()).sound();
            if (Block.sizeOf(sound) == run.bytes()) {
                spans.add(new Sound(run.segment(), run.offset(), run.next()));
            } else {
                isWhole = false;
                sound.forEach(block -> spans.add(new Sound(run.segment(), block.offset(), block.nextOffset())));
            }
            at += run.bytes();
        }
        return new SoundSpans(table.runs(), spans, isWhole);
    }
}
