package dev.shardlog.objectlog.upload;

import dev.shardlog.objectlog.batch.RecentRuns;
import dev.shardlog.objectlog.format.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One object of a window, in the making: runs of neighbouring segments, in order. Any one thread may use it. */
record WindowDraft(List<RecentRuns.Run> runs) {
    /** Runs are joined up to this share of an object, which is the least that a read of a window fetches. */
    private static final int RUNS_IN_A_FULL_OBJECT = 64;

    /** Sorts the runs of a window by segment, and cuts them into objects. */
    static List<WindowDraft> split(List<RecentRuns.Run> window, int objectBytes) {
        List<RecentRuns.Run> sorted = new ArrayList<>(window);
        sorted.sort(Comparator.comparing(RecentRuns.Run::segment).thenComparingLong(RecentRuns.Run::offset));
        long total = sorted.stream().mapToLong(RecentRuns.Run::bytes).sum();
        long evenBytes = Math.ceilDiv(total, Math.ceilDiv(total, objectBytes));
        List<WindowDraft> drafts = new ArrayList<>();
        int first = 0;
        long bytes = 0;
        for (int next = 1; next <= sorted.size(); next++) {
            bytes += sorted.get(next - 1).bytes();
            if (bytes >= evenBytes || next == sorted.size()) {
                drafts.add(new WindowDraft(List.copyOf(sorted.subList(first, next))));
                first = next;
                bytes = 0;
            }
        }
        return drafts;
    }

    Table table(long number, int objectBytes) {
        List<Table.Run> joined = new ArrayList<>();
        for (RecentRuns.Run run : runs) {
            Table.append(
                    joined,
                    new Table.Run(run.segment(), run.offset(), run.next(), 0, run.bytes()),
                    objectBytes / RUNS_IN_A_FULL_OBJECT);
        }
        return new Table(number, joined);
    }

    byte[] contents(Table table) {
        ByteBuffer object = ByteBuffer.wrap(table.allocateObject()).position(table.bytes());
        runs.forEach(run -> run.copyTo(object));
        return object.array();
    }
}
