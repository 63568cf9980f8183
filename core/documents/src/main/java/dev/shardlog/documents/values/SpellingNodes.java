package dev.shardlog.documents.values;

import java.math.BigDecimal;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ValueNode;

/** Makes the nodes of one parser's tree, such that {@code asString} gives a decimal as it was written: {@code 1e2}, and not {@code 1E+2}. */
final class SpellingNodes extends JsonNodeFactory {
    private static final long serialVersionUID = 1;

    private static final class Spelled extends DecimalNode {
        private static final long serialVersionUID = 1;

        private final String spelling;

        Spelled(BigDecimal value, String spelling) {
            super(value);
            this.spelling = spelling;
        }

        @Override
        public String asString() {
            return spelling;
        }
    }

    private final transient JsonParser parser;

    SpellingNodes(JsonParser parser) {
        this.parser = parser;
    }

    @Override
    public ValueNode numberNode(BigDecimal value) {
        return parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                ? new Spelled(value, parser.getString())
                : super.numberNode(value);
    }
}
