/*
 * A witness that a takeover did not hear, and that compares its notes with the chain later. docs/internals/model.md says what it shows.
 *
 * Each owner makes writes durable and tells the witness, also after it is deposed. Notes arrive late and in any order. A takeover finds
 * all that is durable, or less if the copies are gone, and may leave a gap. Its link may never commit.
 */

#define OWNERS 3
#define WRITES 2
#define GAP 8
#define NONE 255

byte epoch;             /* the last owner that has linked */
byte start[OWNERS];     /* NONE if that owner never linked */
byte end[OWNERS];
byte durable[OWNERS];
byte told[OWNERS];
bit lost[OWNERS];       /* durable writes of this owner's are gone, and no gap covers them */

byte noted[OWNERS];     /* on the witness's disk */
byte confirmed[OWNERS]; /* the most that it has ever synced */
byte reported[OWNERS];
byte seen;              /* the last owner in the witness's copy of the chain */

hidden byte e, next;

proctype Owner(byte me) {
    do
    :: d_step { epoch == me && start[me] != NONE && durable[me] < start[me] + WRITES; durable[me]++ }
    :: d_step { told[me] < durable[me]; told[me] = durable[me] }
    /* DiskWitness. */
    :: d_step {
        confirmed[me] < told[me];
        confirmed[me] = told[me];
        noted[me] = told[me];
#ifdef WITHOUT_EARLIER_NOTES
        for (e : 0 .. OWNERS - 1) {
            if :: e < me -> noted[e] = 0 :: else fi;
        }
        skip
#endif
    }
    od
}

proctype Takeovers() {
    byte heir, found, gap;
    for (heir : 1 .. OWNERS - 1) {
        atomic {
            found = start[epoch];
            do :: found < start[epoch] + WRITES -> found++ :: break od;
            if :: gap = 0 :: gap = GAP fi;
            if
            :: end[epoch] = found;
               lost[epoch] = found + gap < durable[epoch];
               start[heir] = found + gap;
               durable[heir] = start[heir];
               epoch = heir
            :: skip
            fi
        }
    }
}

#ifdef WITHOUT_GAPS
#define GOES_ON_AT end[e]
#else
#define GOES_ON_AT start[next]
#endif

/* NoteAudit. */
proctype Audit() {
    do
    :: d_step { seen < epoch; seen++ }
    :: d_step {
        for (e : 0 .. OWNERS - 2) {
            next = e + 1;
            do :: next < OWNERS - 1 && start[next] == NONE -> next++ :: else -> break od;
            if
            :: next <= seen && start[next] != NONE ->
                if :: noted[e] > GOES_ON_AT -> reported[e] = noted[e] :: else fi;
                noted[e] = 0;
                /* It reports only what is lost, and all of that which it has noted. */
                assert(reported[e] == 0 || lost[e]);
                assert(confirmed[e] <= start[next] || reported[e] == confirmed[e])
            :: else
            fi
        }
        skip
    }
    od
}

init {
    byte owner;
    atomic {
        for (owner : 0 .. OWNERS - 1) {
            start[owner] = (owner == 0 -> 0 : NONE);
            run Owner(owner);
        }
        run Takeovers();
        run Audit();
    }
}
