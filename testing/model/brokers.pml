/* Three brokers with a write quorum of two: Gate, Evidence and TailRepair. Blocks are counted from a segment's start. */

#define RESTARTS 2
#define DISK_LOSSES 1
#define AT(s, b) ((s) * 3 + (b))

byte onDisk[SEGMENTS * 3];
byte vouched[SEGMENTS * 3];   /* what it has confirmed, which the writer may still hear after the broker's death */
bit gateShut[SEGMENTS * 3];   /* in memory only */
bit restarted[SEGMENTS * 3];  /* it no longer has the incarnation that the segment names */
byte restarts, diskLosses;

#define BROKERS_HOLD(s, at) (start[s] + MAX(onDisk[AT(s, 0)], MAX(onDisk[AT(s, 1)], onDisk[AT(s, 2)])) > (at))
#define MEDIAN(a, b, c) MAX(MIN(a, b), MIN(MAX(a, b), c))

#ifdef WITHOUT_BROKER_SEAL
#define ADMITS (!restarted[AT(s, b)])
#elif defined(WITHOUT_INCARNATION)
#define ADMITS (!gateShut[AT(s, b)])
#else
#define ADMITS (!gateShut[AT(s, b)] && !restarted[AT(s, b)])
#endif

proctype Copy(byte s; byte b) {
    do
    :: d_step {
           ADMITS && start[s] + vouched[AT(s, b)] < sent[s];
           vouched[AT(s, b)]++;
           onDisk[AT(s, b)] = MAX(onDisk[AT(s, b)], vouched[AT(s, b)]);
           confirmed[s] = start[s] + MEDIAN(vouched[AT(s, 0)], vouched[AT(s, 1)], vouched[AT(s, 2)]);
       }
    od
}

inline restart(keptBlocks) {
    restarts++;
    for (q : 0 .. SEGMENTS - 1) {
        restarted[AT(q, b)] = opened[q] && BACKEND_OF(q) == BROKERS;
        gateShut[AT(q, b)] = 0;
        onDisk[AT(q, b)] = MIN(onDisk[AT(q, b)], keptBlocks);
    }
    q = 0;
}

/* It comes back with the same disk, an old one or an empty one, and cannot tell which. */
proctype Broker(byte b) {
    do
    :: d_step { restarts < RESTARTS; restart(POSITIONS); }
    :: d_step { restarts < RESTARTS && diskLosses < DISK_LOSSES; diskLosses++; restart(1); }
    :: d_step { restarts < RESTARTS && diskLosses < DISK_LOSSES; diskLosses++; restart(0); }
    od
}

#define SILENT 0
#define DOUBTFUL 1
#define SURE 2
#define COUNT(kind) ((answer[0] == kind) + (answer[1] == kind) + (answer[2] == kind))
#define TAIL MAX(offered[0], MAX(offered[1], offered[2]))

#ifdef WITHOUT_SEAL_QUORUM
#define PROVEN (COUNT(SURE) >= 1)
#elif defined(WITHOUT_DOUBT)
#define PROVEN (COUNT(SILENT) <= 1)
#else
#define PROVEN (COUNT(SURE) >= 2 || COUNT(SILENT) == 0)
#endif

#ifdef WITHOUT_REPAIR
#define ON_TWO true
#else
#define ON_TWO (MEDIAN(offered[0], offered[1], offered[2]) == TAIL)
#endif

inline seal(b) {
    SEALS_ON(BROKERS) && answer[b] == SILENT && !repairing;
    gateShut[AT(sealing[me], b)] = 1;
    offered[b] = onDisk[AT(sealing[me], b)];
    answer[b] = (restarted[AT(sealing[me], b)] -> DOUBTFUL : SURE);
}

/* The blocks were read from the one broker that offered them, which may have lost them since. */
inline repair(b) {
    SEALS_ON(BROKERS) && PROVEN && !ON_TWO && offered[b] < TAIL;
    repairing = 1;
    onDisk[AT(sealing[me], b)] = MAX(onDisk[AT(sealing[me], b)], TAIL);
    offered[b] = TAIL;
}

proctype BrokerSealer(byte me) {
    byte answer[3], offered[3];
    bit repairing;
    do
    :: d_step { seal(0) }
    :: d_step { seal(1) }
    :: d_step { seal(2) }
    :: d_step { repair(0) }
    :: d_step { repair(1) }
    :: d_step { repair(2) }
    :: d_step {
           SEALS_ON(BROKERS) && PROVEN && ON_TWO;
           found[me] = start[sealing[me]] + TAIL;
           for (q : 0 .. 2) { answer[q] = SILENT; offered[q] = 0; }
           repairing = 0;
       }
    od
}
