# hang-852: a metadata member does not find its file under a draft's name

**Open.** **Found by** a model, by reading [loss-764](loss-764.md)'s fix, and shown on simulated members.

**How it shows.** A crash in a rewrite leaves `metadata.log.next` or `metadata.log.draft`. While the member is down, that swaps names with `metadata.log`.
The member then counts as damaged, or as old if the draft was whole. On one of three that costs nothing. On most of them, or a lone one, the metadata waits although sound files exist. Swapping the names back frees it.

**Cause.** `MemberStore.read` looks only at `metadata.log`.

**The suspected loss did not show.** A member writes a draft only after its gate, so it overwrites the misnamed file only once the gate has accepted another copy.

**A fix that was weighed, and not built:** read a sound draft if the file has no header. A file whose first sector is lost looks just like an unfinished draft, and a whole `.next` beside it lacks the last flushes.
The member would then vouch for an old log, where it now knows that it is damaged. That trades a wait for a possible loss. A safe fix needs a mark in the file that it has had the real name, which is a new format.

**Tests.** `DamagedFileTest.filesAreFoundUnderADraftsName` is expected to fail. `theLastCopiesAreNotOverwrittenUnderADraftsName` passes with no change.
