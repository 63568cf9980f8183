/*
 * Two requests under one sequence, each for a shard of its own. docs/internals/model.md says what it shows.
 *
 * Request r goes to shard r, and each shard has its own writer. Either may be checked again and again, and an entry that has been sent
 * may arrive at any later time. A notice to a request's own writer may be lost.
 */

#define BALLOTS 3

bit known[2], open[2], logged[2];   /* by writer: whether it has heard a notice, whether its shard is open, and the entry */
byte promised[2];
bit sent[2];
byte ballots;

/* SequenceNotices, at one writer, for the notice of one request. */
inline notice(writer, request, ballot) {
#ifdef WITHOUT_SECOND_STEP
    open[writer] = writer == request;
#else
    open[writer] = writer == request && (open[writer] || !known[writer]);
#endif
    known[writer] = 1;
    if :: ballot > promised[writer] -> promised[writer] = ballot :: else fi
}

/* SequenceCheck. */
proctype Check(byte me) {
    byte ballot;
    bit used;
    do
    :: atomic { if :: ballot = 0 :: ballots < BALLOTS -> ballots++; ballot = ballots fi }
       if :: atomic { notice(me, me, ballot) } :: skip fi;
       atomic { notice(1 - me, me, ballot); used = logged[1 - me] }
       if
       :: !used && ballot > 0 ->
            atomic {
                if
#ifdef WITHOUT_BALLOTS
                :: true ->
#else
                :: ballot >= promised[me] ->
#endif
                    open[me] = 1; known[me] = 1; promised[me] = ballot
                :: skip
                fi
            }
       :: else
       fi;
       if :: !used -> sent[me] = 1 :: else fi
    od
}

proctype Entry(byte me) {
    atomic {
        sent[me] && (open[me] || !known[me]);
        logged[me] = 1;
#ifdef REACH_CONTEST
        assert(promised[me] == 0);
#endif
        assert(!logged[1 - me])
    }
}

init {
    atomic { run Check(0); run Check(0); run Check(1); run Entry(0); run Entry(1) }
}
