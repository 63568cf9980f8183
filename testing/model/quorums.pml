/*
 * Which witnesses a release needs, and which a takeover may miss. docs/internals/model.md says what it shows.
 *
 * Each of three zones has a writer, a metadata member and a stand-in. A set of nodes is a mask of nine bits. Any nodes may be silent
 * while the write is noted, and any may be silent or emptied at the takeover, which finds no copy. The copies lie outside the writer's
 * zone: one that is cut off with its service goes on alone, and is not covered.
 */

#define NODES 511
#define WRITERS 7
#define MEMBERS 56
#define STAND_INS 448
#define ZONE(z) (73 << (z))

#define IN_TWO_ZONES(set) ((((set) & ZONE(0)) != 0) + (((set) & ZONE(1)) != 0) + (((set) & ZONE(2)) != 0) >= 2)
#define HAS_WRITER(set) (((set) & WRITERS) != 0)
#define HAS_MOST_MEMBERS(set) IN_TWO_ZONES((set) & MEMBERS)
#define HAS_STAND_INS(set) (((set) & STAND_INS) != 0 && IN_TWO_ZONES((set) & ~WRITERS))

/* WitnessQuorums. */
#define HAS_QUORUM(set) \
    (HAS_WRITER(set) && (HAS_MOST_MEMBERS(set) || HAS_STAND_INS(set)) || HAS_MOST_MEMBERS(set) && IN_TWO_ZONES((set) & STAND_INS))
#define IS_ONE_FAULT(set) (!IN_TWO_ZONES(set) || ((set) & ~MEMBERS) == 0)

#ifdef WITHOUT_WRITERS_WAIT
#define RELEASES(synced) ((synced) != 0)
#else
#define RELEASES(synced) (HAS_QUORUM(synced) || IS_ONE_FAULT(NODES & ~(synced)))
#endif

#if defined(WITHOUT_TAKEOVERS_WAIT)
#define OPENS(silent, emptied) (!HAS_MOST_MEMBERS(silent))
#elif defined(WITHOUT_EMPTIED)
#define OPENS(silent, emptied) (!HAS_QUORUM(silent))
#else
#define OPENS(silent, emptied) (!HAS_QUORUM((silent) | (emptied)))
#endif

init {
    short synced, silent, emptied, node;
    atomic {
        for (node : 0 .. 8) {
            if :: synced = synced | 1 << node :: skip fi;
            if :: silent = silent | 1 << node :: emptied = emptied | 1 << node :: skip fi
        }
        /* A shard that opens has heard a note of every released write. */
        assert(!RELEASES(synced) || !OPENS(silent, emptied) || (synced & ~silent & ~emptied) != 0);
        /* One fault holds neither a write nor a takeover, not even beside every writer. */
        assert(!IS_ONE_FAULT(NODES & ~synced) || HAS_QUORUM(synced));
        assert(IN_TWO_ZONES((silent | emptied) & ~WRITERS) || OPENS(silent, emptied))
    }
}
