package dev.shardlog.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreeSpaceTest {
    @ParameterizedTest
    @CsvSource({
        "70, 70",
        "70 20, 20",
        "70 20 90, 20",
        "30 30 30 30, 40",
        "20 20 20 900, 30",
        "10 10 900 900, 20",
        "0 0 0 900, 0"
    })
    void eachNodeHoldsOneCopyAtMost(String free, long room) {
        Map<String, Long> byNode = new TreeMap<>();
        for (String bytes : free.split(" ", -1)) {
            byNode.put("node-" + byNode.size(), Long.valueOf(bytes));
        }
        assertThat(new FreeSpace(byNode).bytes()).isEqualTo(room);
    }
}
