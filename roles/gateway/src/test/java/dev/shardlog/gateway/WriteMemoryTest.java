package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.HeapPool;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A document is held as a write, in an entry and in a message, beside its request's body. */
class WriteMemoryTest {
    private static final String DOCUMENT = "{'text':'" + "x".repeat(500_000) + "'}";
    private static final String BULK = "{'index':{'_id':'a'}}\n" + DOCUMENT + "\n";

    private final HeapPool pool = new HeapPool(1L << 30);

    @AutoClose
    private final Served served = new Served(2, Gateway.LIMITS, new SearchMemory(1 << 20, pool));

    WriteMemoryTest() {
        served.change(cluster -> cluster.tellsOutcomes = true);
    }

    @Test
    void aBulksCopiesTakeOfThePool() {
        assertCounted("/things/_bulk?timeout=60s", BULK);
    }

    @Test
    void oneDocumentsCopiesTakeOfThePool() {
        assertCounted("/things/_doc/a?timeout=60s", DOCUMENT);
    }

    @Test
    void anAppendsCopiesTakeOfThePool() {
        assertCounted(
                "/things/_append",
                "{'producer':'0123456789abcdef0123456789abcdef','sequence':1,'writes':[{'op':'upsert','id':'a','doc':"
                        + DOCUMENT + "}]}");
    }

    @Test
    void withoutRoomLargeWritesAreRefusedAndSmallOnesPass() {
        CompletableFuture<Served.Answer> held = hold("/things/_bulk?timeout=60s", BULK);

        assertThat(served.send("POST", "/things/_bulk", BULK).json().findValuesAsString("status"))
                .containsExactly("429");
        served.send("POST", "/things/_doc/b", DOCUMENT).isRefusal(429, "fill the memory");
        served.send("POST", "/things/_doc/c?timeout=60s", "{}");

        assertThat(served.<Integer>look(cluster -> cluster.numbersSent.size())).isEqualTo(2);
        release(held);
    }

    private void assertCounted(String path, String body) {
        long free = pool.freeBytes();
        CompletableFuture<Served.Answer> held = hold(path, body);

        assertThat(free - pool.freeBytes()).isGreaterThan(DOCUMENT.length() * 5L / 2);

        release(held);
        assertThat(pool.freeBytes()).isEqualTo(free);
    }

    private CompletableFuture<Served.Answer> hold(String path, String body) {
        served.change(cluster -> cluster.holdAppends = true);
        CompletableFuture<Served.Answer> answer = served.start(
                "POST", path, body.replace('\'', '"').getBytes(UTF_8), "Authorization", "Bearer " + Served.TOKEN);
        while (served.look(cluster -> cluster.heldAppends.isEmpty())) {
            assertThat(answer).isNotDone();
        }
        served.change(cluster -> cluster.holdAppends = false);
        return answer;
    }

    private void release(CompletableFuture<Served.Answer> held) {
        served.change(cluster -> cluster.heldAppends.forEach(Runnable::run));
        held.join();
    }
}
