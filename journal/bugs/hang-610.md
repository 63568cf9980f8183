# hang-610: `seen-version` and `seen-ends` passed for each other

**Fixed.** **Found by** a tester, a model.

**How it showed.** One node's two files swapped names. With 4 shards the members took its positions for a later history, and stopped the cluster. With 16, a later `recover` waited for writes that never were.

**Cause.** Both were a plain checksum and numbers. [hang-512](hang-512.md) had masked only a witness's checksum.

**Fix.** `FileKind` gives each kind its own mask. A file of 0.5.0 or earlier is known by its numbers, since an era is random and positions are small, or else by the other file (`SeenFiles`).

| Other small files | Why none passes for them |
|---|---|
| A broker's lists | See [crash-611](crash-611.md) and [loss-700](loss-700.md) |
| Its logs of receipts | An inverted checksum |
| A member's file, a store's inventory | Magic numbers, by reading |
| `owner`, `owner.copy` | Text with a checksum. But a node refused to start once both had swapped with other files. It now looks for its label under the other names of its folder and of `state/` |

**Tests.** `SeenFilesTest`, and `FolderLabelTest.aLabelIsFoundAfterBothCopiesHaveSwappedNamesWithOtherFiles`.

**Cost.** Both files have a new format. One of 0.5.0 that fits both kinds counts as damaged: that takes 2 or 4 shards, and a version from before the first era, or one era in 16,000.
The node then says too little until it has seen the metadata again.

**Not taken.** Trusting every plain file by its name would have left the bug for a swap during the upgrade's stop.

**Left.** False ends that 0.5.0 has already merged into a sound `seen-ends` look like true ones.
