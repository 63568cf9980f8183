package dev.shardlog.gateway.http;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.runtime.Failure;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.filter.FilteringGeneratorDelegate;
import tools.jackson.core.filter.TokenFilter;

/**
 * The {@code filter_path} parameter: dotted paths to keep, or to drop if they start with {@code -}. A {@code *} stands
 * for part of a name, and {@code **} for any number of levels.
 */
record FilterPath(List<Pattern> includes, List<Pattern> excludes) {
    private static final int MAX_CHARS = 1024;

    /** What is left of one path to match. */
    private record Pattern(List<String> names) {
        Pattern rest() {
            return new Pattern(names.subList(1, names.size()));
        }

        /** Adds what can be left after a member of this name. */
        void step(String name, Set<Pattern> into) {
            if (names.getFirst().equals("**")) {
                into.add(this);
                if (names.size() == 1) {
                    into.add(rest());
                } else {
                    rest().step(name, into);
                }
            } else if (Names.matches(names.getFirst(), name)) {
                into.add(rest());
            }
        }
    }

    static FilterPath parse(String text) {
        if (text.length() > MAX_CHARS) {
            throw Failure.invalid("'filter_path' may have at most " + MAX_CHARS + " characters");
        }
        FilterPath filter = new FilterPath(new ArrayList<>(), new ArrayList<>());
        for (String path : text.split(",", -1)) {
            if (!path.isBlank()) {
                boolean drops = path.strip().startsWith("-");
                (drops ? filter.excludes : filter.includes)
                        .add(new Pattern(
                                List.of(path.strip().substring(drops ? 1 : 0).split("\\.", -1))));
            }
        }
        return filter;
    }

    /** It copies token by token, since a tree of a large answer takes up to thirty times its bytes. */
    byte[] apply(byte[] json) {
        ByteArrayOutputStream kept = new ByteArrayOutputStream();
        try (JsonParser in = ApiJson.MAPPER.createParser(json);
                JsonGenerator out = new FilteringGeneratorDelegate(
                        ApiJson.MAPPER.createGenerator(kept),
                        Level.of(includes, includes.isEmpty(), excludes),
                        TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH,
                        true)) {
            while (in.nextToken() != null) {
                Replies.copyToken(in, out);
            }
        }
        return kept.size() > 0 ? kept.toByteArray() : ApiJson.encode(Map.of());
    }

    /** What is left to match within one value. A container of which nothing is left is dropped. */
    private static final class Level extends TokenFilter {
        private final Collection<Pattern> includes;
        private final boolean included;
        private final Collection<Pattern> excludes;

        private Level(Collection<Pattern> includes, boolean included, Collection<Pattern> excludes) {
            this.includes = includes;
            this.included = included;
            this.excludes = excludes;
        }

        static TokenFilter of(Collection<Pattern> includes, boolean included, Collection<Pattern> excludes) {
            return included && excludes.isEmpty() ? INCLUDE_ALL : new Level(includes, included, excludes);
        }

        @Override
        public @Nullable TokenFilter includeProperty(String name) {
            Set<Pattern> wanted = step(included ? List.of() : includes, name);
            Set<Pattern> unwanted = step(excludes, name);
            return isMatch(unwanted) || (!included && wanted.isEmpty())
                    ? null
                    : of(wanted, included || isMatch(wanted), unwanted);
        }

        @Override
        protected boolean _includeScalar() {
            return included;
        }
    }

    private static Set<Pattern> step(Collection<Pattern> patterns, String name) {
        Set<Pattern> next = new HashSet<>();
        patterns.forEach(pattern -> pattern.step(name, next));
        return next;
    }

    private static boolean isMatch(Set<Pattern> patterns) {
        return patterns.contains(new Pattern(List.of()));
    }
}
