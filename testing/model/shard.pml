/*
 * One shard's log through cuts, rolls and takeovers. docs/internals/model.md says what it shows and how to run it.
 *
 * Each d_step is one event, and Spin tries every order. A message is an event that stays possible once it is sent, so
 * it may be lost, late or doubled. A paused or dead node is one whose events are not chosen.
 *
 * An owner writes a position at most once, and its segments hold only its own writes. So a write is named by its
 * position and its owner's epoch, and segments need no contents.
 */

#define CONTRACT 0
#define BROKERS 1
#define OBJECTS 2

/* Given with -D: POSITIONS; OWNERS, of which the first WRITERS write and each start up to CUTS more segments; the
 * backend of the FIRST segment and of all LATER ones; ANNOUNCE, if takeovers may announce their first segments, which
 * needs the CONTRACT backend, as does GUESS, if they may seal a roll's segment before they know of it; WINDOWS, if shared objects give way to windows; WITHDRAW, if links may be refused for good;
 * REBUILD, if the metadata may be lost; and any WITHOUT_ switch, which removes a guard. */

#define PER_OWNER (CUTS + 1)
#define SEGMENTS (OWNERS * PER_OWNER)
#define NONE 255
#define EPOCH_OF(s) ((s) / PER_OWNER)
#define BACKEND_OF(s) ((s) == 0 -> FIRST : LATER)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Segments, in the order of their ids. Everything is counted in positions of the shard. */
bit opened[SEGMENTS];
byte start[SEGMENTS];
byte sent[SEGMENTS];      /* its writer has appended all below this */
byte confirmed[SEGMENTS]; /* its backend has said that all below this is durable; the writer may hear later */
byte after[SEGMENTS];     /* the segment that its link ends, at its start */
bit proposed[SEGMENTS];
bit refused[SEGMENTS];    /* its place has become unfit, so the chain will never link it */
bit announcing[SEGMENTS]; /* its owner has asked the chain to announce it */
bit adopts[SEGMENTS];     /* its link adds the announced or rolled segment before it, too */
bit rolled[SEGMENTS];     /* a roll began it */
bit swept[SEGMENTS];      /* Chain.fate has called it dead, so its data is gone */

/* RollNote: the segment that a write's owner was rolling to when it sent the write, or 0. */
byte notes[OWNERS * POSITIONS];
#define NOTE(s, at) notes[EPOCH_OF(s) * POSITIONS + (at)]
#define ENDS_IN_ROLL(s, end) ((end) > start[s] && NOTE(s, (end) - 1) > (s))

/* The metadata. */
byte epoch;
byte last;
bit linked[SEGMENTS];
bit finished[SEGMENTS]; /* a takeover has linked this roll, so its owner sees that only in a chain which deposes it */
byte announced = NONE;

/* A takeover's call to the backend: seal this segment and find its tail. */
byte sealing[OWNERS] = NONE;
byte found[OWNERS] = NONE;
byte looking[OWNERS] = NONE; /* an earlier owner's announced segment, in which it has yet to look */
bit adopting[OWNERS];
#ifdef GUESS
byte guessed[OWNERS] = NONE; /* how many blocks it has found under the id that follows the open segment's */
#endif

/* What the outside has been told. */
byte acknowledgedBy[POSITIONS] = NONE;
byte shownIn[POSITIONS] = NONE;

hidden byte p, q, holder, mark;

/* A backend that no segment is on is left out, since its variables would take room in every state. */
#define USES(backend) (FIRST == backend || LATER == backend)

#include "contract.pml"
#if USES(BROKERS)
#include "brokers.pml"
#else
#define BROKERS_HOLD(s, at) false
#endif
#if USES(OBJECTS)
#include "objects.pml"
#else
#define OBJECTS_HOLD(s, at) false
#endif
#ifdef REBUILD
#include "rebuild.pml"
#endif

inline open(s, previous, from, to) {
    opened[s] = 1;
    after[s] = previous;
    start[s] = from;
    confirmed[s] = from;
    sent[s] = to;
}

/* Readers are as quick as they can be. */
inline reveal(s, limit) {
    for (p : 0 .. POSITIONS - 1) {
        if
        :: start[s] <= p && p < limit ->
           assert(shownIn[p] == NONE || shownIn[p] == s);
           shownIn[p] = s;
        :: else;
        fi;
    }
    p = 0;
}

#ifdef WITHOUT_KEEPING_ANNOUNCED
#define IS_KEPT(s) false
#else
#define IS_KEPT(s) ((s) == announced)
#endif

