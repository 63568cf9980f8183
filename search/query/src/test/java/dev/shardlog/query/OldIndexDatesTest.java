package dev.shardlog.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.values.DateReading;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.queries.NumberRange;
import dev.shardlog.query.queries.QueryParser;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** In an index from before 0.6.0, a date means in a request what it does in a document. */
class OldIndexDatesTest {
    private static Mapping oldIndex(String format) {
        ObjectNode exported = Json.object();
        exported.withObject("/mappings/properties/at").put("type", "date").put("format", format);
        Declaration declared = MappingJson.declareWhole(exported);
        return new Mapping("shop", 0, declared.fields(), declared.definition());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            YYYY-'W'ww-e;                             2024-W10-3
            YYYY-MM-dd||strict_date_optional_time;    2024-03-05
            yyyy-mm-dd;                               2024-03-05
            yyyy-MM-dd hh:mm:ss||yyyy-MM-dd HH:mm:ss; 2024-03-05 10:20:30
            date_optional_time||epoch_millis;         12345
            strict_date_optional_time_nanos;          2024-03-05T10
            yyyy-MM-dd;                               2024-02-30
            8strict_date_optional_time;               2024-03-05
            8epoch_second;                            12345
            """)
    void aDocumentsOwnValueFindsIt(String format, String value) {
        Mapping mapping = oldIndex(format);
        Field field = mapping.fields().values().iterator().next();
        long indexed = DateReading.EARLIER.millis(field.dateFormat(), "at", value);
        ObjectNode term = Json.object();
        term.putObject("term").put("at", value);
        ObjectNode range = Json.object();
        range.withObject("/range/at").put("gte", value).put("lte", value).put("time_zone", "Z");

        for (ObjectNode query : List.of(term, range)) {
            NumberRange sought = (NumberRange) new QueryParser(mapping, 0, null).parse(query);
            assertThat(indexed).isEqualTo(sought.from()).isLessThanOrEqualTo(sought.to());
        }
        assertThat(SearchColumn.find(List.of(mapping), "at").parse(value).number())
                .isEqualTo(indexed);
    }

    @ParameterizedTest
    @CsvSource({"8yyyy, 2026", "8date, 2026-01-01", "8basic_date, 20260101", "8year_month, 2026-01"})
    void aLeadingEightIsSkipped(String format, String value) {
        SearchColumn column = SearchColumn.find(List.of(oldIndex(format)), "at");
        long newYear = 1_767_225_600_000L;

        assertThat(column.parse(value).number()).isEqualTo(newYear);
        assertThat(column.dateFormat().printer().apply(newYear)).isEqualTo(value);
    }

    @Test
    void aWeekIsPrintedAsItWasRead() {
        SearchColumn column = SearchColumn.find(List.of(oldIndex("YYYY-'W'ww-e")), "at");

        assertThat(column.dateFormat()
                        .printer()
                        .apply(column.parse("2024-W10-3").number()))
                .isEqualTo("2024-W10-3");
    }
}
