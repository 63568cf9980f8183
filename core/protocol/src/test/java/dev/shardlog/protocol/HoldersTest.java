package dev.shardlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Request;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client cannot act as a named producer without its token being asked. */
class HoldersTest {
    private static final ProducerEpoch HOLDER = new ProducerEpoch(7, 9);
    private static final Address WRITER = new Address("writer-1", 1);
    private static final List<Write> WRITES = List.of(Write.delete("shop", "lamp"));

    private static Append numbered(Entry entry) {
        entry.number(HOLDER.producer(), 1, 0);
        ByteBuffer bytes = ByteBuffer.allocate(entry.size());
        entry.copyTo(bytes);
        return new Append(bytes.array(), 0);
    }

    @Test
    void everyRequestNamesItsHolder() {
        Append append = numbered(Entry.partOfNamedRequest(0, WRITES, HOLDER.epoch()));
        LastEntries question = new LastEntries(
                HOLDER.producer(),
                List.of(0),
                UsedNames.NONE,
                new LastEntries.Holder(HOLDER.epoch(), new int[1]),
                null);

        assertThat(List.<Request.FromClient>of(
                        append, new Detour(WRITER, append), question, new Detour.ForLastEntries(WRITER, question)))
                .allMatch(request -> request.holders().equals(List.of(new Request.Holder(7, 9))));
    }

    @Test
    void anEntryWithoutItsEpochIsRefused() {
        assertThatThrownBy(numbered(Entry.of(0, WRITES))::refuseWhatOnlyNodesMay)
                .hasMessageContaining("needs an epoch");
    }
}
