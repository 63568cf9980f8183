package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.HiddenCopy;
import dev.shardlog.runtime.Principal;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HiddenCopyTest {
    private static final Principal OPERATOR =
            new Principal("operator", List.of(Principal.Right.READ, Principal.Right.OPERATE));

    private static Mapping hiding(String properties) {
        String request =
                "{'mappings':{'dynamic':false,'_source':{'excludes':['at.lat','at.lon','at.input']},'properties':"
                        + properties + "}}";
        Declaration declared =
                Declaration.ofNewIndex(Json.read(request.replace('\'', '"').getBytes(UTF_8)));
        return new Mapping("shop", 0, declared.fields(), declared.definition());
    }

    @ParameterizedTest
    @ValueSource(strings = {"geo_point", "completion"})
    void aNewFieldMustNotMakeHiddenMembersSearchable(String type) {
        Mapping source = hiding("{}");
        new HiddenCopy(source, hiding("{'title':{'type':'text'}}")).requireAllowed(OPERATOR);
        assertThatThrownBy(
                        () -> new HiddenCopy(source, hiding("{'at':{'type':'" + type + "'}}")).requireAllowed(OPERATOR))
                .hasMessageContaining("another mapping");
    }
}
