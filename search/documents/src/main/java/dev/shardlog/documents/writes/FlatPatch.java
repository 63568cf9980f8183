package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.FieldTree.Node;
import dev.shardlog.protocol.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set or an add of a few scalars in live fields, in {@linkplain JsonCursor usual} JSON. It and the skeleton are each read once, and
 * the values that checking it yields are kept for the columns. It never rejects a write: {@link Edit} decides whatever does not fit.
 */
final class FlatPatch implements LiveValues.Changes {
    private static final int MOST_MEMBERS = 16;

    /** One of a patch, or of a nested object's key. */
    static final class Member {
        final Node node;

        /** Where it lies in its write. */
        final int start;

        final int valueStart;
        final int end;
        final String text;

        /** For an add, the value that it makes. */
        private byte @Nullable [] sum;

        private boolean found;
        private boolean differs = true;
        private int typedEnd;

        private Member(Node node, int start, int valueStart, JsonCursor json) {
            this.node = node;
            this.start = start;
            this.valueStart = valueStart;
            this.end = json.at;
            this.text = json.textFrom(valueStart);
        }
    }

    private final byte[] doc;
    private final boolean adds;
    private final List<Member> members;
    private final byte[] before;
    private final TypedValues typed = new TypedValues();

    private byte[] out;
    private int size;

    /** Whether it asks to be skipped if it changes nothing, and has changed nothing so far. */
    private boolean skipped;

    private FlatPatch(FieldTree fields, LogRecord record, List<Member> members, byte[] before, boolean skipsNoop) {
        this.doc = record.write().doc();
        this.adds = record.write().op().adds();
        this.members = members;
        this.before = before;
        this.skipped = skipsNoop;
        this.out = fields.scratch;
    }

    /** Null if it is no such write, or changes nothing and asks to be skipped. Throws if a value does not fit. */
    static @Nullable Amendment apply(
            FieldTree fields, Mapping mapping, LogRecord record, @Nullable Conditions conditions, byte[] skeleton) {
        JsonCursor json = new JsonCursor(record.write().doc(), 0);
        List<Member> members = membersOf(fields, mapping, fields.rootOf(mapping), json);
        if (members == null || !json.isAtEnd()) {
            return null;
        }
        FlatPatch patch = new FlatPatch(
                fields, record, members, skeleton, conditions != null && conditions.has(Conditions.SKIP_NOOP));
        return patch.merge(new JsonCursor(skeleton, 0)) ? patch.finish(mapping, record) : null;
    }

    /** The same for the object of a skeleton that starts at some place. */
    static @Nullable Amendment applyWithin(
            FieldTree fields, Mapping mapping, LogRecord record, List<Member> members, byte[] skeleton, int start) {
        FlatPatch patch = new FlatPatch(fields, record, members, skeleton, false);
        JsonCursor json = new JsonCursor(skeleton, start);
        patch.put(skeleton, 0, start);
        if (!patch.merge(json)) {
            return null;
        }
        patch.put(skeleton, json.at, skeleton.length);
        return patch.finish(mapping, record);
    }

    /** Takes an object. Null unless it has a few scalars, all in live fields, none of which could be taken for a placeholder. */
    static @Nullable List<Member> membersOf(FieldTree fields, Mapping mapping, Node object, JsonCursor json) {
        int start = json.at;
        if (!json.takeMark('{')) {
            return null;
        }
        List<Member> members = new ArrayList<>(4);
        long mark = fields.newMark();
        do {
            Node node = json.takeName() ? fields.memberOf(mapping, object, json) : null;
            int valueStart = json.at;
            if (node == null
                    || node.object == mark
                    || members.size() == MOST_MEMBERS
                    || !json.takeScalar()
                    || Cut.isText(node.field, json.at - valueStart)) {
                return null;
            }
            node.object = mark;
            members.add(new Member(node, json.nameStart, valueStart, json));
        } while (json.takeMark(','));
        return json.takeEnd('}') && !Cut.hasPlaceholder(json.bytes, start, json.at) ? members : null;
    }

    /** The one that has the last name, if any does. */
    static @Nullable Member named(List<Member> members, JsonCursor json) {
        long head = json.nameHead();
        for (int i = 0; i < members.size(); i++) {
            if (members.get(i).node.isNamed(json, head)) {
                return members.get(i);
            }
        }
        return null;
    }

