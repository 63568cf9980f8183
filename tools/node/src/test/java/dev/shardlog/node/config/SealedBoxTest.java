package dev.shardlog.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SealedBoxTest {
    private static final byte[] KEYS = "secret_key: that-of-the-mirror".getBytes(UTF_8);
    private static final Secrets OLD = new Secrets("the-old-secret-of-nodes", "the-token-of-clients", null, null);
    private static final Secrets NEW = new Secrets("the-new-secret-of-nodes", "the-token-of-clients", null, null);

    @Test
    void onlyTheNodesSecretOpensIt() {
        byte[] sealed = new SealedBox(OLD).seal(KEYS);

        assertThat(new String(sealed, UTF_8)).doesNotContain("that-of-the-mirror");
        assertThat(new SealedBox(OLD).unseal(sealed)).contains(KEYS);
        assertThat(new SealedBox(NEW).unseal(sealed)).isEmpty();
    }

    @Test
    void itFollowsAChangeOfTheSecretAndThenForgetsTheOldOne() {
        SealedBox both = new SealedBox(new Secrets(OLD.secret(), OLD.token(), null, NEW));
        byte[] first = new SealedBox(OLD).seal(KEYS);
        assertThat(both.isCurrent(first)).isFalse();

        byte[] second = both.seal(both.unseal(first).orElseThrow());
        assertThat(both.isCurrent(second)).isTrue();
        assertThat(new SealedBox(OLD).unseal(second)).contains(KEYS);
        assertThat(new SealedBox(NEW).unseal(second)).contains(KEYS);
        assertThat(new SealedBox(NEW).isCurrent(second)).isFalse();
    }
}
