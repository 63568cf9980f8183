/* The object log: Uploader, Fences and BucketScan. Each position is one object, and PUTs land late and in any order. */

byte landed[SEGMENTS]; /* a bit for each position */
bit fenceInStore[SEGMENTS];
bit fenceInMetadata[SEGMENTS];

#define OBJECTS_HOLD(s, at) ((landed[s] >> (at)) & 1)

/* The uploader goes by whichever of the two places answers first. */
#ifdef WITHOUT_FENCE_CHECK
#define FINDS_NO_FENCE true
#else
#define FINDS_NO_FENCE (!fenceInStore[s] || !fenceInMetadata[s])
#endif

inline land(at) {
    start[s] <= at && at < sent[s] && !OBJECTS_HOLD(s, at);
    landed[s] = landed[s] | (1 << at);
}

proctype Uploader(byte s) {
    bit checked;
    do
    :: d_step { land(0) }
    :: d_step { land(1) }
    :: d_step { land(2) }
#ifdef WITHOUT_CHECK_AFTER_PUT
    :: d_step { confirmed[s] < sent[s] && FINDS_NO_FENCE; checked = 1; }
    :: d_step { checked && OBJECTS_HOLD(s, confirmed[s]); checked = 0; confirmed[s]++; }
#else
    :: d_step { OBJECTS_HOLD(s, confirmed[s]) && FINDS_NO_FENCE; confirmed[s]++; }
#endif
    od
}

#ifdef WITHOUT_FENCE_BEFORE_LIST
#define MAY_LIST true
#else
#define MAY_LIST IS_FENCED
#endif

#ifdef WITHOUT_BOTH_FENCES
#define IS_FENCED fenceInStore[sealing[me]]
#else
#define IS_FENCED (fenceInStore[sealing[me]] && fenceInMetadata[sealing[me]])
#endif

#define CURSOR (start[sealing[me]] + listed)

proctype ObjectSealer(byte me) {
    byte listed;
    bit done;
    do
    :: d_step { SEALS_ON(OBJECTS); fenceInStore[sealing[me]] = 1; }
    :: d_step { SEALS_ON(OBJECTS); fenceInMetadata[sealing[me]] = 1; }
#ifdef WITHOUT_GETS_PAST_LISTING
    :: d_step { SEALS_ON(OBJECTS) && MAY_LIST && !done; done = 1; } /* A late listing stops short. */
#endif
    :: d_step { /* A scan is no snapshot: a listing or a GET sees one key at a time. The tail is the first gap. */
           SEALS_ON(OBJECTS) && MAY_LIST && !done;
           if :: OBJECTS_HOLD(sealing[me], CURSOR) -> listed++ :: else -> done = 1 fi;
       }
    :: d_step { SEALS_ON(OBJECTS) && IS_FENCED && done; found[me] = CURSOR; listed = 0; done = 0; }
    od
}
