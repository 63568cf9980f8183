/*
 * Two metadata members are replaced in turn, while a writer has one write noted by witness.pml's usual rule.
 * docs/internals/model.md says what it shows.
 *
 * Sets of members are bits. The writer may miss a change, but learns of it before the next begins.
 */

#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

byte listed = 7;
byte known = 7;  /* to the writer */
byte noted;
bit released;    /* the writer's own disk has the note from then on */

/* WitnessRounds. A member that has left may still run, and take notes. */
active proctype Writer() {
    byte member;
    do
    :: known = listed
    :: atomic { !released; select (member : 0 .. 4); noted = noted | (known & 1 << member); member = 0 }
    :: d_step { !released && 2 * COUNT(noted & known) > COUNT(known); released = 1 }
    od
}

/* Reseater. */
inline replace(old, new) {
    known == listed;
    listed = listed | 1 << new;
#ifndef WITHOUT_HANDOVER
    if :: noted & listed -> noted = noted | listed :: else fi;
#endif
    listed = listed & ~(1 << old)
}

active proctype Leader() {
    replace(0, 3);
    replace(1, 4)
}

/* A takeover hears all witnesses but one, so the writer's note must not be the last. */
active proctype Takeover() {
    atomic { released; assert(noted & listed) }
}
