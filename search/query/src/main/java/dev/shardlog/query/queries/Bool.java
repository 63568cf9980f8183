package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;

@WireName("Bool")
public record Bool(List<Query> must, List<Query> filter, List<Query> should, List<Query> mustNot, int minimumShould)
        implements Query {
    static Query parse(QueryParser parser, JsonNode body) {
        Json.allow(
                "bool",
                body,
                "must",
                "filter",
                "should",
                "must_not",
                "minimum_should_match",
                "adjust_pure_negative",
                "boost");
        Unsupported.unlessDefault(body, "adjust_pure_negative", "true");
        List<Query> should = parser.parseAll(body.path("should"));
        return new Bool(
                parser.parseAll(body.path("must")),
                parser.parseAll(body.path("filter")),
                should,
                parser.within(parser.level().withoutInnerHits(), () -> parser.parseAll(body.path("must_not"))),
                MinimumMatch.parse(body).of(should.size()));
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return anyNeeds(must, scored)
                || anyNeeds(should, scored)
                || anyNeeds(filter, false)
                || anyNeeds(mustNot, false);
    }

    static boolean anyNeeds(List<Query> queries, boolean scored) {
        return queries.stream().anyMatch(query -> query.needsStatistics(scored));
    }
}
