package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.runtime.Failure;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Applies a set or an add by paths. {@code {"stock.berlin": 1}} and {@code {"stock": {"berlin": 1}}} name the same value,
 * which is changed where it is, however the document spells it. A value that is new is nested.
 */
final class PathEditor {
    /** A path of 20 names has half a million spellings, and looking in each for every name of a patch would take hours. */
    private static final int MOST_OBJECTS_ON_PATH = 64;

    private final Branch root;

    PathEditor(JsonObject present) {
        this.root = new Branch(present);
    }

    /** Applies a set that leaves one value at each path that it names, and none below one that is no object. Returns as {@link #apply}. */
    byte[] set(JsonObject patch) {
        patch.forEach((name, key, value) -> {
            if (name.contains(".")) {
                Mapping.checkPath(name);
            }
            set(name, value);
        });
        return root.bytes();
    }

    private void set(String path, byte[] value) {
        boolean isObject = value[0] == '{';
        List<Spelling> spellings = new ArrayList<>();
        root.spellings(path, spellings);
        Member kept = null;
        boolean hasObject = false;
        for (Spelling spelling : spellings) {
            Member member = spelling.in().members.get(spelling.name());
            if (isObject) {
                hasObject |= spelling.in().hasBelow(spelling.name());
            } else {
                spelling.in().removeBelow(spelling.name());
            }
            if (member != null && isObject && member.branch() != null) {
                hasObject = true;
            } else if (member != null && kept == null) {
                kept = member;
            } else if (member != null) {
                spelling.in().remove(spelling.name());
            }
        }
        byte[] own = isObject ? emptyObject() : value;
        if (kept != null) {
            kept.take(own);
        } else if (!hasObject) {
            Spelling deepest = Collections.min(
                    spellings,
                    Comparator.comparingInt(spelling -> spelling.name().length()));
            deepest.in().createBelowLongestPrefix(deepest.name(), own);
        }
        if (isObject) {
            new JsonObject(value).forEach((name, key, each) -> set(path + "." + name, each));
        }
    }

    /** An object on a path, and the name that the path's value would have in it. */
    private record Spelling(Branch in, String name) {}

    /**
     * Applies an add, or a set by earlier rules. Returns the document. The caller checks it, since a new path may make it too deep.
     */
    byte[] apply(JsonObject patch, boolean adds) {
        patch.forEach((name, key, value) -> {
            if (name.contains(".")) {
                Mapping.checkPath(name);
            }
            if (adds) {
                Member found = root.find(name);
                root.set(name, JsonObject.sum(name, found == null ? null : found.bytes(), value));
            } else {
                root.set(name, value);
            }
        });
        return root.bytes();
    }

    /** A value, which is taken apart only if something in it changes. */
    private static final class Member {
        /** Its name in quotes, and the colon. */
        private final byte[] key;

        private byte[] value;
        private @Nullable Branch branch;

        Member(byte[] key, byte[] value) {
            this.key = key;
            this.value = value;
        }

        /** Null unless it is an object. */
        @Nullable
        Branch branch() {
            if (branch == null && value[0] == '{') {
                branch = new Branch(new JsonObject(value));
            }
            return branch;
        }

        byte[] bytes() {
            return branch == null ? value : branch.bytes();
        }

        /** Merges one object into another, and replaces anything else. */
        void take(byte[] next) {
            Branch inner = next[0] == '{' ? branch() : null;
            if (inner == null) {
                value = next;
                branch = null;
            } else {
                new JsonObject(next).forEach((name, key, each) -> inner.set(name, each));
            }
        }
    }

    private static final class Branch {
        private final Map<String, Member> members = new LinkedHashMap<>();
        private final NavigableSet<String> dotted = new TreeSet<>();

        Branch(JsonObject object) {
            object.forEach((name, key, value) -> {
                members.put(name, new Member(key, value));
                if (name.contains(".")) {
                    dotted.add(name);
                }
            });
        }

        /** If the document has the value both ways, the nested one counts. */
        @Nullable
        Member find(String path) {
            if (path.contains(".")) {
                Mapping.checkInnerPath(path);
            }
            return find(path, new int[] {MOST_OBJECTS_ON_PATH});
        }

        private @Nullable Member find(String path, int[] objectsLeft) {
            if (--objectsLeft[0] < 0) {
                throw tooManySpellings(path);
            }
            for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
                Member parent = members.get(path.substring(0, dot));
                Branch inner = parent == null ? null : parent.branch();
                Member found = inner == null ? null : inner.find(path.substring(dot + 1), objectsLeft);
                if (found != null) {
                    return found;
                }
            }
            return members.get(path);
        }

        /** Adds every way to spell a path from here, the nested ones first. */
        void spellings(String path, List<Spelling> found) {
            for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
                Member parent = members.get(path.substring(0, dot));
                Branch inner = parent == null ? null : parent.branch();
                if (inner != null) {
                    inner.spellings(path.substring(dot + 1), found);
                }
            }
            if (found.size() == MOST_OBJECTS_ON_PATH) {
                throw tooManySpellings(path);
            }
            found.add(new Spelling(this, path));
        }

        /** '/' follows '.', so this range holds every name that goes on from the path. */
        private Set<String> below(String path) {
            return dotted.subSet(path + ".", path + "/");
        }

        boolean hasBelow(String path) {
            return !below(path).isEmpty();
        }

        void removeBelow(String path) {
            List.copyOf(below(path)).forEach(this::remove);
        }

        void remove(String name) {
            members.remove(name);
            dotted.remove(name);
        }

        /** No member that the path leads through is an object. */
        void createBelowLongestPrefix(String path, byte[] value) {
            int dot = path.lastIndexOf('.');
            while (dot >= 0 && !members.containsKey(path.substring(0, dot))) {
                dot = path.lastIndexOf('.', dot - 1);
            }
            create(path, dot < 0 ? path.indexOf('.') : dot, value);
        }

        void set(String path, byte[] value) {
            if (hasBelow(path) && value[0] == '{') {
                new JsonObject(value).forEach((name, key, each) -> set(path + "." + name, each));
                return;
            }
            Member found = find(path);
            if (found == null) {
                create(path, path.indexOf('.'), value);
            } else {
                found.take(value);
            }
        }

        /** @param dot where the name of the first object ends; -1 if there is none */
        private void create(String path, int dot, byte[] value) {
            if (dot < 0) {
                members.put(path, new Member(keyOf(path), value));
                return;
            }
            String name = path.substring(0, dot);
            Member parent = members.computeIfAbsent(name, absent -> new Member(keyOf(name), emptyObject()));
            if (parent.value[0] == 'n') {
                parent.take(emptyObject());
            }
            Branch inner = parent.branch();
            if (inner == null) {
                throw Failure.invalid("[" + path + "] cannot be changed, since [" + name + "] is not one object");
            }
            inner.set(path.substring(dot + 1), value);
        }

        byte[] bytes() {
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            out.write('{');
            for (Member member : members.values()) {
                if (out.size() > 1) {
                    out.write(',');
                }
                out.writeBytes(member.key);
                out.writeBytes(member.bytes());
            }
            out.write('}');
            return out.toByteArray();
        }
    }

    private static Failure tooManySpellings(String path) {
        return Failure.invalid("the document spells the path to [" + path + "] in too many ways");
    }

    private static byte[] emptyObject() {
        return new byte[] {'{', '}'};
    }

    private static byte[] keyOf(String name) {
        Mapping.checkName(name);
        StringBuilder key = new StringBuilder("\"");
        JsonStringEncoder.getInstance().quoteAsString(name, key);
        return key.append("\":").toString().getBytes(UTF_8);
    }
}
