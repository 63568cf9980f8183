# loss-2141: `recover` silently undid orders from an outage of the bucket

**Found by** a tester, a model.

**How it showed.** While the bucket was away, a template and three settings were acknowledged. Then the metadata's disks were lost. `recover` said that no loss was known, and they were gone. The next index lacked the template's `_source.excludes`, so a read token got a hidden field.

**Cause.** An answer waited for the archive, or left a debt, only for keys with a trait that later keys had not been given, and only on listed routes. The format, switches, drains, exclusions and removals were on neither list.

**Fix.** Both lists are turned round. A `ValueKey` counts unless a trait says why it need not, and the format counts too. Every operator's request but a GET also waits for the latest line of the history, which each order writes.
Moving the version that writes' outcomes wait for would have been simpler, but every switch would then have held up all writes for a put to the bucket.

**Cost.** An order's answer comes one put later, or a second later in an outage. The order itself acts at once. After such an order, `recover` needs `--accept-loss` until the archive has caught up.
An order while the archive is over a second behind leaves a debt, so that services of `objects` confirm nothing until it is paid. A gateway that has just started counts the history as changed.

**Tests.** `ClusterRecoveryTest.anOrderDuringAnOutageOfTheBucketIsNotLostInSilence`, and `ArchiveWaitsTest.aChangeOfNamesIsArchivedBeforeItIsAnswered`.
