# Bugs in the metadata store

- With an fsync longer than the election timeout (450 ms against 300 ms), every candidate gave up before its voters had flushed, and no leader was ever elected. Suspected from the timeouts, and confirmed by `SlowDiskTest` on real sockets and disks.
