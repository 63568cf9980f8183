package dev.shardlog.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.shardlog.runtime.Failure;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON of many small parts takes no more heap than a few times its bytes, or is refused. */
class LargeJsonTest {
    private static byte[] emptyObjects(int count) {
        return ("{\"found\":true,\"offers\":[" + "{},".repeat(count) + "{}]}").getBytes(UTF_8);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "a.b | {'a':[{'b':1.50},{'b':null}]}",
                "-a | {'d':{},'e':'x'}",
                "a,-a.b | {'a':[{'c':[]},7]}",
                "**.c,d | {'a':[{'c':[]}],'d':{}}",
                "e.f | {}"
            })
    void aFilterKeepsWhatItNames(String paths, String kept) {
        byte[] json = "{'a':[{'b':1.50,'c':[]},{'b':null},7],'d':{},'e':'x'}"
                .replace('\'', '"')
                .getBytes(UTF_8);
        assertThat(new String(FilterPath.parse(paths).apply(json), UTF_8)).isEqualTo(kept.replace('\'', '"'));
    }

    @Test
    void aFilterBuildsNoTree() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        byte[] json = emptyObjects(1_000_000);
        FilterPath filter = FilterPath.parse("found");
        filter.apply(emptyObjects(1));
        long before = threads.getCurrentThreadAllocatedBytes();

        assertThat(new String(filter.apply(json), UTF_8)).isEqualTo("{\"found\":true}");

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2L * json.length);
    }

    @Test
    void anAnswerThatIndentingWouldMakeHugeStaysAsItIs() {
        byte[] json =
                ("{\"b\":".repeat(19) + "[" + "{\"a\":1},".repeat(300_000) + "1]" + "}".repeat(19)).getBytes(UTF_8);
        assertThat(Replies.indented(Replies.json(200, json)).body().length).isEqualTo(json.length);
    }

    @Test
    void aBodyOfTooManyPartsIsNotReadAsATree() {
        assertThatThrownBy(() -> StrictJson.readTree(emptyObjects(700_000)))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("1250000");
    }
}
