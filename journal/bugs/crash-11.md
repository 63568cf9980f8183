# crash-11: a replaced or revoked token went on working

**Found by** reading (a model), as suspicions.

| How it showed | Cause | Fix |
|---|---|---|
| After a change of the `cluster` token, `add` wrote a node that accepted the old one. The runbook's own `cluster/model` is such a folder | It copied the model's secrets unchecked | It refuses a model whose token is not the one in `DIR/token` |
| After a change of authority, `add` signed with the old key. The node could not join | It took any `ca.key` in its folder | It refuses a key that the model's `ca.pem` lacks |
| A node that had missed a revocation took that token's order, read the metadata, and committed: an index was deleted, or a new token made, after `revoke` had returned | The token was checked only on arrival | An order checks it again before each commit |

**Tests.** `NewcomerTest`; `StaleAnswersTest.aNodeThatHasMissedARevocationTakesNoOrderOfThatToken`.

**Cost.** An operator who has changed the token and not `DIR/token` must do so before `add`.

**Left.** `add` asks no cluster, so it notices nothing if its whole folder is old. A model without certificates cannot show an old key; that node does not join, and its log says why.
A node that is cut off still takes a revoked token's writes and reads of the log, as the manual says. Refusing them would stop every named token's writes whenever the metadata is down.