#ifdef WITHOUT_KEEPING_ROLLED
#define IS_PAST(s) (EPOCH_OF(s) < epoch)
#else
#define IS_PAST(s) (EPOCH_OF(s) < epoch && EPOCH_OF(s) != EPOCH_OF(last))
#endif

/* So is cleanup. */
inline sweep() {
    for (q : 0 .. SEGMENTS - 1) {
        swept[q] = swept[q] || (!linked[q] && !IS_KEPT(q) && (IS_PAST(q) || q < last));
    }
    q = 0;
}

#define BRIDGING (next != NONE)
#define CAN_OPEN (me < WRITERS && current != NONE && linked[current] && number < PER_OWNER)

#define ROLLING (BRIDGING && rolled[next])

#define LAST_NOTE NOTE(current, confirmed[current] - 1)
#define UNSETTLED (ENDS_IN_ROLL(current, confirmed[current]) && LAST_NOTE != next)

/* The writes of an abandoned roll count only once its segment has them too, or together with a later one. */
#ifdef WITHOUT_WITHHOLDING
#define IN_CURRENT confirmed[current]
#else
#define IN_CURRENT (UNSETTLED -> MIN(confirmed[current], confirmed[LAST_NOTE]) : confirmed[current])
#endif

/* Until that later one, readers are not told which segment holds them. */
#ifdef WITHOUT_MARK_AT_ROLL
#define SETTLED released
#else
#define SETTLED (UNSETTLED -> MIN(released, start[LAST_NOTE]) : released)
#endif

#ifdef WITHOUT_FINISHING_ROLLS
#define FINDS_ROLL false
#else
#define FINDS_ROLL (oldEnd == NONE && ENDS_IN_ROLL(sealing[me], found[me]))
#endif

#ifdef WITHOUT_OLD_HALF
#define DURABLE (BRIDGING -> confirmed[next] : IN_CURRENT)
#elif defined(WITHOUT_NEW_HALF)
#define DURABLE IN_CURRENT
#else
#define DURABLE (BRIDGING -> MIN(IN_CURRENT, confirmed[next]) : IN_CURRENT)
#endif

#ifdef WITHOUT_MARK_AT_CUT
#define MARK SETTLED
#else
#define MARK (BRIDGING -> MIN(SETTLED, start[next]) : SETTLED)
#endif

#ifdef WITHOUT_ROLL_WAIT
#define ROLL_IS_READY true
#else
#define ROLL_IS_READY (released >= start[next])
#endif

#ifdef WITHOUT_ANNOUNCEMENT
#define MAY_GO_AHEAD (announcing[next] && openingConfirmed[next])
#elif defined(WITHOUT_OPENING_WAIT)
#define MAY_GO_AHEAD (announced == next)
#else
#define MAY_GO_AHEAD (announced == next && openingConfirmed[next])
#endif

#ifdef WITHOUT_FINAL_REFUSAL
#define MAY_WITHDRAW (!linked[next])
#else
#define MAY_WITHDRAW refused[next]
#endif

inline bridge(previous, from) {
    next = me * PER_OWNER + number;
    number++;
    open(next, previous, from, flushed);
}

