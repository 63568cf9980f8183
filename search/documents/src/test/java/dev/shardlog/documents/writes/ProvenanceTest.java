package dev.shardlog.documents.writes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProvenanceTest {
    /** Under rules 6, a write without the mark may come from a node of 0.7.0. */
    @ParameterizedTest
    @CsvSource(textBlock = """
        UPSERT, SEQ_NO,   true,  true,  6, REWRITE
        UPSERT, SEQ_NO,   true,  false, 6, COPY
        UPSERT, SEQ_NO,   false, false, 6, CLIENT
        DELETE, SEQ_NO,   true,  true,  6, CLIENT
        UPSERT, NONE,     true,  false, 6, COPY
        UPSERT, EXTERNAL, true,  false, 6, COPY
        UPSERT, EXTERNAL, false, false, 6, CLIENT
        UPSERT, ABSENT,   true,  false, 6, COPY
        UPSERT, ABSENT,   true,  false, 7, CLIENT
        UPSERT, ABSENT,   true,  true,  7, COPY
        UPSERT, PLAIN,    true,  false, 6, CLIENT
        UPSERT, COPIED,   false, false, 6, COPY
        UPSERT, MERGED,   true,  false, 7, COPY
        """)
    void noCopyPassesForAClientsWrite(
            Op op, Conditions.Check check, boolean scoped, boolean marked, int rules, Provenance expected) {
        Conditions conditions = new Conditions(check, 1, 1, marked ? Conditions.DERIVED : 0);
        Write write =
                new Write(op, "shop", "a", new byte[0], (scoped ? conditions.onlyIn("shop") : conditions).encode());

        assertThat(Provenance.of(new LogRecord(0, 0, write, rules))).isEqualTo(expected);
    }
}
