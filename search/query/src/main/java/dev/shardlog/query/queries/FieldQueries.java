package dev.shardlog.query.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.Shingles;
import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.DynamicNumber;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.DateMath;
import dev.shardlog.runtime.Failure;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Makes the query that suits a field's type. A field that the mapping lacks matches nothing. */
final class FieldQueries {
    private static final int MAX_VALUES = 65_536;
    private static final int MAX_PATTERNS = 64;
    private static final int MAX_TERM_CHARS = 32_766;

    /** Lucene turns a prefix or the end of a range into an automaton, with a state for each byte. */
    private static final int MAX_BOUND_BYTES = 999;

    private static final BigInteger LEAST = BigInteger.valueOf(Long.MIN_VALUE);
    private static final BigInteger GREATEST = BigInteger.valueOf(Long.MAX_VALUE);

    private final Mapping mapping;
    private final long nowMillis;
    private final QueryAnalysis analysis;
    private final Set<String> booleans = new TreeSet<>();
    private int clauses;
    private int mostClauses = Query.MAX_CLAUSES;
    private int patterns;

    FieldQueries(Mapping mapping, long nowMillis, QueryString.@Nullable Syntax syntax) {
        this.analysis = new QueryAnalysis(mapping, syntax);
        this.mapping = mapping;
        this.nowMillis = nowMillis;
    }

    QueryAnalysis analysis() {
        return analysis;
    }

    Mapping mapping() {
        return mapping;
    }

    /** Reads a date that may have date math. */
    long millisOf(String path, String text, DateFormat format, boolean roundUp) {
        return DateMath.millis(path, text, format, nowMillis, roundUp);
    }

    /** The same as text that any date field takes. The fraction keeps four digits from being read as a year. */
    String plainDate(String path, String text, DateFormat format, boolean roundUp) {
        return millisOf(path, text, format, roundUp) + ".0";
    }

    /** Without date math, the field's own format, or digits that the field drops. */
    private String plain(String path, Field field, String text, boolean roundUp) {
        if (field.type() != FieldType.DATE) {
            return field.rounded(path, text);
        }
        return DateMath.isIn(text) || field.options().format() != null
                ? plainDate(path, text, mapping.dateFormatOf(field), roundUp)
                : text;
    }

    List<String> booleans() {
        return List.copyOf(booleans);
    }

    int clauses() {
        return clauses;
    }

    void allowMoreClauses(int more) {
        mostClauses += more;
    }

    void countClause() {
        if (++clauses > mostClauses) {
            throw Failure.invalid("a query may have at most " + Query.MAX_CLAUSES + " clauses");
        }
    }

    /** The text that a scalar stands for in a field. */
    String textOf(String path, String what, JsonNode value) {
        Field field = mapping.searchable(path);
        return Json.value(what, value, field == null ? null : field.type());
    }

    Query equalTo(String path, String text) {
        Field field = path.equals("_id") ? null : leaf(path);
        if (field != null && field.type().isNumeric()) {
            String held = held(path, field, text);
            return between(path, held, true, held, true);
        }
        return field != null && field.indexed() && field.type() == FieldType.TEXT
                ? new ScoredTerm(path, termOf(path, field, text))
                : anyOf(path, List.of(text));
    }

    /** A value is rounded as a {@code half_float} rounds its own, which the end of a range is not. */
    private static String held(String path, Field field, String text) {
        return field.type() == FieldType.HALF_FLOAT ? Double.toString(Values.real(field.numberOf(path, text))) : text;
    }

    Query anyOf(String path, List<String> texts) {
        if (texts.size() > MAX_VALUES) {
            throw Failure.invalid("[" + path + "] has " + texts.size() + " values; the limit is " + MAX_VALUES);
        }
        if (path.equals("_id")) {
            return new Ids(texts);
        }
        Field field = leaf(path);
        if (field == null) {
            return new MatchNone();
        }
        if (!field.type().isNumeric()) {
            List<String> terms = texts.stream()
                    .map(text -> termOf(path, field, text))
                    .distinct()
                    .toList();
            // As in OpenSearch, a boolean scores by its rarity, and a keyword does not.
            return field.type() == FieldType.BOOLEAN && field.indexed() && terms.size() == 1
                    ? new ScoredTerm(path, terms.getFirst())
                    : new Terms(path, accessTo(field), terms);
        }
        List<Query> any = new ArrayList<>();
        Map<String, LongStream.Builder> points = new TreeMap<>();
        for (String text : texts) {
            String held = held(path, field, text);
            for (NumberRange range : ranges(path, field, held, true, held, true)) {
                if (range.from() == range.to()) {
                    points.computeIfAbsent(range.path(), first -> LongStream.builder())
                            .add(range.from());
                } else {
                    // A date with no time stands for its whole day.
                    countClause();
                    any.add(range);
                }
            }
        }
        points.forEach((where, numbers) ->
                any.add(new Numbers(where, accessTo(field), numbers.build().toArray())));
        return anyOf(any);
    }

