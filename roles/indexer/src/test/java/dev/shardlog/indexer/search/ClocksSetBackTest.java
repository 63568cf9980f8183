package dev.shardlog.indexer.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In Goose Bay, clocks went from 00:01 back to 23:01. So one minute of a new hour and day lies amid the old one. */
class ClocksSetBackTest {
    private static final List<String> DATES =
            List.of("2010-11-07T02:50:00Z", "2010-11-07T03:10:00Z", "2010-11-07T03:00:30Z");

    @ParameterizedTest
    @ValueSource(strings = {"hour", "day"})
    void thatMinuteHasItsOwnBucketHoweverOftenItIsCounted(String unit) {
        Rig rig = new Rig(1, 1, 1, 1, 1).startAll();
        rig.create("shop", "{\"at\":{\"type\":\"date\"}}");
        for (int n = 0; n < 90; n++) {
            rig.append(Write.upsert("shop", "" + n, "{\"at\":\"" + DATES.get(n < 60 ? n % 2 : 2) + "\"}"));
        }
        rig.refresh("shop");
        String search = "{'size':0,'aggs':{'a':{'date_histogram':{'field':'at','calendar_interval':'" + unit
                + "','time_zone':'America/Goose_Bay'}}}}";

        for (int round = 0; round < 20; round++) {
            assertThat(rig.search("shop", search.replace('\'', '"'))
                            .at("/aggregations/a/buckets")
                            .valueStream()
                            .map(bucket -> bucket.get("doc_count").intValue()))
                    .containsExactly(60, 30);
        }
    }

    @ParameterizedTest
    @CsvSource({"hour,''", "day,''", "day,',\"aggs\":{\"last\":{\"max\":{\"field\":\"at\"}}}'"})
    void aDocumentWithDatesAroundThatMinuteCountsOnceInEachBucket(String unit, String children) {
        Rig rig = new Rig(1, 1, 1, 1, 1).startAll();
        rig.create("shop", "{\"at\":{\"type\":\"date\"}}");
        String dates = String.join("\",\"", DATES) + (unit.equals("day") ? "\",\"2010-11-07T04:10:00Z" : "");
        for (int n = 0; n < 90; n++) {
            rig.append(Write.upsert("shop", "" + n, "{\"at\":[\"" + dates + "\"]}"));
        }
        rig.refresh("shop");
        String search = "{'size':0,'aggs':{'a':{'date_histogram':{'field':'at','calendar_interval':'" + unit
                + "','time_zone':'America/Goose_Bay'}" + children + "}}}";

        for (int round = 0; round < 20; round++) {
            assertThat(rig.search("shop", search.replace('\'', '"'))
                            .at("/aggregations/a/buckets")
                            .valueStream()
                            .map(bucket -> bucket.get("doc_count").intValue()))
                    .containsExactly(90, 90);
        }
    }
}
