# Can the checks fail?

The cluster simulator passed its first 3,200 seeds on the day that it was written. That is either good code or a blind simulator, so
fifteen guards were removed one at a time (at `0e6e248`), and 300 seeds and the nearby tests were run against each.

Ten removals failed some seed. Five failed none: the broker's seal check and its incarnation check, the object log's fence check, the
metadata gate, and the rule that a trim keeps the newest checkpoint. Scripted tests in the modules caught the first four. **Nothing
caught the last**, so `ChainTest` now does.

Missing the seal check was the surprise, since a stale writer's acknowledgement is the first failure that the requirements name. Brokers also refuse a segment once the metadata shows
its end, and clients learn a new owner within 50 ms, so a stale writer had only milliseconds in which the seal alone stood in its way.
The nemesis got a compound fault that deposes a writer while it, the backends and one client hear nothing. At `b37574c`, with 1,000
seeds, the seal check's removal then failed 138, the fence check's 2, and the checkpoint rule's 3.

The incarnation check and the metadata gate still fail no cluster seed in 1,000. Each needs several faults in a particular order, and
the modules' own simulations and scripted tests cover them. The table is in [the manual](../docs/internals/testing.md).

Two more blind spots turned up later. Every simulated clock started at zero, which hid a bug that appeared only on a machine that had
been up for an hour; see [the independent check](bugs/independent.md). And a fault that the simulator does not draw is not tested:
adding drains to its mix at once found [a lost segment](drain.md).
