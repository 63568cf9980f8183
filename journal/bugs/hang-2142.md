# hang-2142: a bundled store that the cluster had left kept health yellow for good

**Found by** a tester, a model.

**How it showed.** After `move-bucket`, the lone bundled store got an empty disk. It waited for a disk to be restored, health stayed yellow, and `remove` refused it. With its disk, it kept every document that had been deleted since the move.

**Cause.** `Roster.dismiss` refused every store. The metadata knew which addresses the cluster had left, but not that they were the stores'.

**Fix.** From format 6 on, a store notes its bucket's addresses in the metadata. Once the cluster has left one of them, stores can be removed, and no backend counts as resting on them.

**Wrong guesses.** Access keys cannot tell: a service follows a move without joining again, and an outside bucket may take the same key. A store's URL in its `Member` would be listed to clients by gateways of 0.7.0.

**Cost.** One commit in a cluster's life. As with any bucket that it leaves, `move-bucket` deletes nothing, so the operator deletes the removed stores' folders.

**Test.** `BundledStoreTest`.
