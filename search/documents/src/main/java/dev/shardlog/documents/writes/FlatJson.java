package dev.shardlog.documents.writes;

import org.jspecify.annotations.Nullable;

/**
 * Recognises the usual patch without a parser: a few members, each a boolean, a short number with no exponent, or a string of
 * printable ASCII with no escape. A parser accepts all that this does, and is the judge of the rest.
 */
final class FlatJson {
    private static final int MOST_MEMBERS = 16;
    private static final int MOST_NUMBER_BYTES = 32;
    private static final int END = -1;

    private final byte[] bytes;
    private int at;

    private FlatJson(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Null unless the bytes are such an object. */
    static @Nullable Members of(byte[] bytes) {
        return new FlatJson(bytes).whole(false);
    }

    /** The same, but a member may be such an object itself. */
    static @Nullable Members ofTwoLevels(byte[] bytes) {
        return new FlatJson(bytes).whole(true);
    }

    private @Nullable Members whole(boolean twoLevels) {
        Members members = object(twoLevels);
        skipSpace();
        return at == bytes.length ? members : null;
    }

    private @Nullable Members object(boolean twoLevels) {
        if (!takeMark('{')) {
            return null;
        }
        Members members = new Members(bytes);
        do {
            if (members.size() == MOST_MEMBERS || !takeMember(members, twoLevels) || members.repeatsLastName()) {
                return null;
            }
        } while (takeMark(','));
        return take('}') ? members : null;
    }

    private boolean takeMember(Members members, boolean twoLevels) {
        int start = at;
        if (!takeString()) {
            return false;
        }
        int nameEnd = at;
        if (!takeMark(':')) {
            return false;
        }
        int valueStart = at;
        boolean taken = switch (peek()) {
            case '"' -> takeString();
            case '{' -> twoLevels && object(false) != null;
            case 't' -> takeWord("true");
            case 'f' -> takeWord("false");
            default -> takeNumber();
        };
        members.add(start, nameEnd, valueStart, at);
        return taken;
    }

    private boolean takeString() {
        if (!take('"')) {
            return false;
        }
        for (int next = peek(); next >= ' ' && next <= '~' && next != '"' && next != '\\'; next = peek()) {
            at++;
        }
        return take('"');
    }

    private boolean takeNumber() {
        int start = at;
        take('-');
        return (take('0') || takeDigits()) && (!take('.') || takeDigits()) && at - start <= MOST_NUMBER_BYTES;
    }

    private boolean takeDigits() {
        int start = at;
        while (peek() >= '0' && peek() <= '9') {
            at++;
        }
        return at > start;
    }

    private boolean takeWord(String word) {
        return word.chars().allMatch(this::take);
    }

    /** With the space around it. */
    private boolean takeMark(char mark) {
        skipSpace();
        boolean taken = take(mark);
        skipSpace();
        return taken;
    }

    private void skipSpace() {
        for (int next = peek(); next == ' ' || next == '\n' || next == '\r' || next == '\t'; next = peek()) {
            at++;
        }
    }

    private boolean take(int wanted) {
        boolean taken = peek() == wanted;
        at += taken ? 1 : 0;
        return taken;
    }

    private int peek() {
        return at < bytes.length ? bytes[at] : END;
    }
}
