package dev.shardlog.documents.writes;

import static dev.shardlog.testkit.Pins.assertKept;

import dev.shardlog.testkit.Pins;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag(Pins.TAG)
class LayoutsTest {
    @Test
    void conditionsAndOutcomes() {
        assertKept(
                "writes.conditions",
                new Conditions(Conditions.Check.SEQ_NO, 7, 2, Conditions.OR_CREATE, new byte[] {'{', '}'}, "shop")
                        .encode());
        assertKept(
                "writes.outcomes", Outcome.encode(List.of(new Outcome(Outcome.Kind.UPDATED, 3, 40, new byte[] {1}))));
    }
}
