package dev.shardlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class EntryTest {
    @Property(seed = "1")
    void writesSurviveEncoding(
            @ForAll @Size(min = 1, max = 8) List<byte[]> docs, @ForAll @StringLength(min = 1, max = 100) String id) {
        List<Write> writes = docs.stream()
                .map(doc -> new Write(Op.SET, "catalog", id, doc, new byte[] {7}))
                .toList();
        Entry entry = Entry.of(writes.getFirst().shard(4), writes);
        entry.number(new ProducerId(-1, 2), 1L << 40, 9);
        byte[] bytes = bytesOf(entry);
        Entry decoded = Entry.split(bytes, 0, bytes.length).getFirst();
        decoded.verify(4);
        assertThat(decoded.writes()).usingRecursiveComparison().isEqualTo(writes);
        assertThat(decoded.producer()).isEqualTo(new ProducerId(-1, 2));
        assertThat(decoded.sequence()).isEqualTo(1L << 40);
    }

    @Test
    void aClientMayNotLogADropOrAClaimAnywhereInAnAppend() {
        Write plain = Write.upsert("a", "b", "{}");
        byte[] first = bytesOf(Entry.of(0, List.of(plain, Write.delete("a", "c"))));
        new Append(first, 0).refuseWhatOnlyNodesMay();
        for (Op op : List.of(Op.DROP, Op.CLAIM)) {
            byte[] second = bytesOf(Entry.of(1, List.of(plain, Write.of(op, "a", "1", new byte[0]))));
            Append append = new Append(
                    ByteBuffer.allocate(first.length + second.length)
                            .put(first)
                            .put(second)
                            .array(),
                    0);
            assertThatThrownBy(append::refuseWhatOnlyNodesMay)
                    .hasMessage("only the cluster itself logs a " + op.label());
        }
    }

    @Test
    void anAppendShowsEveryIndexThatItWritesToAlsoOnADetour() {
        Append append =
                new Append(bytesOf(Entry.of(0, List.of(Write.upsert("a", "1", "{}"), Write.delete("b", "1")))), 0);
        Detour detour = new Detour(new Address("writer", 1), append);
        assertThat(List.of("a", "b", "c"))
                .filteredOn(index -> detour.writesTo(index::equals))
                .containsExactly("a", "b");
    }

    /** The checksum is mended after each change, as a faulty client would have it, so that the structure is what is tested. */
    @Test
    void whateverPassesVerificationCanBeDecoded() {
        Entry entry = Entry.of(0, List.of(Write.upsert("a", "b", "{}"), Write.delete("a", "c")));
        entry.number(new ProducerId(1, 2), 1, 0);
        RandomGenerator random = new SplittableRandom(1);
        int refused = 0;
        for (int round = 0; round < 100_000; round++) {
            byte[] bytes = bytesOf(entry);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            Bytes.putInt(bytes, 41, Bytes.crc32c(bytes, 45, bytes.length - 45));
            List<Entry> verified;
            try {
                verified = Entry.split(bytes, 0, bytes.length);
                verified.forEach(found -> found.verify(1));
            } catch (Failure refusal) {
                refused++;
                continue;
            }
            verified.forEach(found -> assertThat(found.writes()).hasSize(found.count()));
        }
        assertThat(refused).isBetween(10_000, 90_000);
    }

    @Test
    void anEntryThatNoClientWouldMakeIsRefusedByName() {
        Write plain = Write.upsert("a", "b", "{}");
        int home = plain.shard(2);
        assertRefused(1 - home, 2, List.of(plain), "belongs to shard " + home);
        assertRefused(0, 1, List.of(plain, Write.delete("a", "")), "1 to 512 bytes, not 0");
        assertRefused(0, 1, List.of(Write.delete("a", "x".repeat(513))), "1 to 512 bytes, not 513");
        assertRefused(0, 1, List.of(Write.of(Op.UPSERT, "a", "b", new byte[(1 << 20) + 1])), "limit is 1048576");
        assertRefused(0, 1, Collections.nCopies(100_001, plain), "100001 writes");
    }

    private static void assertRefused(int shard, int shards, List<Write> writes, String cause) {
        Entry entry = Entry.of(shard, writes);
        entry.number(new ProducerId(1, 2), 1, 0);
        assertThatThrownBy(() -> entry.verify(shards)).hasMessageContaining(cause);
    }

    @Test
    void aRequestIsMeasuredInBytesAndNotInLetters() {
        assertThatThrownBy(() -> WriteRules.check(Collections.nCopies(100_000, Write.delete("a", "あ".repeat(90)))))
                .hasMessageContaining("a request has 28100000 bytes");
    }

    @Test
    void theShardOfADocumentNeverChanges() {
        assertThat(IntStream.range(0, 6).map(n -> Write.shardOf("products", "sku-" + n, 256)))
                .containsExactly(66, 19, 243, 117, 21, 19);
    }

    @Test
    void countedIdsSpreadEvenly() {
        int[] counts = new int[256];
        IntStream.range(0, 256_000).forEach(n -> counts[Write.shardOf("products", "sku-" + n, 256)]++);
        assertThat(Arrays.stream(counts)).allSatisfy(count -> assertThat(count).isBetween(850, 1150));
    }

    private static byte[] bytesOf(Entry entry) {
        ByteBuffer bytes = ByteBuffer.allocate(entry.size());
        entry.copyTo(bytes);
        return bytes.array();
    }
}
