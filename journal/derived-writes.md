# Telling the cluster's writes from clients'

Two bugs had one root: nothing told what the cluster had derived from what a client had asked for. A reload [repeated copies](bugs/loss-2000.md) over its file, and a job [overwrote clients](bugs/loss-2001.md) in its new index. These choices were reasoned, and not measured.

## What a reload does with a copy

| Option | Why not |
|---|---|
| Repeat it | It undoes the file |
| Leave it out | It loses the products that a `_reindex` has added. A job's copies also carry what clients wrote to the old index after the file's instant |
| Repeat it only where the file lacks the id | It brings back dropped products |
| **Fail, and keep the alias** | Chosen. Only an `_update_by_query` of whole documents says nothing new, so only that is left out |

## The mark

The flags' byte is full, so the first plan was a new `Check` behind level 6. That would have left the bug open through every upgrade, and 0.7.0 rejects a check that it does not know.
But `KEEP_ABSENT` is read only for deletes, and no delete needs the mark. So `DERIVED` is the same bit in other writes, and 0.7.0 applies them as before.

Most derived writes of 0.7.0 can be told without it, since only they and `load` name a scope, and `load` uses other checks. Two kinds cannot: whether an `_update_by_query` dropped fields, and whether a `create` is a `_reindex`'s. Unmarked, both count as copies.

## Keeping clients from a job's index

| Option | Why not |
|---|---|
| Gateways refuse | Java producers pass no gateway, and a gateway's state may be old |
| Copies yield to a newer document | An `add` or a `set` that came before the copy has been rejected already |
| Writers pass only marked conditions | A write that was numbered before the level rose has no mark, and would be held for good. A loaded export has the same conditions |
| **Writers pass only the runner's producers** | Chosen. It needs no format, and reads only an entry's header and names |
