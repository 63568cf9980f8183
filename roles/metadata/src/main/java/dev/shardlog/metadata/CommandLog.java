package dev.shardlog.metadata;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.WireName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the file of 0.1.0 and 0.2.0, whose entries are commands, and gives each the patch that it made by the rules of
 * those releases. An entry keeps its index and term, and its patch depends only on the entries before it. So members
 * whose logs have different lengths still agree on all that they share. The file stays as it is until the member has
 * passed its gate and replaces it, atomically.
 *
 * <pre>
 * file    | magic 4 | version 4 | CRC32C of those 4 | frame | frame | ...
 * frame   | length 4 | CRC32C of the length 4 | CRC32C of the body 4 | body: CBOR of some steps |
 * </pre>
 */
final class CommandLog {
    static final int VERSION = 1;

    private static final int HEADER_BYTES = StoreFormat.HEADER_BYTES;

    private record Body(List<Step> changes) {}

    private record Logged(long index, int term, @Nullable Command command) {}

    private record Whole(long index, int term, ClusterState state) {}

    private record StoredWhole(long index, int term, OldState state) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    private sealed interface Step {}

    @WireName("Term")
    private record Term(int term) implements Step {}

    @WireName("Append")
    private record Append(List<Logged> entries) implements Step {}

    @WireName("Truncate")
    private record Truncate(long from) implements Step {}

    @WireName("Fold")
    private record Fold(long through) implements Step {}

    @WireName("Install")
    private record Install(StoredWhole snapshot) implements Step {}

    private final NavigableMap<Long, Logged> entries = new TreeMap<>();
    private Whole snapshot = new Whole(0, 0, ClusterState.UNCREATED);
    private int term;

    private CommandLog() {}

    static StoreFormat.Contents read(SectorReader reader) throws IOException {
        byte[] file = reader.read(0, Math.toIntExact(reader.size()));
        CommandLog log = new CommandLog();
        int at = HEADER_BYTES;
        while (isFrame(file, at)) {
            int length = Bytes.getInt(file, at);
            ((Body) Wire.decode(file, at + HEADER_BYTES, length, Body.class))
                    .changes()
                    .forEach(log::take);
            at += HEADER_BYTES + length;
        }
        // Only the last frame can be torn, so a sound one after a bad one shows damage.
        boolean damaged = at == HEADER_BYTES
                || reader.metUnreadable()
                || IntStream.range(at, file.length).anyMatch(next -> isFrame(file, next));
        return new StoreFormat.Contents(log.image(), damaged);
    }

    private void take(Step step) {
        switch (step) {
            case Term(int next) -> term = next;
            case Append(List<Logged> added) -> added.forEach(entry -> entries.put(entry.index(), entry));
            case Truncate(long from) -> entries.tailMap(from, true).clear();
            case Fold(long through) -> {
                while (!entries.isEmpty() && entries.firstKey() <= through) {
                    Logged entry = entries.pollFirstEntry().getValue();
                    snapshot = new Whole(entry.index(), entry.term(), replay(snapshot.state(), entry));
                }
            }
            case Install(StoredWhole installed) -> {
                snapshot = new Whole(
                        installed.index(), installed.term(), installed.state().migrate());
                entries.clear();
            }
        }
    }

    private Image image() {
        Image.Snapshot start = new Image.Snapshot(snapshot.index(), snapshot.term(), snapshot.state());
        CheckedState checked = start.ledger().checked();
        List<Image.Entry> decided = new ArrayList<>();
        for (Logged entry : entries.values()) {
            ClusterState next = replay(checked.state(), entry);
            Decision decision = Decision.NOTHING;
            if (next.version() > checked.version()) {
                Patch.Step step = Patch.between(checked, next);
                checked = step.after();
                decision = new Decision(step.patch(), null);
            }
            decided.add(new Image.Entry(entry.index(), entry.term(), decision));
        }
        return new Image(term, start, List.copyOf(decided));
    }

    private static ClusterState replay(ClusterState before, Logged entry) {
        try {
            return entry.command() == null ? before : before.replay(entry.command());
        } catch (RuntimeException refused) {
            return before;
        }
    }

    private static boolean isFrame(byte[] file, int at) {
        if (file.length - at < HEADER_BYTES) {
            return false;
        }
        int length = Bytes.getInt(file, at);
        return length > 0
                && length <= file.length - at - HEADER_BYTES
                && Bytes.getInt(file, at + 4) == Bytes.crc32c(file, at, 4)
                && Bytes.getInt(file, at + 8) == Bytes.crc32c(file, at + HEADER_BYTES, length);
    }
}
