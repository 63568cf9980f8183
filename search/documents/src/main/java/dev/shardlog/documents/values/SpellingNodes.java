package dev.shardlog.documents.values;

import java.math.BigDecimal;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.NumericNode;
import tools.jackson.databind.node.ValueNode;

/** Makes the nodes of one parser's tree, such that {@code asString} gives a number as it was written: {@code 1e2}, and not {@code 1E+2}. */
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

    private static final class NegativeZero extends IntNode {
        private static final long serialVersionUID = 1;

        NegativeZero() {
            super(0);
        }

        @Override
        public String asString() {
            return "-0";
        }
    }

    private final transient JsonParser parser;

    SpellingNodes(JsonParser parser) {
        this.parser = parser;
    }

    /** Whether it is a number whose value alone may be written otherwise. */
    static boolean hasOwnSpelling(JsonNode json) {
        return json.isBigDecimal() || json instanceof NegativeZero;
    }

    @Override
    public NumericNode numberNode(int value) {
        return value == 0
                        && parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                        && parser.getString().equals("-0")
                ? new NegativeZero()
                : super.numberNode(value);
    }

    @Override
    public ValueNode numberNode(BigDecimal value) {
        return parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                ? new Spelled(value, parser.getString())
                : super.numberNode(value);
    }
}
