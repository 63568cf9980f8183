package dev.shardlog.index.queries;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.ValueClause;
import dev.shardlog.index.matching.Wanted;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.search.FieldExistsQuery;

/** Translates an {@code exists}. */
final class ExistsTranslator {
    private ExistsTranslator() {}

    static Clause translate(Translator translator, String field) {
        Clause text = translator.lucene(new FieldExistsQuery(field));
        return segment -> {
            FieldInfo built = segment.reader().getFieldInfos().fieldInfo(field);
            Column changing = segment.leaf().changing(field);
            if (built != null && built.hasNorms()) {
                return text.open(segment);
            }
            boolean hasTerms = changing != null
                    ? changing.hasTerms()
                    : built != null && built.getDocValuesType() == DocValuesType.SORTED_SET;
            return new ValueClause(field, Wanted.anything(hasTerms), null).open(segment);
        };
    }
}
