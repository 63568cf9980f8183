/*
 * ChainRebuild and EpochJoin, on the CONTRACT backend. In every state, it imagines that all metadata is lost, and rebuilds the
 * chain from the segments alone. Each is found with what was confirmed, and with any part of the rest.
 */

byte reach[SEGMENTS] = NONE; /* where a survey finds it to end */

hidden byte chosen, newest, walked, began, joined;

/* What the opening batches of an epoch say: its start in `began`, and in `walked` a segment of the write before that. */
inline origin(e) {
    walked = e * PER_OWNER;
    do :: !opened[walked] -> walked++ :: else -> break od;
    began = start[walked];
    do :: began > 0 && start[walked] >= began -> walked = after[walked] :: else -> break od;
    skip;
}

/* How far the segments of an epoch reach together. */
inline join(e) {
    origin(e);
    joined = began;
    for (q : 0 .. SEGMENTS - 1) {
        if
        :: EPOCH_OF(q) == e && reach[q] != NONE && start[q] <= joined ->
#ifdef WITHOUT_JOIN
           joined = reach[q];
#else
           joined = MAX(joined, reach[q]);
#endif
        :: else;
        fi;
    }
    skip;
}

proctype Rebuild() {
    byte s;
    do
    :: atomic {
           for (s : 0 .. SEGMENTS - 1) {
               if
               :: confirmed[s] == start[s] && !openingConfirmed[s]; /* Not even its checkpoint is found. */
               :: opened[s] ->
                  reach[s] = confirmed[s];
                  do :: CONTRACT_HOLDS(s, reach[s]) -> reach[s]++ :: break od;
               fi;
           }
           s = 0;
           d_step {
               chosen = 0;
               newest = 0;
               for (q : 0 .. SEGMENTS - 1) {
                   newest = (reach[q] != NONE -> EPOCH_OF(q) : newest);
                   chosen = (reach[q] != NONE && reach[q] > start[q] -> EPOCH_OF(q) : chosen);
               }
               join(chosen);
               origin(newest);
               chosen = (began >= joined -> newest : chosen);
               for (p : 0 .. POSITIONS - 1) {
                   holder = chosen;
                   origin(holder);
                   do :: p < began -> holder = EPOCH_OF(walked); origin(holder) :: else -> break od;
                   join(holder);
                   assert(acknowledgedBy[p] == NONE || (acknowledgedBy[p] == holder && p < joined));
               }
               for (q : 0 .. SEGMENTS - 1) {
                   reach[q] = NONE;
               }
               skip;
           }
       }
    od
}
