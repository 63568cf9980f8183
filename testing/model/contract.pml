/* A backend that does anything that the Loglet contract allows. It has few states, so it affords larger bounds. */

byte stored[SEGMENTS]; /* how many blocks are durable, confirmed or not */
bit sealed[SEGMENTS];

/* The first block of a segment that may be announced. It names the segment's start. */
bit openingStored[SEGMENTS];
bit openingConfirmed[SEGMENTS];

#define CONTRACT_HOLDS(s, at) (start[s] + stored[s] > (at))
#define SEALS_ON(backend) (sealing[me] != NONE && found[me] == NONE && looking[me] == NONE && BACKEND_OF(sealing[me]) == backend)

proctype ContractSegment(byte s) {
    do
    :: d_step {
           announcing[s] && opened[s] && !openingStored[s];
           openingStored[s] = 1;
           openingConfirmed[s] = !sealed[s];
       }
    :: d_step { /* A block may land even after the seal, but is not confirmed then. */
           start[s] + stored[s] < sent[s] && (!announcing[s] || openingStored[s]);
           stored[s]++;
           if :: !sealed[s] -> confirmed[s]++ :: else fi;
       }
    od
}

proctype ContractSealer(byte me) {
    byte tail;
    do
    :: atomic {
           SEALS_ON(CONTRACT);
#ifndef WITHOUT_SEAL
           sealed[sealing[me]] = 1;
#endif
           tail = confirmed[sealing[me]];
           do
           :: CONTRACT_HOLDS(sealing[me], tail) -> tail++;
           :: break;
           od;
           found[me] = tail;
           tail = 0;
       }
#ifdef GUESS
    :: atomic { /* Seal the id that a roll would most likely have, whether or not one has begun. */
           sealing[me] != NONE && linked[sealing[me]] && found[me] == NONE && guessed[me] == NONE &&
               EPOCH_OF(sealing[me] + 1) == EPOCH_OF(sealing[me]);
#ifndef WITHOUT_SEALING_GUESS
           sealed[sealing[me] + 1] = 1;
#endif
           guessed[me] = confirmed[sealing[me] + 1] - start[sealing[me] + 1];
           do
           :: guessed[me] < stored[sealing[me] + 1] -> guessed[me]++;
           :: break;
           od;
       }
#endif
    :: d_step { /* Seal an announced segment, and find its first block. Its tail is the one to find then. */
           looking[me] != NONE && openingStored[looking[me]];
           sealed[looking[me]] = 1;
           sealing[me] = looking[me];
           adopting[me] = 1;
           looking[me] = NONE;
       }
    :: d_step { /* Or find it empty, which it may seem if that block was not confirmed. */
           looking[me] != NONE && !openingConfirmed[looking[me]];
#ifndef WITHOUT_SEALING_ANNOUNCED
           sealed[looking[me]] = 1;
#endif
           looking[me] = NONE;
       }
    :: d_step { /* The seal may take effect long before the tail is found. */
           SEALS_ON(CONTRACT) && !sealed[sealing[me]];
           sealed[sealing[me]] = 1;
       }
    od
}
