package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds fields by the bytes of their names, with no string made. It holds those that were lately met, and is for one thread. */
final class FieldTree {
    private static final int MOST_BYTES = 512 << 10;
    private static final int BYTES_PER_NODE = 192;
    private static final int SCRATCH_BYTES = 2048;
    static final long GOLDEN = 0x9E3779B97F4A7C15L;

    /** A field of one mapping, or its root. */
    static final class Node {
        private static final Node[] NONE = new Node[1];

        final String path;
        final Field field;

        /** See {@link JsonCursor#nameHead}. */
        final long head;

        /** Whether its values are text, however short. */
        final boolean isText;

        /** For {@link ParsedSource}: the last object that had it, the last part, and its place there. */
        long object;

        long part;
        int place;

        private final byte[] name;
        private final long tail;

        /** A hash table, at most half full. */
        private @Nullable Node[] members = NONE;

        private int count;

        private Node(String path, Field field, byte[] name, long head, long tail) {
            this.path = path;
            this.field = field;
            this.isText = Cut.isText(field, 0);
            this.name = name;
            this.head = head;
            this.tail = tail;
        }

        /** Whether the last name is its own. */
        boolean isNamed(JsonCursor json, long nameHead) {
            // Two words cover a short name.
            return head == nameHead
                    && name.length == json.nameEnd - json.nameStart - 2
                    && tail == json.nameTail()
                    && (name.length <= 2 * Long.BYTES
                            || Arrays.equals(name, 0, name.length, json.bytes, json.nameStart + 1, json.nameEnd - 1));
        }

        boolean isNamed(String decoded) {
            return decoded.equals(new String(name, UTF_8));
        }

        private int firstSlotOf(long nameHead, long nameTail) {
            return (int) (((nameHead * GOLDEN + nameTail) * GOLDEN) >>> 40) & (members.length - 1);
        }

        private void add(Node member) {
            if (2 * (count + 1) > members.length) {
                @Nullable Node[] old = members;
                members = new Node[4 * old.length];
                count = 0;
                for (Node each : old) {
                    if (each != null) {
                        add(each);
                    }
                }
            }
            int slot = firstSlotOf(member.head, member.tail);
            while (members[slot] != null) {
                slot = (slot + 1) & (members.length - 1);
            }
            members[slot] = member;
            count++;
        }
    }

    private record Root(WeakReference<Mapping> mapping, Node node) {}

    /** Where a {@link FlatPatch} puts a skeleton of usual size together. It stays in the processor's cache. */
    final byte[] scratch = new byte[SCRATCH_BYTES];

    /** By scope. */
    private final Map<String, Root> roots = new HashMap<>();

    private @Nullable Root latest;
    private long bytes;
    private long marks;

    /** The nodes that it gave before must not be mixed with those that it gives from now on. */
    Node rootOf(Mapping mapping) {
        if (isFull()) {
            roots.clear();
            latest = null;
            bytes = 0;
        }
        Root root = latest != null && latest.mapping.refersTo(mapping) ? latest : roots.get(mapping.index());
        if (root == null || !root.mapping.refersTo(mapping)) {
            root = new Root(new WeakReference<>(mapping), new Node("", Field.DYNAMIC_TEXT, new byte[0], 0, 0));
            roots.put(mapping.index(), root);
            bytes += 2 * BYTES_PER_NODE;
        }
        latest = root;
        return root.node;
    }

    /** The field of an object that has the last name. Null if there is none. */
    @Nullable
    Node memberOf(Mapping mapping, Node object, JsonCursor json) {
        long head = json.nameHead();
        @Nullable Node[] members = object.members;
        for (int slot = object.firstSlotOf(head, json.nameTail()); ; slot = (slot + 1) & (members.length - 1)) {
            Node member = members[slot];
            if (member == null) {
                return learn(mapping, object, json);
            }
            if (member.isNamed(json, head)) {
                return member;
            }
        }
    }

    private @Nullable Node learn(Mapping mapping, Node object, JsonCursor json) {
        byte[] name = Arrays.copyOfRange(json.bytes, json.nameStart + 1, json.nameEnd - 1);
        String own = new String(name, UTF_8);
        String path = object.path.isEmpty() ? own : object.path + "." + own;
        Field field = mapping.fields().get(path);
        if (field == null) {
            return null;
        }
        Node member = new Node(path, field, name, json.nameHead(), json.nameTail());
        object.add(member);
        bytes += BYTES_PER_NODE + name.length + 2L * path.length();
        return member;
    }

    /** Whether it should learn no more until the next {@link #rootOf}. */
    boolean isFull() {
        return bytes > MOST_BYTES;
    }

    /** A number that no node has been marked with. */
    long newMark() {
        return ++marks;
    }
}
