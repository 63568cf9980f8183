package dev.shardlog.index.analysis;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Steps;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists the words of some texts for {@code _analyze}. */
public final class TokenLister {
    private static final int MOST_TOKENS = 10_000;
    private static final int MOST_CHARS = 1 << 20;
    private static final long MOST_STEPS = 400_000_000;

    private TokenLister() {}

    /** @param gap the positions between two texts */
    public static ObjectNode list(Analyzer analyzer, List<String> texts, int gap) throws IOException {
        ObjectNode json = Json.object();
        ArrayNode tokens = json.putArray("tokens");
        int position = -1;
        int offset = 0;
        int chars = 0;
        WorkMeter meter = WorkMeter.ofThread();
        Steps steps = new Steps(MOST_STEPS, "analysing the texts of [_analyze]", "send fewer");
        for (String text : texts) {
            long before = meter.steps();
            try (TokenStream stream = analyzer.tokenStream("", text)) {
                CharTermAttribute term = stream.addAttribute(CharTermAttribute.class);
                OffsetAttribute place = stream.addAttribute(OffsetAttribute.class);
                TypeAttribute kind = stream.addAttribute(TypeAttribute.class);
                PositionIncrementAttribute step = stream.addAttribute(PositionIncrementAttribute.class);
                PositionLengthAttribute length = stream.addAttribute(PositionLengthAttribute.class);
                stream.reset();
                while (stream.incrementToken()) {
                    chars += term.length();
                    if (tokens.size() == MOST_TOKENS || chars > MOST_CHARS) {
                        throw Failure.invalid("[_analyze] lists at most " + MOST_TOKENS + " tokens, of " + MOST_CHARS
                                + " characters together");
                    }
                    position += step.getPositionIncrement();
                    ObjectNode token = tokens.addObject()
                            .put("token", term.toString())
                            .put("start_offset", offset + place.startOffset())
                            .put("end_offset", offset + place.endOffset())
                            .put("type", kind.type())
                            .put("position", position);
                    if (length.getPositionLength() > 1) {
                        token.put("positionLength", length.getPositionLength());
                    }
                }
                stream.end();
                offset += place.endOffset() + 1;
                position += step.getPositionIncrement() + gap;
            }
            steps.spend(meter.steps() - before);
        }
        return json;
    }
}
