# One monitor names a slow disk, for every role

At `b3f4009` health stayed green while a broker's every sync took 1.2 s, and while an object store's sync had hung for 30 s. In both, one of three
copies took no writes, and green told the operator that another node could be taken down.

| Option | For | Against |
|---|---|---|
| Each role times its own queue | It knows what a wait costs | Four mechanisms, and a report can sit behind the disk that it is about |
| A probe alone | It needs nothing from the roles | It syncs on every idle node, and misses what only large or direct writes meet |
| A share of slow calls | Ignores a rare slow call | A hung call never ends, so it is never counted. A disk that is routed around has no calls |
| **Wrap `Disk`, and count the seconds that had a slow call** | One rule covers limping and hanging. A paused process counts one second, since its loop did not tick | A disk that is saturated for 8 s is named too |

The options were compared on paper. The limits are guesses: 400 ms lies just under the slowest disk that we wanted named (450 ms), and 8 of 12 seconds
lets a stall of a few seconds pass and clears 5 s after the last slow call. A probe runs only after a slow call, so that a disk stays named once its role
has stopped using it. Lucene opens the indexers' files itself, so there the probe always runs, without a sync.

On real processes at `13928d4`, both faults were named. The run with the limping broker took 14 s in all.