    Query between(String path, @Nullable String from, boolean withFrom, @Nullable String to, boolean withTo) {
        return between(path, leaf(path), from, withFrom, to, withTo);
    }

    Query between(
            String path,
            @Nullable Field field,
            @Nullable String from,
            boolean withFrom,
            @Nullable String to,
            boolean withTo) {
        if (field == null) {
            return new MatchNone();
        }
        if (field.type() == FieldType.BOOLEAN) {
            // As in OpenSearch, a range of one value is that term, and scores like it.
            int least = from == null ? 0 : (termOf(path, field, from).equals("true") ? 1 : 0) + (withFrom ? 0 : 1);
            int most = to == null ? 1 : (termOf(path, field, to).equals("true") ? 1 : 0) - (withTo ? 0 : 1);
            if (least == most) {
                return anyOf(path, List.of(String.valueOf(least == 1)));
            }
        }
        if (!field.type().isNumeric()) {
            return new TermRange(
                    path,
                    accessTo(field),
                    from == null ? null : boundOf(path, field, from),
                    from == null || withFrom,
                    to == null ? null : boundOf(path, field, to),
                    withTo);
        }
        List<Query> ranges = List.copyOf(ranges(path, field, from, withFrom, to, withTo));
        return ranges.size() == 1 ? ranges.getFirst() : anyOf(ranges);
    }

    /** One for each form in which the field keeps numbers, unless it can have none in the range. */
    private List<NumberRange> ranges(
            String path, Field field, @Nullable String from, boolean withFrom, @Nullable String to, boolean withTo) {
        FieldType type = field.dynamicNumber() ? FieldType.LONG : field.type();
        List<NumberRange> ranges = new ArrayList<>(2);
        addRange(
                ranges,
                path,
                field,
                from == null ? LEAST : Values.bound(path, type, plain(path, field, from, !withFrom), true, withFrom),
                to == null ? GREATEST : Values.bound(path, type, plain(path, field, to, withTo), false, withTo));
        if (field.equals(Field.DYNAMIC_DOUBLE)) {
            addRange(
                    ranges,
                    Field.realsOf(path),
                    field,
                    from == null ? LEAST : DynamicNumber.realBound(path, from, true, withFrom),
                    to == null ? GREATEST : DynamicNumber.realBound(path, to, false, withTo));
        }
        return ranges;
    }

    private static void addRange(List<NumberRange> ranges, String path, Field field, BigInteger from, BigInteger to) {
        BigInteger low = LEAST.max(from);
        BigInteger high = GREATEST.min(to);
        if (low.compareTo(high) <= 0) {
            ranges.add(new NumberRange(path, accessTo(field), low.longValue(), high.longValue()));
        }
    }

    /** Null unless the field is part of a {@code search_as_you_type}. */
    @Nullable
    Shingles shinglesOf(String path) {
        Field field = mapping.searchable(path);
        return field == null ? null : field.options().values().shingles();
    }

    Query prefix(String path, String prefix) {
        Field field = strings("[prefix]", path);
        return field == null ? new MatchNone() : new TermPrefix(path, accessTo(field), boundOf(path, field, prefix));
    }

    Query fitting(String path, TermPattern pattern) {
        Field field = strings("a pattern", path);
        return field == null
                ? new MatchNone()
                : new PatternMatch(path, accessTo(field), analysis.normalize(field, pattern));
    }

    Query fuzzy(String path, String term, Fuzziness fuzziness) {
        Field field = strings("fuzziness", path);
        if (field != null && !field.indexed()) {
            throw Failure.invalid("fuzziness is not supported on field [" + path + "] since it is not indexed");
        }
        return field == null ? new MatchNone() : new Fuzzy(path, boundOf(path, field, term), fuzziness);
    }

    Query exists(String pattern) {
        if (pattern.equals("_id")) {
            return new MatchAll();
        }
        Field named = field(pattern);
        List<Query> any = new ArrayList<>();
        for (String path : pathsOf(named != null && named.type() == FieldType.OBJECT ? pattern + ".*" : pattern)
                .filter(each -> isSearchable(field(each)))
                .toList()) {
            countClause();
            any.add(hasValue(path, requireNonNull(field(path))));
        }
        return anyOf(any);
    }

