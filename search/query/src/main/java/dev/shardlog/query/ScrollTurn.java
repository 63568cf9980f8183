package dev.shardlog.query;

import dev.shardlog.query.messages.PinMessages;
import dev.shardlog.query.messages.PinMessages.Cursor;
import dev.shardlog.query.messages.PinMessages.Given;
import dev.shardlog.query.messages.PinMessages.Habit;
import dev.shardlog.runtime.Failure;

/**
 * What a request for a scroll's next page means, by the number in its id. The newest id asks for a new page, and the one before
 * it for the last page again. A client may also keep sending the first id, which looks just like a resend after a lost answer. Such
 * requests get new pages, and the scroll fails as soon as it shows that one may have been lost. See journal/bugs/wrong-2000.md.
 *
 * @param repeats whether it asks for the last page again
 */
record ScrollTurn(boolean repeats, Habit habit, long connection) {
    /** Stock clients send a request four times at most. */
    private static final int MOST_SENDINGS = 4;

    /** @param connection the same number for requests that came on one connection, straight from the client; otherwise 0 */
    static ScrollTurn of(long page, Given given, long connection) {
        if (page > 1) {
            if (given.habit() == Habit.KEEPS_FIRST || given.habit() == Habit.UNSURE) {
                throw mayHaveLostAPage();
            }
            if (page != given.count() && page != given.count() - 1) {
                throw outdated();
            }
            return new ScrollTurn(page < given.count(), Habit.FOLLOWS, connection);
        }
        if (given.count() == 1) {
            return new ScrollTurn(false, Habit.UNKNOWN, connection);
        }
        if (given.habit() == Habit.FOLLOWS) {
            throw outdated();
        }
        // A request on the connection of the last answer shows that the client has read it.
        boolean keepsFirst = given.habit() == Habit.KEEPS_FIRST
                || (connection != 0 && connection == given.connection())
                || given.count() > MOST_SENDINGS;
        return new ScrollTurn(false, keepsFirst ? Habit.KEEPS_FIRST : Habit.UNSURE, connection);
    }

    /** What has been given once the page that follows {@code before} is. It throws if the client must not be told that it has all. */
    Given after(Cursor before, Given given, boolean isEmpty) {
        if (!isEmpty) {
            return new Given(given.count() + 1, before.after(), before.last(), habit, connection);
        }
        if (habit == Habit.UNSURE) {
            throw mayHaveLostAPage();
        }
        return new Given(given.count(), given.after(), given.last(), habit, given.connection());
    }

    private static Failure mayHaveLostAPage() {
        return PinMessages.missing(
                "the scroll's first id came more than once, so the answer with a page may have been lost;"
                        + " open a new scroll, and always send the [_scroll_id] of the latest answer");
    }

    private static Failure outdated() {
        return PinMessages.missing(
                "the scroll has moved on since this id was given; send the [_scroll_id] of the latest answer");
    }
}
