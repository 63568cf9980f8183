package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.OddIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Generated writes between generated changes of a mapping. Whatever reads them later has to come to the same index. */
class MappingHistoriesTest {
    private static final int SEEDS = Integer.getInteger("seeds", 3000);
    private static final List<String> IDS = List.of("p", "q", "r");

    /** An index, and all that has happened to it. */
    private static final class Story {
        final OneShard live = new OneShard();
        final List<ClusterState> states = new ArrayList<>();
        final List<String> verdicts = new ArrayList<>();
        final StringBuilder told = new StringBuilder();
        int declared;

        private final Random random;
        private final OddIndex odd;

        Story(int seed, int rules) throws IOException {
            random = new Random(seed);
            odd = new OddIndex(random);
            told.append("seed ").append(seed);
            while (states.isEmpty()) {
                declare(odd.creation(), Declaration::ofNewIndex);
            }
            for (int step = 0; step < 20; step++) {
                if (random.nextInt(4) > 0) {
                    write(rules);
                } else if (random.nextInt(8) == 0) {
                    declare(odd.settings(), settings -> Declaration.ofSettings(live.mapping(), settings));
                } else {
                    declare(odd.mappings(), mappings -> Declaration.ofMappings(live.mapping(), mappings));
                }
            }
        }

        private void declare(String request, Function<JsonNode, Declaration> declaration) {
            try {
                create(live, declaration.apply(json(request)));
            } catch (Failure refused) {
                return;
            }
            declared++;
            states.add(live.state);
            told.append("\ndeclare ").append(request);
        }

        private void write(int rules) throws IOException {
            Op op = List.of(Op.UPSERT, Op.UPSERT, Op.UPSERT, Op.SET, Op.SET, Op.SET, Op.SET_NESTED, Op.ADD, Op.DELETE)
                    .get(random.nextInt(9));
            String doc = switch (op) {
                case SET_NESTED -> odd.nestedPatch();
                case ADD -> "{'" + odd.path() + "':" + (random.nextBoolean() ? "1" : "0.5") + "}";
                case DELETE -> "";
                default -> odd.document();
            };
            Conditions conditions = new Conditions(
                    Conditions.Check.NONE, 0, 0, op == Op.SET ? Conditions.OR_CREATE | Conditions.SKIP_NOOP : 0);
            boolean conditional = op != Op.ADD && !op.isNested() && random.nextBoolean();
            Write write = new Write(
                    op,
                    "shop",
                    IDS.get(random.nextInt(IDS.size())),
                    doc.replace('\'', '"').getBytes(UTF_8),
                    conditional ? conditions.encode() : new byte[0]);
            verdicts.add(verdictOf(live.apply(rules, List.of(write)).getFirst()));
            states.add(live.state);
            told.append(
                    "\n%s%s %s %s: %s".formatted(op, conditional ? " if" : "", write.id(), doc, verdicts.getLast()));
        }

        /** Applies the log by the first of these states, and goes on to the next only while a write waits. */
        void checkReplayBy(List<ClusterState> known) throws IOException {
            OneShard replica = new OneShard();
            Iterator<ClusterState> next = known.iterator();
            replica.state = next.next();
            List<String> found = new ArrayList<>();
            while (found.size() < live.log.size()) {
                Outcome outcome = new Effects(replica, replica.mappings, replica.state)
                        .of(replica.notes)
                        .apply(live.log.get(found.size()));
                if (outcome == null) {
                    assertThat(next.hasNext()).as("a write waits: %s", told).isTrue();
                    replica.state = next.next();
                } else {
                    found.add(verdictOf(outcome));
                }
            }
            assertThat(found).as("%s", told).isEqualTo(verdicts);
            assertThat(contentOf(replica)).as("%s", told).isEqualTo(contentOf(live));
        }

        void checkCopyBy(Declaration declaration) throws IOException {
            OneShard copy = new OneShard();
            create(copy, declaration);
            for (String id : IDS) {
                String source = live.source(id);
                if (source != null) {
                    Outcome outcome = copy.apply(Write.upsert("shop", id, source));
                    assertThat(outcome.isRefusal())
                            .as(() -> source + " gets " + outcome.reason() + ": " + told)
                            .isFalse();
                }
            }
            assertThat(MappingJson.renderWhole(copy.mapping()))
                    .as("%s", told)
                    .isEqualTo(MappingJson.renderWhole(live.mapping()));
        }
    }

    private static JsonNode json(String text) {
        return Json.read(text.replace('\'', '"').getBytes(UTF_8));
    }

    private static void create(OneShard on, Declaration declared) {
        on.state = on.state.apply(on.mappings.extend(on.state, "shop", declared));
    }

    private static String verdictOf(Outcome outcome) {
        return outcome.kind() + " " + outcome.version() + "@" + outcome.seqNo();
    }

    private static List<String> contentOf(OneShard shard) {
        List<String> content = new ArrayList<>();
        for (Map.Entry<String, Document> each : shard.stored.entrySet()) {
            Document document = each.getValue();
            if (each.getKey().startsWith("shop/")) {
                content.add(each.getKey() + " " + document.version() + "@" + document.seqNo() + " "
                        + new String(document.source(), UTF_8));
            }
        }
        return content;
    }

    @ParameterizedTest
    @ValueSource(ints = {LogRecord.RARE_DATES_RULES, LogRecord.LATEST_RULES})
    void replicasAgreeWhicheverVersionOfTheMappingTheyKnow(int rules) throws IOException {
        int declared = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Story story = new Story(seed, rules);
            for (int first : List.of(0, story.states.size() / 2, story.states.size() - 1)) {
                story.checkReplayBy(story.states.subList(first, story.states.size()));
            }
            declared += story.declared - 1;
        }
        assertThat(declared).isGreaterThan(SEEDS);
    }

    @Test
    void theIndexThatARestoreOrALoadCreatesTakesEveryDocument() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            Story story = new Story(seed, LogRecord.LATEST_RULES);
            Mapping mapping = story.live.mapping();
            story.checkCopyBy(Declaration.ofCopy(mapping));
            story.checkCopyBy(MappingJson.declareWhole(MappingJson.renderWhole(mapping)));
        }
    }
}
