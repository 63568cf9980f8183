/*
 * One change of the metadata members, from {0, 1, 2} to {0, 2, 3}. docs/internals/model.md says what it shows.
 *
 * Each list is a Raft group of its own, which is taken to be correct: a log is a count of entries, and a commit is one step of any
 * majority that runs. Members restart at any time, once with the disk that they began with.
 */

#define NODES 4
#define COMMITS 4
#define RESTARTS 3
#define ON(list, node) ((list) == 0 && (node) != 3 || (list) == 1 && (node) != 1)

byte committed;
byte seatedAt;        /* the entry that names the new list */
byte log[NODES];
bit list[NODES];
bit running[NODES];   /* past its gate */
bit ticket[NODES];    /* that entry names this run */
byte restarts;
bit diskLost;

hidden byte n, best;

#define VOTES(node) (running[node] && ON(list[node], node))
#define CAN_COMMIT(a, b) (VOTES(a) && VOTES(b) && list[a] == list[b] && committed < COMMITS)
#define TIP(a, b) (log[a] > log[b] -> log[a] : log[b])

#ifdef WITHOUT_LAST_ENTRY
#define IS_OPEN(a, b) true
#else
#define IS_OPEN(a, b) (list[a] == 1 || seatedAt == 0 || TIP(a, b) < seatedAt)
#endif

#ifdef WITHOUT_TICKETS
#define SKIPS_GATE(node) 1
#else
#define SKIPS_GATE(node) ticket[node]
#endif

/* Consensus. A majority that takes a command, or answers a read, holds all that was committed. */
inline commit(a, b) {
    assert(TIP(a, b) == committed);
#ifdef REACH_NEWCOMER
    assert(b != 3);
#endif
    committed++;
    log[a] = committed;
    log[b] = committed
}

proctype Majority(byte a; byte b) {
    do
    :: d_step { CAN_COMMIT(a, b) && IS_OPEN(a, b); commit(a, b) }
    :: d_step {
            CAN_COMMIT(a, b) && list[a] == 0 && seatedAt == 0;
            commit(a, b);
            seatedAt = committed;
            for (n : 0 .. NODES - 1) { ticket[n] = 1 }
            n = 0
        }
    od
}

#define HAS_ANSWERED(node) (!ON(list[me], node) || list[node] == list[me])

proctype Member(byte me) {
    do
    /* Seats. It learns of the new list at any later time, and takes the state that this began with. */
    :: d_step {
            seatedAt > 0 && list[me] == 0;
            list[me] = 1;
            log[me] = seatedAt;
            running[me] = SKIPS_GATE(me);
            ticket[me] = 0
        }
    /* Gate, by its second way. */
    :: d_step {
            !running[me] && ON(list[me], me) && HAS_ANSWERED(0) && HAS_ANSWERED(1) && HAS_ANSWERED(2) && HAS_ANSWERED(3);
            best = 0;
            for (n : 0 .. NODES - 1) {
                if :: ON(list[me], n) && log[n] > best -> best = log[n] :: else fi
            }
            log[me] = best;
            running[me] = 1
        }
    :: d_step { restarts < RESTARTS; restarts++; running[me] = 0; ticket[me] = 0 }
    :: d_step { !diskLost && !running[me] && !ticket[me]; diskLost = 1; log[me] = 0; list[me] = 0 }
    od
}

init {
    byte a, b;
    atomic {
        for (a : 0 .. NODES - 1) {
            running[a] = ON(0, a);
            run Member(a);
            for (b : a + 1 .. NODES - 1) { run Majority(a, b) }
        }
    }
}
