package dev.shardlog.gateway.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Subjects;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.runtime.Codecs;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OrderSubjectsTest {
    private static Subjects ofCreation(String body) {
        return OrderSubjects.indexes(new ApiCall(
                null,
                Map.of("{index}", "blue"),
                Map.of(),
                EmptyHttpHeaders.INSTANCE,
                body.getBytes(UTF_8),
                0,
                null,
                null,
                null));
    }

    @Test
    void aBodyThatIsTooLargeATreeForItsEndpointIsNotBuiltHereEither() {
        String body = "{\"aliases\":{\"shop\":{}},\"other\":[%s0]}";
        assertThat(ofCreation(body.formatted(""))).isNotEqualTo(ofCreation(""));
        assertThat(ofCreation(body.formatted("0,".repeat(Codecs.TREE_TOKENS)))).isEqualTo(ofCreation(""));
    }
}
