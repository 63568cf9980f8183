# Three suspected crashes that changed no code

A developer, a model, followed these leads of testers.

**A wiped broker's `/readyz` gave 200 while health said that it awaited copies.** Both show the one `Condition` that `Reconciler` reports: the probe has it on the node, and health after a heartbeat.
A broker was wiped three times under a feed, while both were polled. The two disagreed once, for under 0.1 s, and health was the late one. The probe never went back to 503.

**`Worker.perform` stops the node at any unexpected exception.** By reading, the work that parses input contains what it throws:

| Work | An exception becomes |
|---|---|
| A gateway's tasks (`Offload`), and searches (`Searches`) | That request's 500 |
| Conditions, patches and the check of a document (`Verdicts.ofRecord`) | A rejection, alike on every replica |
| Analysis and terms (`GuardedAnalyzer`, `TermMaker.contain`), with stack overflows | A rejection, or a document that is searchable in part |
| Opening files, and replays (`Recovery`, `ScratchCopy`) | A failure of that attempt |

That is no proof. A bug in a change of the store, in writing or merging a segment, or in a get still stops the node through `FileGuard`. No input that does so is known, and none was searched for.
Calling such an exception the record's fault would let replicas differ, since the store may be torn by then.

**`Order.Intake.committed` only grew.** It went with the new dating of orders.
