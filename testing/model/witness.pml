/*
 * One takeover of a shard whose last writes may have lost every copy. docs/internals/model.md says what it shows.
 *
 * The nodes are the writer, three metadata members and one stand-in. A note may be lost or late. At the end the power fails
 * everywhere or not at all, and one node loses its disk or does not answer.
 */

#define POSITIONS 2
#define NODES 5
#define WRITER 0
#define STAND_IN 4

byte sent, durable, told, released;
byte heard[NODES];     /* in memory */
byte synced[NODES];
byte confirmed[NODES]; /* as the writer has heard */
bit sealed;

hidden byte n, noted;

#define HAS(node) (confirmed[node] > released)
#define MEMBERS (HAS(1) + HAS(2) + HAS(3))

#ifdef WITHOUT_SECOND_WITNESS
#define IS_WITNESSED (HAS(WRITER) || HAS(STAND_IN) || MEMBERS > 0)
#else
#define IS_WITNESSED ((MEMBERS >= 2 && HAS(WRITER)) || (MEMBERS >= 1 && HAS(STAND_IN)))
#endif

#ifdef WITHOUT_COPIES_FIRST
#define TO_TELL sent
#else
#define TO_TELL durable
#endif

#ifdef WITHOUT_SYNC
#define TO_CONFIRM heard[me]
#else
#define TO_CONFIRM synced[me]
#endif

/* ShardLog and WitnessRounds. */
active proctype Writer() {
    do
    :: d_step { !sealed && sent < POSITIONS; sent++ }
    :: d_step { !sealed && durable < sent; durable++ }
    :: d_step { !sealed && told < TO_TELL; told = TO_TELL }
    :: d_step { !sealed && released < durable && IS_WITNESSED; released++ }
    od
}

/* DiskWitness. */
proctype Witness(byte me) {
    do
    :: d_step { !sealed && heard[me] < told; heard[me]++ }
    :: d_step { !sealed && synced[me] < heard[me]; synced[me] = heard[me] }
    :: d_step { !sealed && confirmed[me] < TO_CONFIRM; confirmed[me]++ }
    od
}

/* WitnessPoll. What it has found may be any part of what was sent, so this covers a tail that UnreleasedTails accepts too. */
active proctype Takeover() {
    byte found, faulty, powerFails;
    atomic {
        sealed = 1;
        select (found : 0 .. sent);
        select (faulty : 0 .. NODES - 1);
        select (powerFails : 0 .. 1);
        d_step {
            noted = 0;
            for (n : 0 .. NODES - 1) {
                if :: powerFails -> heard[n] = synced[n] :: else fi;
                if :: n != faulty && heard[n] > noted -> noted = heard[n] :: else fi;
            }
            /* It opens only with every released write, and waits only if something durable is gone. */
            assert(noted > found || found >= released);
            assert(noted <= found || found < durable);
        }
    }
}

init {
    byte node;
    atomic {
        for (node : 0 .. NODES - 1) {
            run Witness(node);
        }
    }
}