/* ShardLog and Takeover. An owner never learns that it has been deposed. */
proctype Owner(byte me) {
    byte current = (me == 0 -> 0 : NONE);
    byte next = NONE;
    byte number = (me == 0);
    byte released, flushed;
    byte oldEnd = NONE; /* the open segment's tail, while it looks in the one that a roll began */
    do
    :: d_step { /* Take over, rightly or not. */
           epoch + 1 == me;
           epoch = me;
           sealing[me] = last;
#ifndef WITHOUT_ADOPTION
           looking[me] = announced;
#endif
           sweep();
       }
#ifdef ANNOUNCE
    :: d_step { /* Ask the chain to announce the first segment, while the seal is under way. */
           me < WRITERS && sealing[me] != NONE && number == 0 && !announcing[me * PER_OWNER];
           announcing[me * PER_OWNER] = 1;
       }
    :: d_step { /* Choose another place after all. */
           sealing[me] != NONE && number == 0 && announcing[me * PER_OWNER] && CUTS > 0;
           number++;
       }
    :: d_step { /* Take writes ahead of the first link. */
           current == NONE && BRIDGING && MAY_GO_AHEAD;
           current = next;
           next = NONE;
           holder = after[current];
           if :: adopts[current] -> reveal(after[holder], start[holder]) :: else fi;
           reveal(after[current], start[current]);
       }
#endif
    :: d_step { /* The last write names a roll, so seal that segment too. */
           found[me] != NONE && FINDS_ROLL;
           oldEnd = found[me];
           sealing[me] = NOTE(sealing[me], oldEnd - 1);
           found[me] = NONE;
#ifdef GUESS
           if
           :: guessed[me] != NONE && sealing[me] == after[sealing[me]] + 1 -> found[me] = start[sealing[me]] + guessed[me];
           :: else;
           fi;
           guessed[me] = NONE;
#endif
       }
    :: d_step { /* Propose the end that was found. */
           found[me] != NONE && !FINDS_ROLL;
           if
           :: oldEnd != NONE && found[me] == start[sealing[me]] ->
              sealing[me] = after[sealing[me]];
              found[me] = oldEnd;
           :: oldEnd != NONE && found[me] > start[sealing[me]] ->
              adopting[me] = 1;
           :: else;
           fi;
           oldEnd = NONE;
#ifdef GUESS
           guessed[me] = NONE;
#endif
           released = found[me];
           flushed = released;
           bridge(sealing[me], released);
           proposed[next] = 1;
           adopts[next] = adopting[me];
           adopting[me] = 0;
           sealing[me] = NONE;
           found[me] = NONE;
       }
    :: d_step { /* Append, to both segments of a bridge. */
           me < WRITERS && current != NONE && flushed < POSITIONS;
           NOTE(current, flushed) = (ROLLING -> next : 0);
           flushed++;
           sent[current] = flushed;
           if :: BRIDGING -> sent[next] = flushed :: else fi;
       }
    :: d_step { /* Tell the witnesses, and acknowledge. They only delay this, and witness.pml has them. */
           current != NONE && released < DURABLE;
           assert(acknowledgedBy[released] == NONE);
           acknowledgedBy[released] = me;
           released++;
           mark = MARK;
           reveal(current, mark);
           if :: ROLLING -> reveal(next, released) :: else fi;
       }
    :: d_step { /* Cut. It may replace a roll that has neither been proposed nor released a write. */
           CAN_OPEN && (!BRIDGING || (!proposed[next] && released <= start[next]));
           bridge(current, released);
           proposed[next] = 1;
       }
    :: d_step { /* Roll: end the segment after what is pending... */
           CAN_OPEN && !BRIDGING && BACKEND_OF(current) == LATER;
           bridge(current, flushed);
           rolled[next] = 1;
           proposed[next] = released == flushed;
       }
    :: d_step { /* ...once it has heard that this is durable, and so has acknowledged it. */
           BRIDGING && !proposed[next] && ROLL_IS_READY;
           proposed[next] = 1;
       }
    :: d_step { /* Hear that the link never will, and withdraw the cut. */
           current != NONE && BRIDGING && proposed[next] && MAY_WITHDRAW;
           next = NONE;
           mark = SETTLED;
           reveal(current, mark);
       }
    :: d_step { /* Hear that the link has committed. */
           BRIDGING && linked[next] && !finished[next];
           current = next;
           next = NONE;
           reveal(current, released);
       }
    od
}

#ifdef WITHOUT_LINK_EPOCH
#define EPOCH_FITS true
#else
#define EPOCH_FITS (EPOCH_OF(s) == epoch)
#endif

#ifdef WITHOUT_LINK_ONCE
#define LAST_FITS true
#else
#define LAST_FITS (s > last && (adopts[s] -> (after[s] == announced || (rolled[after[s]] && after[after[s]] == last)) : after[s] == last))
#endif

#ifdef WITHOUT_SURE_ROLLS
#define MAY_REFUSE true
#else
#define MAY_REFUSE (!rolled[s])
#endif

inline adopt(segment) {
    linked[segment] = 1;
    finished[segment] = rolled[segment];
    reveal(last, start[segment]);
    last = segment;
}

/* An announced segment's first block names the roll that its owner has finished. */
#ifdef WITHOUT_NAMING_ROLL
#define NAMES_ROLL(s) false
#else
#define NAMES_ROLL(s) ((s) == announced && adopts[s])
#endif

