package dev.shardlog.documents.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.values.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LikenessTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true  | 'price':{'type':'double'}
            true  | 'price':{'type':'float'},'stock':{'type':'integer'},'note':{'type':'text'}
            false | 'price':{'type':'text','analyzer':'keyword'}
            false | 'price':{'type':'float','copy_to':'title'}
            """)
    void onlyFieldsThatCanPassTheLimitsMakeACopyDiffer(boolean alike, String fields) {
        assertThat(new Likeness(withTitle("'price':{'type':'float'}"), withTitle(fields)).analysesAlike())
                .isEqualTo(alike);
    }

    private static Mapping withTitle(String fields) {
        String json = "{'mappings':{'properties':{'title':{'type':'text','analyzer':'keyword'}," + fields
                + "}},'settings':{}}";
        Declaration declared =
                MappingJson.declareWhole(Json.read(json.replace('\'', '"').getBytes(UTF_8)));
        return new Mapping("shop", 0, declared.fields(), declared.definition());
    }
}
