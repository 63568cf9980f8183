# loss-23: keys and certificates were not synced

**Found by** reading (a model), as a suspicion. A record of the calls to `fsync` confirmed it; no power was cut.

**How it would show.** After a power loss soon after `init`, `up`, `add`, `certs` or a new token, a node lacks its secrets or has an empty certificate, and cannot start. The authority's key and a token cannot be made again.

**Cause.** `PrivateFiles` synced a file but not its new name. Certificates and the list of hosts were written in place, with no sync, into folders that were not synced either.

**Fix.** All go through `PrivateFiles`, which syncs the folder after the rename, and folders are made by `FolderDisk.createDurably`. The only other files that commands write are `bench`'s reports.

**Test.** `SyncedFilesTest`.

**Cost.** About ten more syncs for each node that is made; not measured.
