# How the bundled store keeps three copies

**The problem.** The object log's fence is safe only if GET and LIST are linearizable, and the promises cover old and empty disks. The store must also work with the
metadata down, and stay small.

**Options.** Only the last was built; the others were set aside on paper.

| Option | Why not, or why |
|---|---|
| A Raft group | Bulk data through one leader, a pause at each election, and a second use of the catch-up gate that Raft lacks |
| No versions: a key has one content, and a delete wins for ever | Tombstones never go, and a key that is put again after its delete would be acknowledged and invisible |
| A versioned register for each key, with tokens and horizons | No leader, and one slow node costs nothing. It costs one small round trip before each PUT |

**Wrong guesses.** I first let one node's lack of a key prove a delete. A single lost file would then have deleted the two good copies, so it takes two
witnesses. I then thought that rule complete, and 60 seeds agreed. Further seeds, at about one in a thousand, found two ways for a deleted object to return
([the bugs](bugs/object-store.md)). After the fixes, 30,000 seeds passed on c52113b, and again on 339f95f.

**Can the tests fail?** Each guard was removed in turn.

| Guard | Seeds of 60 that fail | A forced test fails |
|---|---|---|
| fsync | 48 | yes |
| Dropping what an old disk brings back | 14 | yes |
| A read copies a lone entry first | 4 | yes |
| No reads before catching up | 2 | yes |
| Tokens | 0 | yes |
| The floor | 0 | yes |

**Speed.** Three nodes and the client in one JVM, on a shared 32-core machine with one disk and a load average of about 20, with no imposed latency. At 400 PUTs a second
of 600 KB (240 MB/s), two warm runs of 3 s gave p50 4.2 and 4.7 ms, and p99 19 and 23 ms. The client took about half a core, and the three nodes about 1.9 together.

From a standing start at that rate, the first second's p99 was 31, 33, 724 and 742 ms in four runs, and one run at a load average of 41 overflowed its queues and timed out. I
guessed at cold code and added a rehearsal to the client, but one of the two slow runs had it, so that is not the whole cause. The disk threads' CPU time was also up to
twice as high in the slow runs. The cause is not established.
