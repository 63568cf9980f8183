/*
 * Reads while the metadata has no majority (ServingNodes, PeerVersions, Membership).
 *
 * The metadata commits versions at any moment, and each node learns any of them, or none, so every partition is covered. A node
 * shows a client the version that it has. Node 0 reads by asking the nodes on its list. The last node is added later.
 */
#define NODES 3
#define ADDED (NODES - 1)
#define LAST_VERSION 6

byte committed = 1;
byte has[NODES];
bool joined[NODES];

/* The version that first lists the added node, or 0. */
byte announced;
bool introduced;

/* The newest version that any client has been shown. */
byte shown;

#define listed(node, version) ((node) != ADDED || (announced > 0 && (version) >= announced))

#define vouched(version) (joined[1] && has[1] >= (version))

#ifdef WITHOUT_INTRODUCTION
#define may_join true
#else
#define may_join (introduced || vouched(announced))
#endif

#ifdef WITHOUT_HANDING_OVER
#define may_show(node) true
#else
#define may_show(node) (joined[node] || vouched(has[node]))
#endif

#ifdef WITHOUT_ABSTAINING
#define answers(node) true
#else
#define answers(node) joined[node]
#endif

inline commit(node) {
    committed++;
    has[node] = committed
}

proctype serve(byte self) {
    do
    :: d_step { committed < LAST_VERSION -> committed++ }
    :: d_step { has[self] < committed -> has[self]++ }
    :: d_step { self == ADDED && announced == 0 && committed < LAST_VERSION -> commit(self); announced = committed }

    /* It joins. An added node first waits until one that has joined has its announcement. */
    :: d_step {
        !joined[self] && committed < LAST_VERSION && (self != ADDED || (announced > 0 && may_join)) ->
        commit(self); joined[self] = true; introduced = introduced || self == ADDED
    }

    /* It answers a client. One that has not joined first waits until one that has joined has its version. */
    :: d_step { has[self] > shown && may_show(self) -> shown = has[self] }

    /* It restarts, with an old or empty disk. */
    :: d_step { self != 0 -> has[self] = 0; joined[self] = false }
    od
}

proctype read() {
    byte due, asked_by, node;
    do
    :: d_step { has[0] > 0 -> due = shown; asked_by = has[0]; node = 1 }
        do
        :: node == NODES -> break
        :: d_step { node < NODES && !listed(node, asked_by) -> node++ }
        :: d_step {
            node < NODES && listed(node, asked_by) && answers(node) ->
            has[0] = (has[node] > has[0] -> has[node] : has[0]); node++
        }
#ifdef WITHOUT_ASKING_ALL
        :: d_step { node == ADDED -> node++ }
#endif
        od;
        atomic {
#ifdef REACH_ADOPTION
            assert(!(due > asked_by && listed(ADDED, asked_by)));
#endif
#ifndef WITHOUT_SAME_LIST
            assert(listed(ADDED, asked_by) != listed(ADDED, has[0]) || has[0] >= due);
#else
            assert(has[0] >= due);
#endif
            due = 0; asked_by = 0; node = 0
        }
    od
}

init {
    atomic {
        run serve(0);
        run serve(1);
        run serve(2);
        run read()
    }
}
