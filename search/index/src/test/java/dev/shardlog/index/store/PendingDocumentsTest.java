package dev.shardlog.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.writes.Cut;
import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.store.PendingDocuments.Pending;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PendingDocumentsTest {
    @Test
    void thoseOfOneScopeAndShardAreFoundAmongAnyOthers() {
        PendingDocuments pending = new PendingDocuments();
        List<Pending> held = new ArrayList<>();
        Random random = new Random(1);
        for (int step = 0; step < 2000; step++) {
            String scope = "day-" + random.nextInt(4);
            int shard = random.nextInt(3);
            if (held.isEmpty() || random.nextInt(100) < (step < 1000 ? 60 : 30)) {
                DocumentKey key = DocumentKey.of(scope, "id-" + step);
                held.add(pending.add(key, Row.of(key, shard, 1, step, Cut.allText(new byte[0])), new byte[0], step));
            } else {
                pending.remove(held.remove(random.nextInt(held.size())));
            }
            assertThat(pending.of(scope, shard))
                    .containsExactlyElementsOf(held.stream()
                            .filter(each ->
                                    each.shard == shard && each.row.scope().equals(scope))
                            .toList());
        }
    }
}
