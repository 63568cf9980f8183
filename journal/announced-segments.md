# Paying for a held seal once

## The problem

With seals and chain commits both held for 3 s, a frozen writer cost 7.0 s. The link carries the end that the seal finds, so the two
were in series. [The earlier entry](takeover.md) concluded that they had to be.

## Options

| Option | Against it |
|---|---|
| Link first, and record the end in a second commit | That commit is held too, and until it lands a rival may end the old segment elsewhere. So writes still wait for it |
| Let the epoch imply the new segment | The id follows from the epoch, but the place is the writer's choice, and a rival must know where to look |
| A list of announced segments, the newest with a checkpoint deciding | Every takeover would be quick, but each checkpoint would have to record all the links before it: a change of the record format |
| One announced segment, whose checkpoint already names its start (chosen) | A takeover that finds an announcement pays twice. That takes two lost owners within one hold |

Only the last was built. A takeover announces only when it has run for 150 ms, so the usual one makes no extra commit.

## Evidence

`TakeoverTest` holds both for 3 s and waits under 4 s on each backend, and 6.7 s with no announcement. Spin finds no violation in 527,291 and 336,819 states, and finds one
with each of five guards removed. A new fault of the random runs deposes owners between their announcement and their link. 250 seeds pass with it. With
adoption taken out, 5 of 40 fail, and so does `writesInAnAnnouncedSegmentOutliveAnOwnerWhoseLinkNeverCommits`.

Real processes ran only on a machine with a load of 80 to 190 on 32 cores, where waits of seconds came with no fault at all, and gave 5.1 and 5.7 s, and 7.0 and
12 s at the highest load. Reading the code for a cause found one way to pay twice: the announced segment was dropped whenever the shard's placement had changed meanwhile, which any
change of owners can do. It is now kept while enough of its servers run. Whether that was the cause was not shown. A later run of `worst-day.json` without that change gave 4.05 s, and a small
run with it 5.05 and 3.68 s, all at a load near 100.

## A wait for an announced segment

Seed 238 wipes one broker, destroys both receipt files of a second, and restarts the third, while three takeovers have announced segments that hold no block. Two disks then look empty, so such a segment
may have held acknowledged writes, and its shard waits, as it does for an open segment ([hang-10](bugs/hang-10.md)). The simulator excused that wait only for open segments, and so failed the seed.
It now also excuses it where no broker has a block of the announced segment, and the open one holds every write from its start on that a client was told of, and every offset below them, its checkpoint's too.
A first version compared only how far the open segment reached. An independent reviewer (a model) agreed that the wait is needed, but showed that this could hide a hole, or other writes at the same positions. Fewer than one seed in a hundred may end in such a wait, as before.

That excuse went while witnesses proved such a segment empty. [loss-730](bugs/loss-730.md) took that proof out, and the excuse [is back](bugs/test-2701.md).
