# Recovering lost metadata

**The problem.** Losing every metadata disk lost the cluster, although the bucket and the brokers still had every write. Going on from an old disk was worse: a tester (a model) followed the runbook, and lost
new writes while health was green ([loss-30](bugs/loss-30.md)).

**The choice.** An offline command takes the newest state that is left into a new timeline, and takeovers rebuild the chains. [The internals](../docs/internals/recovery.md) have the steps.
Only this design was built; the others below were weighed on paper.

| Question | Option | Verdict |
|---|---|---|
| Where it runs | Members restore themselves from the archive at their gate | Empty members cannot tell whether the old ones run elsewhere. Only an operator can |
| | The command rebuilds every chain itself | It would need each broker's disk on one machine, and a second copy of sealing and repair |
| | **The command marks the chains, and writers rebuild them** | Chosen. Its work does not grow with the log |
| Keeping ids apart | A timeline in every id | It changes every stored block and key |
| | One more than the highest id that any node has | A node that is away may have a higher one |
| | **Fixed jumps** | Chosen. Epochs have 31 bits, so steps of 2^22 allow 500 timelines |
| After a crash | Record the steps, and resume | A late put of the first run could give one key two contents |
| | **Every run claims a timeline of its own** | Chosen. A crash costs one of the 500 |
| Whether a member is stopped | It does not answer | Nor does one that is paused or cut off |
| | **Its machine refuses the connection, or the operator says so** | Chosen |
| A disk's last entries | Take them all | They may be a deposed leader's, and a link that lost would then cut off acknowledged writes |
| | **Take those that a majority or a node proves committed** | Chosen. The rest is found again by the rebuild |

**Time.** In simulation, with S3's latency and no cost for CPU or for starting processes, 256 shards took writes 3.3 s after every disk but the bucket's was lost (one seed).

## Wrong guesses

- The first design trusted any archive that read cleanly. An old copy of the bucket does, and with every member's disk gone, `recover` would have said that nothing was lost. Nodes now note how far the archive has come.
- Two missing brokers seemed harmless if the archive had every shard on objects. But a shard falls back just when the bucket is down, and then no archive records it. So that case needs `--accept-loss`.
- Nodes named with `--lost` were first declared so, and the chains marked afterwards. A lost writer's shards got their next epoch in between, so the mark called its last segments dead, and their writes were dropped. The 37th seed found it.
- A position was expected to keep its segment's name. Where two segments hold the same writes, a rebuild cannot know which link had won, so only positions and contents are kept.
- The members' Raft log first began at an index equal to the version. MicroRaft takes snapshots at multiples of a count, and keeps some entries before each. If the log began just below a multiple, the leader crashed on an entry that it never had. It now begins at a multiple.
