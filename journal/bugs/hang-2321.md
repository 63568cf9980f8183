# hang-2321: `recover` seated members at the addresses that they had left

**Fixed** in 0.8.0. **Found by** a tester, a model, on real processes, while testing the fix of [hang-2014](hang-2014.md).

**How it showed.** After a change of members, all three were lost, and their folders got new addresses. The lists were left alone, since `recover` no longer goes by them. It exited 0, and the cluster never started.

**Cause.** Each member's own entry still decides its seat ([hang-2320](hang-2320.md)), and `recover` stored those seats for good.

**Fix.** It refuses, before it changes anything, if a member's entry is the address that the member last announced and the member now has another. It names the entry to correct.

**Cost.** A member whose old address still leads to it must have its entry changed too.

**Test.** `RecoveryOfChangedMembersTest.aMemberIsNotSeatedAtTheAddressThatItHasLeft`.