    Query hasValue(String path, Field field) {
        if ((field.docValues() && !field.dynamicNumber()) || field.type() == FieldType.TEXT) {
            return new Exists(path);
        }
        Query all = between(path, null, true, null, true);
        return all instanceof TermRange terms ? terms.asExists() : all;
    }

    private static Query anyOf(List<Query> queries) {
        return queries.isEmpty()
                ? new MatchNone()
                : new ConstantScore(new Bool(List.of(), List.of(), queries, List.of(), 0));
    }

    /** The paths that fit a pattern and can be searched for a value, multi-fields included, in order. */
    List<String> matching(String pattern) {
        return pathsOf(pattern)
                .filter(path -> isSearchable(field(path))
                        && !requireNonNull(field(path)).type().isSpecial())
                .toList();
    }

    /** The same, whether or not they can be searched. */
    Stream<String> pathsOf(String pattern) {
        if (pattern.contains("*") && (++patterns > MAX_PATTERNS || pattern.length() > Mapping.MAX_PATH_CHARS)) {
            throw Failure.invalid("a query may have at most " + MAX_PATTERNS + " patterns for fields, of "
                    + Mapping.MAX_PATH_CHARS + " characters each");
        }
        Stream<String> paths = pattern.indexOf('*') < 0
                ? Stream.of(pattern)
                : mapping.fields().entrySet().stream()
                        .flatMap(entry -> Stream.concat(
                                Stream.of(entry.getKey()),
                                entry.getValue().fields().keySet().stream().map(name -> entry.getKey() + "." + name)));
        return paths.filter(path -> Names.matches(pattern, path)).sorted();
    }

    private static boolean isSearchable(@Nullable Field field) {
        return field != null
                && field.type() != FieldType.OBJECT
                && field.type() != FieldType.COMPLETION
                && (field.indexed() || field.docValues());
    }

    /** Whether it is mapped, as a point is, in a way that no text can be sought in. */
    boolean takesNoText(String path) {
        Field field = field(path);
        return field != null
                && field.type() != FieldType.COMPLETION
                && (field.type().isSpecial() || (!field.indexed() && !field.docValues()));
    }

    /** Null if no document can have a value there. */
    @Nullable
    Field leaf(String path) {
        Field field = field(path);
        if (field != null && field.type() == FieldType.COMPLETION) {
            throw Failure.invalid("[" + path + "] is a completion, which only [suggest] can search");
        }
        if (field != null && field.type().isSpecial()) {
            throw Failure.invalid("this query is not supported on [" + path + "], which is a "
                    + field.type().label());
        }
        if (field != null && !field.indexed() && !field.docValues()) {
            throw Failure.invalid("cannot search on field [" + path + "] since it is not indexed");
        }
        if (field != null && field.type() == FieldType.BOOLEAN) {
            booleans.add(path);
        }
        return field == null || field.type() == FieldType.OBJECT ? null : field;
    }

    private @Nullable Field field(String path) {
        if (Mapping.isReserved(path)) {
            throw Failure.invalid("this query is not supported on field [" + path + "]");
        }
        return mapping.searchable(path);
    }

    private @Nullable Field strings(String feature, String path) {
        Field field = leaf(path);
        if (field != null && field.type() != FieldType.TEXT && field.type() != FieldType.KEYWORD) {
            throw Failure.invalid(feature + " needs a text or keyword field, but [" + path + "] is a "
                    + field.type().label());
        }
        return field;
    }

    private static Query.Access accessTo(Field field) {
        return !field.indexed() ? Query.Access.COLUMN : field.docValues() ? Query.Access.BOTH : Query.Access.INDEX;
    }

    private String boundOf(String path, Field field, String text) {
        String term = termOf(path, field, text);
        if (term.getBytes(UTF_8).length > MAX_BOUND_BYTES) {
            throw Failure.invalid(
                    "a prefix, bound or fuzzy term for [" + path + "] is longer than " + MAX_BOUND_BYTES + " bytes");
        }
        return term;
    }

    private String termOf(String path, Field field, String text) {
        if (text.length() > MAX_TERM_CHARS) {
            throw Failure.invalid("a term for [" + path + "] is longer than " + MAX_TERM_CHARS + " characters");
        }
        // Only in a document does no text mean false.
        if (field.type() == FieldType.BOOLEAN && text.isEmpty()) {
            throw Failure.invalid("[" + path + "] needs a boolean, not []");
        }
        return field.type() == FieldType.BOOLEAN
                ? String.valueOf(Values.truth(path, text))
                : analysis.normalize(field, text);
    }
}
