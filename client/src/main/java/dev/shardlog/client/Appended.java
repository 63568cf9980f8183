package dev.shardlog.client;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What became of each write of a {@link Numbered} request. One without an ack was cut short by the {@link #failure}, or if
 * there is none, names an alias that has no write index.
 *
 * @param acks by place
 * @param indexes by place: where it went, or was last sent
 * @param inDoubt the places of those without an ack that this call may have logged, or still may
 * @param version that of the aliases by which it was last sent
 */
public record Appended(
        List<Write> writes,
        @Nullable Ack[] acks,
        @Nullable String[] indexes,
        BitSet inDoubt,
        @Nullable Failure failure,
        long version) {
    /** Every write's ack, or else the reason is thrown. It is {@code INVALID} or {@code TOO_LARGE} only if nothing is logged. */
    public List<Ack> all() {
        if (failure != null) {
            boolean saysNothingIsLogged =
                    failure.kind() == Failure.Kind.INVALID || failure.kind() == Failure.Kind.TOO_LARGE;
            throw saysNothingIsLogged && !isUntouched()
                    ? Failure.retryable("part of the request may be logged, so send it again: " + failure.getMessage())
                    : failure;
        }
        List<Ack> all = new ArrayList<>(acks.length);
        String homeless = null;
        for (int place = 0; place < acks.length; place++) {
            Ack ack = acks[place];
            if (ack == null) {
                homeless = writes.get(place).index();
            } else {
                all.add(ack);
            }
        }
        if (homeless != null) {
            throw all.isEmpty() ? Aliases.noWriteIndex(homeless) : Aliases.lostWriteIndex(homeless);
        }
        return all;
    }

    /** Whether this call has logged none of the writes, and never will. */
    public boolean isUntouched() {
        return inDoubt.isEmpty() && Arrays.stream(acks).allMatch(Objects::isNull);
    }
}
