package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** All that is declared of an index apart from its fields: its settings, and the options at the top of its mapping. It is immutable. */
public final class IndexDefinition {
    /** The options at the top of a mapping that are kept. */
    static final List<String> OPTIONS =
            List.of("dynamic", "dynamic_templates", "date_detection", "numeric_detection", "_meta", "_source");

    public static final IndexDefinition NONE =
            new IndexDefinition(Json.object(), Json.object(), false, false, false, false);

    private static final int MOST_BYTES = 1 << 20;

    /** For the regular expressions of one call of {@link #shape}: a character against a state. A usual field takes a few hundred. */
    private static final long MOST_MATCHING_STEPS = 4_000_000;

    private static final int STATES_PER_WEIGHT = 4;

    private final ObjectNode settings;
    private final ObjectNode options;
    private final boolean copies;
    private final boolean nests;
    private final boolean earlierValues;
    private final byte[] stored;
    private final FieldOptions root;
    private final Analyses analyses;
    private final List<DynamicTemplate> templates;
    private final boolean detectsDates;
    private final boolean multiplies;
    private final boolean ignoresMalformed;
    private final Map<String, String> slowSearches;

    /**
     * @param late see {@link FieldOptions#late}
     * @param copies whether any field or template has {@code copy_to}, or a type that indexes a value several times
     * @param nests whether any is {@code nested}
     * @param earlierValues see {@link #hasEarlierValues}
     */
    IndexDefinition(
            ObjectNode settings,
            ObjectNode options,
            boolean late,
            boolean copies,
            boolean nests,
            boolean earlierValues) {
        this.earlierValues = earlierValues;
        this.stored = Json.write((earlierValues ? Json.object().put("earlier_values", true) : Json.object())
                .put("late", late)
                .put("copies", copies)
                .put("nests", nests)
                .set("settings", settings)
                .set("options", options));
        // The mark is added to definitions that may have been at the limit already.
        if (stored.length > MOST_BYTES + (earlierValues ? "\"earlier_values\":true,".length() : 0)) {
            throw Failure.invalid("an index's settings, word lists, dynamic templates and [_meta] may have "
                    + MOST_BYTES + " bytes together");
        }
        this.settings = settings;
        this.options = options;
        this.copies = copies;
        this.nests = nests;
        this.root = FieldOptions.ofObject(FieldJson.dynamicOf(options), late);
        JsonNode analysis = IndexSettings.nested(settings).at("/index/analysis");
        this.analyses = new Analyses(analysis.isMissingNode() ? Json.object() : analysis);
        this.templates = DynamicTemplate.parseAll(options.path("dynamic_templates"));
        this.ignoresMalformed = Json.flag(settings, "index.mapping.ignore_malformed", false);
        this.slowSearches = IndexSettings.slowSearchesOf(settings);
        this.detectsDates = Json.flag(options, "date_detection", true);
        this.multiplies = copies || analyses.defined().stream().anyMatch(each -> each.growth() > 1);
    }

    static IndexDefinition decode(byte[] stored) {
        JsonNode json = Json.read(stored);
        return new IndexDefinition(
                (ObjectNode) json.get("settings"),
                (ObjectNode) json.get("options"),
                json.get("late").booleanValue(),
                json.get("copies").booleanValue(),
                json.path("nests").asBoolean(false),
                json.path("earlier_values").asBoolean(false));
    }

    /** Whether the same options decide which unmapped paths become fields, and of what kind. */
    public boolean makesFieldsLike(IndexDefinition other) {
        return Stream.of("dynamic", "dynamic_templates")
                .allMatch(name -> options.path(name).equals(other.options.path(name)));
    }

    IndexDefinition withEarlierValues() {
        return earlierValues ? this : new IndexDefinition(settings, options, root.late(), copies, nests, true);
    }

    /**
     * Whether the index predates 0.6.0, or was restored from one that does. It goes on reading dates and empty strings as it did,
     * so that a document is indexed again as it was at first.
     */
    public boolean hasEarlierValues() {
        return earlierValues;
    }

    IndexDefinition asFromStart() {
        return new IndexDefinition(settings, options, false, copies, nests, earlierValues);
    }

