package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.runtime.Failure;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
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

    /** Returns the document. The caller checks it, since a new path may make it too deep. */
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
                throw Failure.invalid("the document spells the path to [" + path + "] in too many ways");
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

        void set(String path, byte[] value) {
            String below = dotted.ceiling(path + ".");
            boolean spelledFlat = below != null && below.startsWith(path + ".");
            if (spelledFlat && value[0] == '{') {
                new JsonObject(value).forEach((name, key, each) -> set(path + "." + name, each));
                return;
            }
            Member found = find(path);
            if (found == null) {
                create(path, value);
            } else {
                found.take(value);
            }
        }

        private void create(String path, byte[] value) {
            int dot = path.indexOf('.');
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
