package dev.shardlog.objectlog.format;

import dev.shardlog.loglet.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a damaged table from the blocks behind it, each of which names its own place and has its own checksum.
 *
 * <p>The damaged entries only say where runs end. Each must agree with its blocks in all but one respect, and the runs
 * must fill the object exactly, so a repaired table never leaves a block out. The first block is never taken from
 * beyond where the table says that it ends, since a record could pose as one there.
 */
public final class TableRepair {
    /** An entry says in two ways where its run ends, and the damage may have hit either. */
    private enum Ending {
        BY_BYTES,
        BY_OFFSET
    }

    private TableRepair() {}

    public static Optional<Table> of(long sequence, byte[] object) {
        if (object.length == Table.bytesFor(0)) {
            Table empty = new Table(sequence, List.of());
            byte[] sound = empty.allocateObject();
            long wrong = IntStream.range(0, sound.length)
                    .filter(at -> sound[at] != object[at])
                    .count();
            return wrong > 1 ? Optional.empty() : Optional.of(empty);
        }
        for (int count = 1; Table.bytesFor(count) < object.length; count++) {
            if (Block.parse(object, Table.bytesFor(count), object.length) != null) {
                if (!Table.mayHaveRuns(object, count)) {
                    break;
                }
                int runs = count;
                return withRuns(runs, sequence, object, Ending.BY_BYTES)
                        .or(() -> withRuns(runs, sequence, object, Ending.BY_OFFSET));
            }
        }
        return Optional.empty();
    }

    private static Optional<Table> withRuns(int count, long sequence, byte[] object, Ending ending) {
        List<Table.Run> runs = new ArrayList<>();
        int at = Table.bytesFor(count);
        for (Table.Run claimed : Table.uncheckedRuns(object, 0, count)) {
            Table.Run run = runAt(object, at, claimed, ending);
            if (run == null) {
                return Optional.empty();
            }
            runs.add(run);
            at += run.bytes();
        }
        return at == object.length ? Optional.of(new Table(sequence, runs)) : Optional.empty();
    }

    private static Table.@Nullable Run runAt(byte[] object, int at, Table.Run claimed, Ending ending) {
        Block first = Block.parse(object, at, object.length);
        if (first == null) {
            return null;
        }
        long next = first.nextOffset();
        int bytes = first.size();
        while (ending == Ending.BY_BYTES ? bytes != claimed.bytes() : next != claimed.next()) {
            Block block = Block.parse(object, at + bytes, object.length);
            if (block == null || block.offset() != next || !block.segment().equals(first.segment())) {
                return null;
            }
            next = block.nextOffset();
            bytes += block.size();
        }
        long wrong = Stream.of(
                        first.segment().equals(claimed.segment()),
                        first.offset() == claimed.offset(),
                        next == claimed.next(),
                        bytes == claimed.bytes())
                .filter(agrees -> !agrees)
                .count();
        return wrong > 1 ? null : new Table.Run(first.segment(), first.offset(), next, 0, bytes);
    }
}