    /** Takes an object, and puts what {@link JsonObject#merge} makes of it. */
    private boolean merge(JsonCursor json) {
        json.takeMark('{');
        put('{');
        long heads = 0;
        for (int i = 0; i < members.size(); i++) {
            heads |= 1L << bitOf(members.get(i).node.head);
        }
        boolean any = json.peek() != '}';
        // What lies between these is kept as it is, and is not copied yet.
        int from = json.at;
        int to = from;
        for (boolean more = any; more; more = json.takeMark(',')) {
            Member member;
            if (json.takeName()) {
                member = (heads >>> bitOf(json.nameHead()) & 1) == 0 ? null : named(members, json);
            } else {
                String name = json.retakeAnyName();
                if (name.contains(".")) {
                    return false;
                }
                member = members.stream()
                        .filter(each -> each.node.isNamed(name))
                        .findAny()
                        .orElse(null);
            }
            if (json.nameStart > to + 1) {
                put(before, from, to);
                put(',');
                from = json.nameStart;
            }
            int valueStart = json.at;
            json.skipValue();
            to = json.at;
            if (member != null) {
                put(before, from, valueStart);
                from = to;
                if (!replace(member, valueStart, to)) {
                    return false;
                }
            }
        }
        put(before, from, to);
        for (int i = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (!member.found) {
                if (any) {
                    put(',');
                }
                put(doc, member.start, member.valueStart);
                putValue(member, 0, 0);
                any = true;
                skipped = false;
            }
        }
        put('}');
        return json.takeEnd('}');
    }

    /** One of 64, which tells most names from those of a patch. */
    private static int bitOf(long nameHead) {
        return (int) ((nameHead * FieldTree.GOLDEN) >>> (Long.SIZE - 6));
    }

    /** False if the old value has text. */
    private boolean replace(Member member, int start, int end) {
        int at = size;
        putValue(member, start, end);
        member.found = true;
        member.differs = !Arrays.equals(before, start, end, out, at, size);
        if (skipped && member.differs) {
            skipped = JsonObject.areEqual(Arrays.copyOfRange(before, start, end), Arrays.copyOfRange(out, at, size));
        }
        return !Cut.hasPlaceholder(before, start, end);
    }

    /** In the place of an old value, which is empty if there is none. */
    private void putValue(Member member, int start, int end) {
        if (!adds) {
            put(doc, member.valueStart, member.end);
            return;
        }
        byte[] sum = JsonObject.sum(
                member.node.path,
                start == end ? null : Arrays.copyOfRange(before, start, end),
                Arrays.copyOfRange(doc, member.valueStart, member.end));
        member.sum = sum;
        put(sum, 0, sum.length);
    }

    private void put(char mark) {
        reserve(1);
        out[size++] = (byte) mark;
    }

    private void put(byte[] bytes, int from, int to) {
        reserve(to - from);
        System.arraycopy(bytes, from, out, size, to - from);
        size += to - from;
    }

    private void reserve(int more) {
        if (size + more > out.length) {
            out = Arrays.copyOf(out, 2 * (size + more));
        }
    }

    private @Nullable Amendment finish(Mapping mapping, LogRecord record) {
        if (skipped) {
            return null;
        }
        DocumentWalker walker = DocumentWalker.ofRecord(mapping, typed, record.rules());
        for (int i = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (member.sum != null && !isUsualNumber(member.sum)) {
                return null;
            }
            String text = member.sum == null ? member.text : new String(member.sum, ISO_8859_1);
            walker.scalar(member.node.path, member.node.field, () -> text);
            member.typedEnd = typed.size();
        }
        return walker.lacksNoField() ? new Amendment(Arrays.copyOf(out, size), this) : null;
    }

    private static boolean isUsualNumber(byte[] number) {
        JsonCursor json = new JsonCursor(number, 0);
        return json.takeScalar() && json.isAtEnd();
    }

    @Override
    public void tell(LiveValues.Sink sink) throws IOException {
        for (int i = 0, from = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (member.differs) {
                typed.tell(from, member.typedEnd, sink);
                sink.changed(member.node.path, member.node.field);
            }
            from = member.typedEnd;
        }
    }
}