/* Chain.link. A proposal may arrive at any later time, any number of times. */
proctype Link(byte s) {
    do
    :: d_step {
           proposed[s] && !refused[s] && EPOCH_FITS && LAST_FITS;
           if
           :: adopts[s] && NAMES_ROLL(after[s]) -> q = after[s]; adopt(after[q]); adopt(after[s]);
           :: adopts[s] && !NAMES_ROLL(after[s]) -> adopt(after[s]);
           :: else;
           fi;
           announced = NONE;
           for (q : 0 .. SEGMENTS - 1) {
               linked[q] = q == s || (linked[q] && q < s);
           }
           last = s;
           reveal(after[s], start[s]);
           sweep();
       }
#ifdef WITHDRAW
    :: d_step { /* LateLinks refuses it, for good. */
           opened[s] && !linked[s] && !refused[s] && MAY_REFUSE;
           refused[s] = 1;
       }
#endif
    :: d_step { /* Chain.announce. */
           announcing[s] && announced == NONE && EPOCH_OF(s) == epoch && s > last;
           announced = s;
       }
    od
}

/* The chain contains what is linked, and an announced or rolled segment that every takeover will adopt. */
#define IS_SURE_ROLL(s) (rolled[s] && after[s] == last && start[s] < POSITIONS && shownIn[start[s]] == (s))
#define IS_SURE_ANNOUNCED(s) (announced != NONE && openingConfirmed[announced] && ((s) == announced || (s) == after[announced]))
#define CONTAINS(s) (linked[s] || IS_SURE_ANNOUNCED(s) || IS_SURE_ROLL(s))

#define HOLDS(s, at) (!swept[s] && (BACKEND_OF(s) == BROKERS -> BROKERS_HOLD(s, at) : \
                      (BACKEND_OF(s) == OBJECTS -> OBJECTS_HOLD(s, at) : CONTRACT_HOLDS(s, at))))

/* True in every state, and so in whichever is the final one. */
proctype Promises() {
    do
    :: d_step {
           for (p : 0 .. POSITIONS - 1) {
               for (q : 0 .. SEGMENTS - 1) {
                   if :: CONTAINS(q) && start[q] <= p -> holder = q :: else fi;
               }
               /* An acknowledged write is at its position in the chain. */
               assert(acknowledgedBy[p] == NONE || (acknowledgedBy[p] == EPOCH_OF(holder) && HOLDS(holder, p)));
               /* A position that a reader was shown stays in that segment, and can still be read. */
               assert(shownIn[p] == NONE || (shownIn[p] == holder && HOLDS(holder, p)));
           }
#ifdef REACH_BRIDGED_TAKEOVER
           /* Must fail: a write acknowledged over a bridge is kept by a takeover that beat the link. */
           assert(!(proposed[1] && start[1] == 0 && !linked[1] && acknowledgedBy[0] == 0 && EPOCH_OF(last) > 0));
#endif
#ifdef REACH_ADOPTION
           /* Must fail: a write acknowledged ahead of its owner's first link is kept by the next owner's. */
           assert(!(adopts[last] && !rolled[after[last]] && acknowledgedBy[0] == 1));
#endif
#ifdef REACH_FINISHED_ROLL
           /* Must fail: a write that was shown ahead of its roll's link is kept there by a takeover. */
           assert(!(adopts[last] && rolled[after[last]] && shownIn[0] == after[last]));
#endif
#ifdef REACH_ANNOUNCED_AFTER_ROLL
           /* Must fail: a write that was acknowledged after a finished roll, and ahead of any link, is kept by the next owner. */
           assert(!(adopts[last] && adopts[after[last]] && !rolled[after[last]] && acknowledgedBy[1] == 1));
#endif
#ifdef REACH_SECOND_SEGMENT
           /* Must fail: writes are acknowledged on both sides of a join, and a takeover ends the second segment. */
           assert(!(linked[1] && start[1] == 1 && acknowledgedBy[1] == 0 && EPOCH_OF(last) > 0));
#endif
           skip;
       }
    od
}

init {
    byte n;
    atomic {
        opened[0] = 1;
        linked[0] = 1;
        for (n : 0 .. OWNERS - 1) {
            run Owner(n);
            run ContractSealer(n);
#if USES(BROKERS)
            run BrokerSealer(n);
#endif
#if USES(OBJECTS)
            run ObjectSealer(n);
#endif
        }
        for (n : 0 .. SEGMENTS - 1) {
            run Link(n);
            if
            :: BACKEND_OF(n) == CONTRACT -> run ContractSegment(n);
#if USES(BROKERS)
            :: BACKEND_OF(n) == BROKERS -> run Copy(n, 0); run Copy(n, 1); run Copy(n, 2);
#endif
#if USES(OBJECTS)
            :: BACKEND_OF(n) == OBJECTS -> run Uploader(n);
#endif
            fi;
        }
#if USES(BROKERS)
        run Broker(0); run Broker(1); run Broker(2);
#endif
        run Promises();
#ifdef REBUILD
        run Rebuild();
#endif
    }
}
