/*
 * Two metadata members are replaced in turn, while a writer has one write noted by witness.pml's usual rule.
 * docs/internals/model.md says what it shows.
 *
 * Sets of nodes are bits. The writer may miss a change, but learns of it before the next begins.
 */

#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define WRITER 5

byte voters = 7;
byte joined = 7; /* the voters and the spare */
byte known = 7;  /* the voters, to the writer */
byte noted;
bit released;

/* WitnessRounds. A member that has left may still run, and take notes. */
active proctype Writer() {
    byte member;
    do
    :: known = voters
    :: atomic { !released; select (member : 0 .. 4); noted = noted | (known & 1 << member); member = 0 }
    :: d_step { !released && 2 * COUNT(noted & known) > COUNT(known); noted = noted | 1 << WRITER; released = 1 }
    od
}

#ifdef WITHOUT_OTHER_WITNESSES
#define ASKED joined
#else
#define ASKED (joined | 1 << WRITER)
#endif

/* Reseater and NoteHandover. Any one node may be silent throughout a step. */
inline replace(old, new) {
    known == voters;
    joined = joined | 1 << new;
    select (silent : 0 .. WRITER);
#ifndef WITHOUT_HANDOVER
    if :: noted & ASKED & ~(1 << silent) -> noted = noted | (joined & ~(1 << silent)) :: else fi;
#endif
    atomic { joined = joined & ~(1 << old); voters = joined }
}

active proctype Leader() {
    byte silent;
    replace(0, 3);
    replace(1, 4)
}

#ifdef WITHOUT_VOTERS
#define COUNTED joined
#else
#define COUNTED voters
#endif

/* WitnessPoll. */
active proctype Takeover() {
    byte heard;
    atomic {
        released;
        /* It hears all witnesses but one, so the writer's note must not be the last. */
        assert(noted & voters);
        /* If more are silent it needs half of the members, and a spare that has just joined must not stand in for one. */
        select (heard : 0 .. 31);
        assert(voters != 7 || 2 * COUNT(heard & COUNTED) < COUNT(COUNTED) || heard & noted)
    }
}
