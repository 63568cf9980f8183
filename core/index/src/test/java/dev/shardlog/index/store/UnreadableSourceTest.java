package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Document;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UnreadableSourceTest {
    /** Release 0.2.0 applied a name that starts with the byte 0xFF, if its parser had met the rest of the name before. */
    @Test
    void whatAnEarlierReleaseAppliedIsKeptEvenIfNoParserTakesIt() throws Exception {
        Copy copy = new Copy(new History(), List.of(0), new Random(1), 1 << 20, List.of());
        byte[] source = "{\"\u00ffnever met\":1}".getBytes(ISO_8859_1);
        Mapping mapping = new Mapping("shop", 1, Map.of());

        copy.store.documents().put(0, mapping, "lamp", new Document("lamp", 1, 0, source));
        copy.settle();

        assertThat(copy.store.pendingBytes()).isZero();
        assertThat(copy.store.documents().find("shop", "lamp").source()).isEqualTo(source);
    }
}
