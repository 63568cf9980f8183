package dev.shardlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MultiSearchTest {
    @Test
    void eachSearchFailsAloneButABadHeaderFailsThemAll() {
        try (Served served = new Served(2, Gateway.LIMITS)) {
            Served.Answer answer = served.send("POST", "/one/_msearch", "\n{}\n{\"index\": [\"two\"]}\r\n{}");
            assertThat(answer.status()).isEqualTo(200);
            assertThat(answer.text()).containsSubsequence("no such index [one]", "404", "no such index [two]", "404");

            assertThat(served.send("POST", "/_msearch", "{\"routing\": \"a\"}\n{}\n")
                            .text())
                    .contains("[routing] is not supported");
            for (String body : List.of("", "{}\n", "{}\n{}\n".repeat(201))) {
                assertThat(served.send("POST", "/_msearch", body).text()).contains("1 to 200 searches");
            }
        }
    }
}
