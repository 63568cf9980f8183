# hang-11: a node that can never join, or never leave, says nothing

**Found by** the testers of stress, of guards and of the operator's tools, who were models.

| How it showed | Fix | Test |
|---|---|---|
| A node with a removed name ran on outside the cluster, in silence | It stops, and says why. Other refusals can pass, so they are logged and tried again | `MembershipTest.aNodeWhoseNameWasRemovedIsToldThatItCanNeverJoin` |
| So did one with a key on P-521, or a wrongly signed certificate | A node first shakes hands with itself in memory, which finds any such flaw | `TlsTest.aNodeThatNoOtherWouldAcceptFailsItsTrial` |
| `certs` signed in the name of the first authority in a joint `ca.pem` | It takes the one whose key it has | `TlsTest.anAuthoritySignsInItsOwnNameWhereverItsCertificateIsInTheFile` |
| A bucket could not use web identity | The SDK's `sts` module and a client for it are shipped | `WebIdentityTest` |
| `remove` of the last indexer never ended, beside one that was declared lost | It is refused, for writers and coordinators too | `HealthTest.anIndexerThatIsLostDoesNotCountAsTheOneThatStays` |
| As pid 1, the launcher waited for the lock of its killed predecessor | A lock with its own pid is stale | None in the repository: it needs a pid namespace |

**A wrong guess.** Refusing to remove the last node that *runs* broke two tests: such a removal rightly waits for one that is only down.

**Cost.** Two more libraries, and one handshake at a node's start. Not measured.

**Left.** A stale lock whose pid another process has by now still holds the launcher. Two containers that share a cache, and start at once with one pid, can both prepare it.
Web identity has been tried only against a stand-in for AWS.
