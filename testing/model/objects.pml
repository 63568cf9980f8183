/* The object log: Uploader, Fences and BucketScan. Each position is one object, and PUTs land late and in any order. */

byte landed[SEGMENTS]; /* a bit for each position */
byte merged[SEGMENTS]; /* a bit for each position that a window holds */
byte named[SEGMENTS];  /* how many positions the watermark names */
bit fenceInStore[SEGMENTS];
bit fenceInMetadata[SEGMENTS];

#define IS_SHARED(s, at) ((landed[s] >> (at)) & 1)
#define IS_MERGED(s, at) ((merged[s] >> (at)) & 1)
#define OBJECTS_HOLD(s, at) (IS_SHARED(s, at) || IS_MERGED(s, at))
#define NAMED_END(s) (start[s] + named[s])

/* The uploader goes by whichever of the two places answers first. */
#ifdef WITHOUT_FENCE_CHECK
#define FINDS_NO_FENCE true
#else
#define FINDS_NO_FENCE (!fenceInStore[s] || !fenceInMetadata[s])
#endif

inline land(at) {
    start[s] <= at && at < sent[s] && !IS_SHARED(s, at);
    landed[s] = landed[s] | (1 << at);
}

#ifdef WITHOUT_NAMING
#define IS_NAMED(s, at) true
#else
#define IS_NAMED(s, at) (at < NAMED_END(s))
#endif

/* WindowWriter and Cleaner. No fence stops them, and a late PUT may bring back what they have deleted. */
inline mergeOrDelete(at) {
    if
    :: IS_SHARED(s, at) && !IS_MERGED(s, at) -> merged[s] = merged[s] | (1 << at)
    :: IS_SHARED(s, at) && IS_MERGED(s, at) && IS_NAMED(s, at) -> landed[s] = landed[s] & ~(1 << at)
    fi
}

proctype Uploader(byte s) {
    bit checked;
    do
    :: d_step { land(0) }
    :: d_step { land(1) }
    :: d_step { land(2) }
#ifdef WINDOWS
    :: d_step { mergeOrDelete(0) }
    :: d_step { mergeOrDelete(1) }
    :: d_step { mergeOrDelete(2) }
    :: d_step { OBJECTS_HOLD(s, NAMED_END(s)); named[s]++; }
#endif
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

/* The sealer's view of the watermark may be old, until it syncs after its scan. */
#ifdef WITHOUT_SYNC_AFTER_SCAN
#define LEAST_TAIL (start[sealing[me]] + heard)
#else
#define LEAST_TAIL NAMED_END(sealing[me])
#endif

proctype ObjectSealer(byte me) {
    byte listed, heard;
    bit done;
    do
#ifdef WITHOUT_SYNC_AFTER_SCAN
    :: d_step { SEALS_ON(OBJECTS) && IS_FENCED && heard < named[sealing[me]]; heard = named[sealing[me]]; }
#endif
    :: d_step { SEALS_ON(OBJECTS); fenceInStore[sealing[me]] = 1; }
    :: d_step { SEALS_ON(OBJECTS); fenceInMetadata[sealing[me]] = 1; }
#ifdef WITHOUT_GETS_PAST_LISTING
    :: d_step { SEALS_ON(OBJECTS) && MAY_LIST && !done; done = 1; } /* A late listing stops short. */
#endif
    :: d_step { /* A scan is no snapshot: a listing or a GET sees one key at a time. The tail is the first gap. */
           SEALS_ON(OBJECTS) && MAY_LIST && !done;
           if :: IS_SHARED(sealing[me], CURSOR) -> listed++ :: else -> done = 1 fi;
       }
    :: d_step { /* Only a listing shows a window, so a scan need not see it. */
           SEALS_ON(OBJECTS) && MAY_LIST && !done && IS_MERGED(sealing[me], CURSOR); listed++;
       }
    :: d_step { /* The watermark bridges what the scan has missed, and the scan goes on from there. */
           SEALS_ON(OBJECTS) && IS_FENCED && done && CURSOR < LEAST_TAIL;
           listed = LEAST_TAIL - start[sealing[me]]; done = 0;
       }
    :: d_step {
           SEALS_ON(OBJECTS) && IS_FENCED && done && CURSOR >= LEAST_TAIL;
           found[me] = CURSOR; listed = 0; heard = 0; done = 0;
       }
    od
}
