# loss-1: a late copy of a request undoes later ones

**Open in part;** the end says which.

**Found by** the testers of clients, of the operator's tools, of leads and of suspects, who were models.

**How it showed.** A node was paused with a request in its socket. The client had its answer from another node and went on. The node woke and
deleted the reloaded index, put a retention of 7d back to 5s, or dropped a new consumer. A stalled link to the metadata did the like.

**Cause.** A command was dated by the version that the gateway had when it committed, and was issued anew when it was overtaken. A request that was refused,
or found nothing to do, committed nothing, so it stopped no copy.

## The fix

Every route that changes the metadata goes through `Order`, the only way for an endpoint to commit. See [Orders](../../docs/internals/metadata.md#orders).

| Part | Ends |
|---|---|
| `HttpApi` and the console read a version once, and state it in every copy | Any delay of their orders. No clock takes part |
| A request with no version is dated before a stall that it may have lain through | A paused node, even if the connection stays open |
| Such an order is dropped once its connection is closed | Short timeouts, and a request that TCP or a proxy delivers late together with its end |
| A refusal or a no-op commits an empty command, and is judged again if an order came between | An order that lands after its undoing, or after its own refusal |
| Subjects come from the request, and are finer: one for each index, backend and node | Refusals had none. The coordinator's steps no longer overtake an operator |
| After a stall, a document write or `_append` is dropped if its connection is closed, or if aliases changed during a stall of 2 s | A write that overwrites its successors |
| `Delivery` does not start again across a time when its alias had no write index | An `_append` that lands after its 400 |

**Where else I looked.** Every route but `GET`, which `LateRequestsTest` now enumerates. `_refresh` commits too, but only raises positions. `declare-lost` can act
with no leader, so nothing can overtake it: it is refused once it may have waited 2 s, or its caller has gone. The Java producer numbers its writes.

**Wrong turns.** An empty commit after a refusal is not enough: the late order can land between the two, and the caller is told "no such token" of one that exists.
One subject for all indexes would have refused a slow deletion whenever any tenant made an index. Request ids in the table of sessions would tell a client whether its own
copy had landed, but each consumer's commit would open a session; a copy that would change nothing succeeds instead.

**A second tester** found two things. A flood of refused `PUT /logs` overtook every mapping and swap, and an overtaken mapping was tried again for 10 s: an idle order now overtakes only orders that could overtake it,
and mappings and swaps yield only to the indexes that they name. And a write that a node had read before its pause was sent on after it: every sending now asks first whether a stall has outlasted its caller.

**Tests.** `LateRequestsTest`, `AbandonedRequestsTest`, `HttpApiTest.everyOrderStatesAVersion`.
The random simulator has no check of its own for late orders.

**Cost,** none of it measured. An order waits 2 ms, and through `HttpApi` takes one more request. A refused or idle order, such as a consumer's commit that moves nothing,
costs a commit. An order with no version gets 503 if it meets another about the same thing after 2 s, or in the half second after a stall that long. Hundreds of idle orders a second about one thing can hold up an order about that same thing, if it states a version. A client that closes
its half of the connection must state a version. Nodes send a new command; stored data is unchanged.

**A third tester** found that this narrowing had let through a late order with a pattern, and one that undid the aliases of a creation. A pattern now counts as every index, and a creation as a change of the aliases that it names.
It also found that a repeated alias held up every mapping. A mapping now yields only to changes of its own name. No tester has tried these two mends.

**Two leads from reading.** `_append` did not ask whether a stall had outlasted its caller, and in the simulator overwrote a later write; it now asks. And since the narrowing, a refused or idle order overtakes no mapping or commit, though the manual said so.
That undoes nothing: both only add, and get 404 if their index or consumer is absent. Having them yield would bring back the second tester's starvation, so the manual now says what they yield to.
One case did harm: a late mapping landed on the index that a write had made after a deletion's 404. It now yields to that deletion (`aLateMappingYieldsToADeletionThatFoundNoIndex`).

**A fourth tester** had a deletion with a version lie in a paused node, gave up on it, and added a field. The deletion then took the index; a consumer's removal did the like after a commit. A mapping that adds a field now overtakes a deletion; after a fifth tester's try, also through an alias, and a `remove_index`.
An order with a version is dropped too if it has lain through a stall of 2 s and its connection is closed. A commit still overtakes no removal, or a busy consumer could never be dropped; the manual says so. That undoes no order: such a removal has had no answer from any node, and registering again overtakes it.

**Short stalls.** A stall under 2 s counted as prompt: on real processes, a swap that was sent to two nodes at once, one of them paused for 0.6 s, removed a refilled index. We had argued that a shorter bound only moves the edge.
But the node knows that it stalled. An order that meets a stall of 0.1 s, before or after it is read, is no longer dated anew (`aCopyThatMeetsAShortStallUndoesNothing`).
Busy and cold nodes stall that long often, so two things are spared: orders that only add keep the 2 s, and an order follows those about the same thing that its own node committed before reading it.
A deletion that is meant can now get 503, if it follows a creation through another node within half a second of a stall.

## The link to the metadata

A commit that the link delayed by under 2 s was overtaken, dated anew, and then undid what had overtaken it. Simply never dating anew would refuse three kinds of sound order, so each got its own mend.

| Sound order | Why it would be refused | Mend |
|---|---|---|
| The next one, through another node | That node has not yet heard of the last | An answer waits until every running gateway dates requests after it (`RequestDates`) |
| One about another name | Names shared 256 subjects | Each name has its own. The members' table drops the oldest, and refuses what is older than those |
| A swap with a pattern, or one alias on many indexes | They share subjects on purpose | Only *firm* subjects keep the first date |

Every order also has a subject for its own copies, which always keeps the first date. So a copy that has been answered elsewhere stops it after any delay, however short, and also stops a late creation or registration.
Different orders about one thing may still pass each other within 0.1 s of arriving, while both callers wait and no copy has been answered. Those are concurrent, and `ordersThatAreGivenTogetherAllLandOnce` wants both to land.

**The 503s in the comparisons with OpenSearch** had been put down to the price of the narrowing. They were a bug: a node remembered the orders that it had committed, but not those that it had refused. The wait above replaces that memory, and `Twins` resends nothing.

**What failed.** With the subject for copies, eight programs that put one template or alias, or registered one consumer, together got 503. `isUnchangedBy` had taken an empty table, and a value that is stored again, for changes.
Comparing the orders' times of arrival was not built, since a clock would then carry safety.

**Test.** `SlowLinkOrdersTest`, of whose 17 cases 15 fail without the fix.

**Cost,** not measured. An order, other than a consumer's commit, asks every writer and indexer at least once. It waits up to 0.5 s after any of them has stalled, and 1 s for one that is silent and not yet judged down.
Different orders about one thing, given together, can get 503 if they take over 0.1 s. An order that states a version is refused after some thousands of orders about other things.

## A repeated deletion

A late copy and a deletion that is meant look alike, but only a caller that still waits resends after a 503. So a deletion with no version is refused once, if an equal one came in the last 15 minutes and an index of it has been made since (`RepeatedDeletions`).
The first may also have found no index. The note is in the metadata, so the resend may go to any node. It has to come within 10 s, and the refusal overtakes copies that arrive along with it.

| Who is refused once | A loop of deleting and creating |
|---|---|
| Every client | Tried. The Java client, given one host, throws at the 503, and `curl` does not resend either |
| **`opensearch-py` and `opensearch-js`, by their `User-Agent`** | Passes: both resend by default. Vendure uses the second. Taken |
| A request on a connection that has had no answer since the first deletion | Not built. It would fail each `curl`, and miss a proxy with a pool of connections |

**Cost.** Each deletion by those two clients takes one more commit, and a repeated one a second request. A program that has turned their retries off sees the 503.

**Tests.** `RepeatedDeletionsTest`, and the loops of both clients in `StockClientsTest`.

## Dated by its connection

A request was sent after its connection's opening or last answer. The node notes the metadata's version at each, and an order with no version first asks the leader whether an equal one has been answered since (`ConnectionDate`).
If so it gets 503, unless it would change nothing. A caller that still waits resends on a connection with a later date.

| Refused | |
|---|---|
| After any order about the same thing during the silence | Not taken. A client that creates through one pooled connection and deletes through another would fail |
| After an equal order, at any silence | Not taken. A test suite that deletes and creates over three nodes in turn would fail |
| **After an equal order, at 0.1 s of silence on a new connection, or 2 s on a reused one** | Taken. No stock client opens a connection and then waits, and none gives up within 2 s. On a reused one, orders that only add are spared, and so are requests that a proxy has marked |
| Nothing, but idle connections are closed at each order | Not built. Any request that crosses the closing would fail, searches too |

**Cost.** Such an order takes one more commit. A program that repeats a deletion within two minutes, on a pooled connection that it has not used since before the first, gets one 503. That takes several hosts, whose clients resend, or a proxy that adds no header. The resend may take another idle connection; see [hang-2730](hang-2730.md).

**Tests.** `LateRequestsTest.aLateCopyOfAnOrderChangesNothing` with `HELD`, for every route, and the four tests of reused connections beside it.

## What is left

A proxy can hold a request with no version, and then open a connection for it, or take one that has just been answered. The node then receives the same bytes, at the same moment, as from
a client that has just sent a second `DELETE /products` on purpose. No rule at the node can separate them, however long it waits: stock clients send no date and no id. So it carries out both, or refuses both.
Refusing both once was tried, and fails `curl` and the Java client in plain use. The way out is the header. This part stays open, with a test in `LateRequestsTest` that is expected to fail.
So do the cases that the table spares, and a late order of which no copy was answered.

A document write without a key that the network delivers late, to a node that has not stalled, is a new write, as its retry is. So is one whose node is paused between that last question and the socket. An idempotency key or `if_seq_no` prevents that.
