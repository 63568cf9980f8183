package dev.shardlog.documents.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.StringNode;

class MemberNameTest {
    @Test
    void aNameMayHaveASurrogatePairButNotHalfOfOne() {
        String pair = Character.toString(0x1F600);

        assertThat(Json.memberName("name", StringNode.valueOf(pair))).isEqualTo(pair);
        assertThatThrownBy(() -> Json.memberName("name", StringNode.valueOf(pair.substring(0, 1))))
                .hasMessageContaining("half of a surrogate pair");
    }
}
