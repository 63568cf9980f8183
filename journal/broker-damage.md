# A broker knows what it has lost, and gives up nothing before it is mended

At `b3f4009` one flipped byte and one empty disk made a takeover drop 200 acknowledged writes. Repair erased the last sound copy of up to
138, and an unreadable sector stopped a broker at every start. All three were seen on real processes. The options were weighed on paper.

## What is lost

| Option | For | Against |
|---|---|---|
| Skip the bad block while reading a run | Small | A bad run list, a bad frame header or swapped names each need a rule of their own |
| **Scan the whole file for blocks that pass their checksums** | One mechanism for every kind, at start-up and later | A file is read whole for one bad byte. A recycled file's old blocks come back as duplicates after a crash |

The search could take bytes inside a damaged block for a block, if a writer had put a well-formed one there. That needs the right to write, and
damage to that very block. It was accepted, [wrongly](readings/brokers.md).

A damaged file is kept until the whole broker lacks nothing. Keeping it only for its own blocks was rejected: a file that cannot be read at all does
not say which those are.

## What was there

| Option | For | Against |
|---|---|---|
| A hole below later blocks is damage | No new state | Lost messages leave holes too. It misses the last block, and a missing file |
| An empty frame after the last, when idle | Tells rot from a torn write | Misses a missing file |
| A list of files | Finds missing files | Does not say which offsets went, and grows with history |
| **Receipts of open segments, written behind the appends** | Names the offsets, whatever took them. No append waits | They lag by 50 ms, or 1 s across a power loss |

The first rule remains, only for offsets that the receipts do not reach. Applied to every hole on a damaged broker, it made at least 3 of 100 seeds of
`BrokerChaosTest` wait for a block that had merely been lost on the wire. Limited, it did so in 3 of 400. Such a wait cannot be told from a real
loss, so the test accepts it, as it does a wait for a damaged block that only one broker ever had.

A broker that had the block at the tail now stops a takeover if another has restarted, since that one's disk may be old. The price is that one bad disk can
hold a shard, if it destroys a block that was in flight at a power loss, until it is declared lost.

## Tests

The first seeds with rot found a broker stopping when a spare file had gone missing, and a data file under a receipt's name that was never freed. Of
2,000 seeds at `812fa61`, two waited for two "empty" disks of which only one had been emptied. The first guess was that a new disk's mark took two syncs to clear, and
early restarts kept it. That was a fault, and is mended, but the symptom came back in another seed: a broker that held no block and had both receipts
damaged took itself for emptied. Damaged receipts now count as a sign of a used disk. Four more of 2,000 seeds lost a last copy when a data file had
swapped names with a receipt and was overwritten, because it was known only by its header. It is now known by its size. Seeds 0 to 2,039 with rot passed at `1d2318a`.

These guards were removed, the later rows several at a time:

| Removed | Tests of `BrokerDamageTest` that failed |
|---|---|
| Receipts | A damaged block beside an empty disk; a missing file beside an old disk |
| Empty disks and holes as failures; asking peers what they have | Every holder empty; a hole without receipts; a block with no copy; an unreadable file |
| Keeping a salvaged file; reading a rewrite back | An unreadable file; a hole without receipts; a dropped rewrite |
| The search past damage | Five, among them a bad frame header, swapped names and unreadable sectors |
| Clearing a new disk's mark at once | A new disk is not taken for an emptied one |
