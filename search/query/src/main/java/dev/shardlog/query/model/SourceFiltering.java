package dev.shardlog.query.model;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Steps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Applies one request's {@link SourceFilter}s, on threads that others wait for. So it bounds the work of matching patterns, and
 * remembers what they make of each path, since documents and the elements of arrays repeat theirs. Any thread may call.
 */
public final class SourceFiltering {
    /** A second's work, or a few with the worst patterns. Counting it bounds the time without a clock. */
    private static final long MOST_STEPS = 500_000_000;

    /** For trying a pattern on a path, besides comparing their characters. */
    private static final int STEPS_OF_TRY = 64;

    private static final int CHARS_IN_STEP = 8;
    private static final long MOST_REMEMBERED_BYTES = 2 << 20;
    private static final int ENTRY_BYTES = 96;

    private final Map<SourceFilter, Walk> walks = new ConcurrentHashMap<>();
    private final Steps steps = new Steps(
            MOST_STEPS, "matching the patterns of [_source]", "use fewer or shorter ones, or ask for fewer documents");
    private final AtomicLong rememberedBytes = new AtomicLong();

    /** Fails as {@code INVALID} once the request has used up its work. */
    public byte[] apply(SourceFilter filter, byte[] source) {
        if (filter.equals(SourceFilter.ALL)) {
            return source;
        }
        Walk walk = walks.get(filter);
        if (walk == null) {
            walk = new Walk(filter);
            if (!filter.costsLittle() && mayRemember(8 * ENTRY_BYTES)) {
                walks.put(filter, walk);
            }
        }
        return Json.write(walk.filter("", Json.read(source), filter.includes().isEmpty()));
    }

    /** @param shown what the {@linkplain SourceFilter#shownBy mapping shows} */
    public byte[] apply(SourceFilter shown, SourceFilter asked, byte[] source) {
        return apply(asked, apply(shown, source));
    }

    private boolean mayRemember(long bytes) {
        return rememberedBytes.addAndGet(bytes) <= MOST_REMEMBERED_BYTES;
    }

    /** Whether any of some patterns stands in a relation to a path. */
    private final class Question {
        private final List<String> patterns;
        private final BiPredicate<String, String> relation;
        private final boolean counted;
        private final Map<String, Boolean> answers = new ConcurrentHashMap<>();

        Question(List<String> patterns, BiPredicate<String, String> relation, boolean counted) {
            this.patterns = patterns;
            this.relation = relation;
            this.counted = counted && !patterns.isEmpty();
        }

        boolean holdsFor(String path) {
            Boolean answer = counted ? answers.get(path) : null;
            if (answer == null) {
                answer = ask(path);
                if (counted && mayRemember(ENTRY_BYTES + 2L * path.length())) {
                    answers.put(path, answer);
                }
            }
            return answer;
        }

        private boolean ask(String path) {
            for (String pattern : patterns) {
                if (counted) {
                    steps.spend(STEPS_OF_TRY + (long) pattern.length() * path.length() / CHARS_IN_STEP);
                }
                if (relation.test(pattern, path)) {
                    return true;
                }
            }
            return false;
        }
    }

    private final class Walk {
        private final Question included;
        private final Question excluded;
        private final Question includedWithin;
        private final Question excludedWithin;

        Walk(SourceFilter filter) {
            boolean counted = !filter.costsLittle();
            this.included = new Question(filter.includes(), SourceFiltering::covers, counted);
            this.excluded = new Question(filter.excludes(), SourceFiltering::covers, counted);
            this.includedWithin = new Question(filter.includes(), SourceFiltering::reachesInto, counted);
            this.excludedWithin = new Question(filter.excludes(), SourceFiltering::reachesInto, counted);
        }

        ObjectNode filter(String prefix, JsonNode object, boolean insideIncluded) {
            ObjectNode kept = Json.object();
            for (Map.Entry<String, JsonNode> member : object.properties()) {
                String path = prefix + member.getKey();
                if (excluded.holdsFor(path)) {
                    continue;
                }
                boolean wanted = insideIncluded || included.holdsFor(path);
                JsonNode value = member.getValue();
                if (!wanted && (!value.isContainer() || !includedWithin.holdsFor(path))) {
                    continue;
                }
                if (value.isContainer() && (!wanted || excludedWithin.holdsFor(path))) {
                    value = filterWithin(path, value, wanted);
                }
                if (wanted || !value.isEmpty()) {
                    kept.set(member.getKey(), value);
                }
            }
            return kept;
        }

        private JsonNode filterWithin(String path, JsonNode container, boolean wanted) {
            if (container.isObject()) {
                return filter(path + ".", container, wanted);
            }
            ArrayNode kept = Json.object().arrayNode();
            for (JsonNode element : container) {
                JsonNode value = element.isContainer() ? filterWithin(path, element, wanted) : element;
                if (element.isContainer() ? !value.isEmpty() : wanted) {
                    kept.add(value);
                }
            }
            return kept;
        }
    }

    /** A member's name may hold dots, so a pattern may name an object that is only implied. */
    private static boolean covers(String pattern, String path) {
        return pattern.indexOf('*') < 0
                ? path.startsWith(pattern)
                        && (path.length() == pattern.length() || path.charAt(pattern.length()) == '.')
                : Names.matches(pattern, path) || Names.matches(pattern + ".*", path);
    }

    private static boolean reachesInto(String pattern, String path) {
        int star = pattern.indexOf('*');
        return pattern.startsWith(path + ".") || (star >= 0 && path.startsWith(pattern.substring(0, star)));
    }
}
