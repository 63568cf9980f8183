# Ages in running time

## The problem

Every age was a difference of two dates. One start with the date three days ahead deleted a log that was a minute old, under a retention of 48 hours ([loss-27](bugs/loss-27.md)).
A process that has just started cannot tell a wrong date from time that passed while it was down.

## Options

None has measurements. The first and the last two were built.

| Option | Outcome |
|---|---|
| Each node remembers the steps of the time that it saw | Release 0.4.0. A restart forgets them. We wrongly took that for unavoidable, because we assumed that downtime has to count |
| One committed time for everything | Keys would stop expiring while the metadata is down, so their table would fill. Replicas could not age notes by it alike |
| For the log: coordinators commit the time that they saw pass (`ElapsedTime`) | Chosen. A commit is conditional on the last, so two coordinators do not count twice. Samples of the open segments date the ended ones, so no segment's format changes |
| For a shard: each batch records how much of its timestamp no owner saw pass | Chosen, for keys, producers and notes. It replays alike everywhere, and needs no metadata |

A retired mapping lives five minutes, so a gateway counts from when it first saw it.

## Cost

- Eight bytes a batch, and a commit a minute in an idle cluster.
- Downtime does not count toward the retention. What an earlier release stored ages from the upgrade, so the log can be twice its usual size once.
- The time from a shard's last batch to its next owner's start ages nothing, so keys can outlive their five minutes.
- A leap of under a second does count. Keys are kept ten seconds past their promise.
