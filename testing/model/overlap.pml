/*
 * Witnesses are told of blocks whose receipts are still being synced, and the writer may cut at any time. docs/internals/model.md says
 * what it shows.
 *
 * At the end the power fails. One broker may lose its last blocks, one may be silent, and the witnesses may all be gone.
 */

#define POSITIONS 2
#define NOBODY 3

byte sent, told, witnessed, released, cutEnd;
byte blocks[3], receipts[3]; /* synced */
bit isCut, linked, sealed;

hidden byte b, found, doubt;

#define TWO_HAVE(what, position) ((what[0] > position) + (what[1] > position) + (what[2] > position) >= 2)

#ifdef WITHOUT_BLOCKS_FIRST
#define MAY_TELL (told < sent)
#else
#define MAY_TELL TWO_HAVE(blocks, told)
#endif

#ifdef WITHOUT_RECEIPTS
#define IS_DURABLE TWO_HAVE(blocks, released)
#else
#define IS_DURABLE TWO_HAVE(receipts, released)
#endif

#define DURABLE (TWO_HAVE(receipts, 0) + TWO_HAVE(receipts, 1))

#ifdef WITHOUT_CUT_AT_NOTE
#define END DURABLE
#else
#define END (told > DURABLE -> told : DURABLE)
#endif

/* ShardLog. The next segment confirms nothing here, so nothing beyond a cut's end is told or released. */
active proctype Writer() {
    do
    :: d_step { !sealed && sent < POSITIONS; sent++ }
    :: d_step { !sealed && (isCut -> told < cutEnd : MAY_TELL); told++ }
    :: d_step { !sealed && witnessed < told; witnessed++ }
    :: d_step { !sealed && released < witnessed && (linked -> released < cutEnd : IS_DURABLE); released++ }
    :: d_step { !sealed && !isCut; isCut = 1; cutEnd = END }
    :: d_step { !sealed && isCut && witnessed >= cutEnd; linked = 1 }
    od
}

active [3] proctype Broker() {
    byte me = _pid - 1;
    do
    :: d_step { !sealed && blocks[me] < sent; blocks[me]++ }
    :: d_step { !sealed && receipts[me] < blocks[me]; receipts[me]++ }
    od
}

active proctype Takeover() {
    byte rotten, left, silent, noted;
    atomic {
        sealed = 1;
        select (rotten : 0 .. NOBODY);
        select (left : 0 .. POSITIONS);
        select (silent : 0 .. NOBODY);
        select (noted : 0 .. told);
        d_step {
            if :: rotten != NOBODY && left < blocks[rotten] -> blocks[rotten] = left :: else fi;
            found = 0;
            doubt = 0;
            for (b : 0 .. 2) {
                if :: b != silent && blocks[b] > found -> found = blocks[b] :: else fi;
                if :: b != silent && receipts[b] > doubt -> doubt = receipts[b] :: else fi;
            }
            if
            :: linked ->
                /* The chain has the end, and a copy of all before it exists. */
                assert(cutEnd == 0 || blocks[0] >= cutEnd || blocks[1] >= cutEnd || blocks[2] >= cutEnd);
                found = cutEnd;
                doubt = 0
            :: else
            fi;
            /* It opens only with every released write, and one fault alone does not make it wait. */
            assert(doubt > found || noted > found || found >= released);
            assert(noted <= found || (rotten != NOBODY && silent != NOBODY && !linked));
        }
    }
}
