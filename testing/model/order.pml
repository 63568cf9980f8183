/*
 * A new start of the time that orders writes. docs/internals/model.md says what it shows.
 *
 * Writer 0 has kept running, and the others have restarted. Any question may go unanswered, a writer may hear the time from any node
 * at any moment, and a commit may land late. A time is named by its start, and 0 is none.
 */

#define WRITERS 3
#define SHARDS 2
#define MOVES 2

byte start = 1, version, moves;     /* the metadata: the ceiling, its version, and the sum of the epochs */
byte owner[SHARDS];

byte heard[WRITERS];
byte promised[WRITERS];             /* the start that it has said it does not go by */
bit learned[WRITERS];
byte logs[WRITERS * SHARDS];        /* the time by which it can acknowledge writes in that shard */
bit sealed[SHARDS];                 /* by its present owner */

hidden byte w, s;

inline seal(shard) {
    for (w : 0 .. WRITERS - 1) { logs[w * SHARDS + shard] = 0 }
    sealed[shard] = 1
}

/* OrderKeeper and Takeovers. */
proctype Writer(byte me) {
    byte shard;
    do
    :: atomic { heard[me] < start; heard[me] = start }
    :: atomic {
        !learned[me] && heard[me] == start;
#ifndef WITHOUT_WITHDRAWAL
        if :: promised[me] == start -> version++ :: else fi;
#endif
        learned[me] = 1
    }
    :: atomic {
        select (shard : 0 .. SHARDS - 1);
        if
        :: owner[shard] == me ->
            seal(shard);
            if :: learned[me] -> heard[me] = start; logs[me * SHARDS + shard] = start :: else fi
        :: else
        fi;
        shard = 0
    }
    od
}

#ifdef WITHOUT_EPOCHS
#define SAME_OWNERS true
#else
#define SAME_OWNERS moves == seenMoves
#endif

#ifdef WITHOUT_CENSUS
#define COMPLETE true
#else
#define COMPLETE (answers == WRITERS || fenced >= SHARDS)
#endif

/* OrderCensus, and the command OrderRestart. */
proctype Restart(byte me) {
    byte seenVersion, seenMoves, other, answers, fenced;
    atomic { heard[me] == 0; seenVersion = version; seenMoves = moves }
    for (other : 0 .. WRITERS - 1) {
        atomic {
            if
            :: heard[other] < start && !learned[other] ->
                promised[other] = start;
                answers++;
                for (s : 0 .. SHARDS - 1) {
                    if :: owner[s] == other && sealed[s] -> fenced++ :: else fi
                }
            :: skip
            fi
        }
    }
    atomic {
        if
        :: version == seenVersion && SAME_OWNERS && COMPLETE ->
            start++;
            version++;
            /* Nobody can acknowledge a write by the earlier time any more. */
            for (s : 0 .. WRITERS * SHARDS - 1) { assert(logs[s] == 0) }
#ifdef REACH_RESTART
            assert(false)
#endif
        :: else
        fi
    }
}

proctype Moves() {
    byte shard, heir;
    do
    :: atomic {
        moves < MOVES;
        select (shard : 0 .. SHARDS - 1);
        select (heir : 0 .. WRITERS - 1);
        owner[shard] = heir;
        sealed[shard] = 0;
        moves++;
        shard = 0;
        heir = 0
    }
    od
}

init {
    atomic {
        heard[0] = 1;
        learned[0] = 1;
        logs[0] = 1;
        owner[1] = 1;
        run Writer(0);
        run Writer(1);
        run Writer(2);
        run Restart(1);
        run Moves()
    }
}
