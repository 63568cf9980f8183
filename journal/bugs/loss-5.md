# loss-5: an answer did not prove who gave it

**Found by** the operator and stress testers (models), on real processes.

**How it showed.** A new broker at a stopped one's address answered its seal as "restarted, and has nothing". With one more empty disk, a takeover
ended short and gave positions again, while green. Brokers that came back empty under another backend were never refilled. Two nodes of one name replaced each other for ever.

**Cause.** Calls go by address, and only an append named whom it was for. `Roster.admit` compared a joining node with nothing that it knew.

**Fix.** A seal and a repair name their broker. A name keeps its role and backend. No node joins while one that is up has its name or its address, and a node that is replaced twice gives way.

| Other answers that count toward a quorum | Verdict |
|---|---|
| Raft's messages and the gate's survey | The same mistake: two addresses that led to one member counted twice. They now name their addressee |
| A member's earlier process that still runs, after its address has moved to another machine | It could go on leading beside its successor. Members now take Raft calls only from the run that has the address |
| The bundled store's votes | The same mistake as Raft's. A node's standing, which carries the token that every vote needs, now says which node it is |
| Appends, and all calls to an object-log service | They name an incarnation already |
| Blocks that are read | Each names itself under its checksum |
| A writer's tails, and `TailProbe` | A writer answers only for what it owns or owned |
| The five clocks | Not changed: one node at two sources' addresses votes twice, of the three votes that move the time |

**A wrong start.** Refusing every address that was ever used would leave two nodes that swap addresses outside for good, and block replacing one of three brokers on its own machine.

**Tests.** `StrangerTest`; the last three of `MembershipTest`; `GateTest.aMemberThatTwoAddressesLeadToCountsOnce` and `aLeaderWhoseAddressHasPassedToAnotherProcessCommitsNothing`;
`ReplicationTest.aNodeThatTwoAddressesLeadToCountsOnce`. Each failed with its guard taken out. The random simulator [moves addresses](../readings/moves.md) too.

**Cost.** A node that moves to another address joins only once its last run is judged down: up to 2.5 s. Messages between nodes changed. Speed was not measured.

**Left.** A refused node says so in its log and keeps trying; health does not name it. A waiting twin takes the name when the first node stops, which counts as one empty disk.
Neither breaks a promise, since one empty disk is survived.