    IndexDefinition opened() {
        return new IndexDefinition(
                settings, options.deepCopy().without("dynamic"), false, copies, nests, earlierValues);
    }

    IndexDefinition withChecksAtMost(boolean mayCopy, boolean mayNest) {
        return (copies && !mayCopy) || (nests && !mayNest)
                ? new IndexDefinition(
                        settings, options, root.late(), copies && mayCopy, nests && mayNest, earlierValues)
                : this;
    }

    byte[] encode() {
        return stored;
    }

    public boolean isSameAs(IndexDefinition other) {
        return Arrays.equals(stored, other.stored);
    }

    /** How much it counts toward {@link Capacity#MAX_FIELDS}. */
    long weight() {
        return (stored.length + analyses.recipeChars()) / IndexHeader.BYTES_PER_WEIGHT
                + templateFields().count()
                + DynamicTemplate.statesOf(templates) / STATES_PER_WEIGHT;
    }

    ObjectNode settings() {
        return settings;
    }

    ObjectNode options() {
        return options;
    }

    FieldOptions root() {
        return root;
    }

    boolean ignoresMalformed() {
        return ignoresMalformed;
    }

    /** The thresholds of its slow log as they were given, by level, the gravest first. */
    public Map<String, String> slowSearches() {
        return slowSearches;
    }

    boolean copies() {
        return copies;
    }

    /** False if no field is {@code nested}, nor can become so by a template. */
    public boolean nests() {
        return nests;
    }

    Analyses analyses() {
        return analyses;
    }

    Stream<Field> templateFields() {
        return templates.stream().flatMap(DynamicTemplate::fields);
    }

    /** Whether a document can be indexed as more words than it has characters. */
    public boolean multiplies() {
        return multiplies;
    }

    /**
     * What {@code date_detection} and the templates make of the fields that a document's values suggest. If regular expressions make that
     * slow, it gives only the first fields. The write then waits for those, and gets the rest in later turns.
     */
    Map<String, Field> shape(Map<String, Field> guesses, Set<String> arrays, Set<String> mapped) {
        if (templates.isEmpty() && detectsDates) {
            return guesses;
        }
        Map<String, Field> shaped = new LinkedHashMap<>();
        int states = DynamicTemplate.statesOf(templates);
        long steps = 0;
        for (Map.Entry<String, Field> each : guesses.entrySet()) {
            if (steps > MOST_MATCHING_STEPS) {
                break;
            }
            String path = each.getKey();
            Field guess = each.getValue();
            String parent = Mapping.parentOf(path);
            Field around = shaped.get(parent);
            boolean hasPlace = around == null
                    ? !guesses.containsKey(parent)
                    : around.type() == FieldType.OBJECT && !around.options().isClosed();
            if (mapped.contains(path)) {
                shaped.put(path, guess);
            } else if (hasPlace && !shaped.containsKey(path)) {
                steps += (long) states * path.length();
                Field usual = guess.type() == FieldType.DATE && !detectsDates ? Field.DYNAMIC_TEXT : guess;
                (arrays.contains(path)
                                ? fromTemplate(path, Field.of(FieldType.OBJECT))
                                : Optional.<Map<String, Field>>empty())
                        .filter(IndexDefinition::takesWholeArrays)
                        .or(() -> fromTemplate(path, usual))
                        .orElse(Map.of("", usual))
                        .forEach((rest, field) -> {
                            if (shaped.size() < Mapping.MAX_FIELDS) {
                                shaped.put(path + rest, field);
                            }
                        });
            }
        }
        return shaped;
    }

    public boolean hasTemplates() {
        return !templates.isEmpty();
    }

    private Optional<Map<String, Field>> fromTemplate(String path, Field guess) {
        return templates.stream()
                .flatMap(template -> Stream.ofNullable(template.fieldsFor(path, guess)))
                .findFirst();
    }

    /** As in OpenSearch, an array is first offered to the templates for objects, and only these types take it. */
    private static boolean takesWholeArrays(Map<String, Field> fields) {
        FieldType type = requireNonNull(fields.get("")).type();
        return type == FieldType.GEO_POINT || type == FieldType.COMPLETION;
    }
}
