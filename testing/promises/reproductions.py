"""The smallest reproductions of what was found. They have no background load, and ignore the seed."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import faults
from clients import MAPPING
from recorder import Api, now

SMALL = {"metadata": 1, "coordinator": 1, "writer": 1, "object-log": 1, "object-store": 1, "indexer": 1}
DAY = 86400


def boot(trial, shape=None, **options):
    cluster = trial.boot(shape=SMALL | (shape or {}), **{"shards": 1} | options)
    for index in "adeg":
        trial.api.insist("PUT", "/" + index, MAPPING)
    return cluster, trial.clients


def append(trial, id_="k0"):
    clients = trial.clients
    op = clients.new_append(
        clients.producer(), 1, "a", [{"op": "upsert", "id": id_, "doc": {"u": next(clients.unique)}}]
    )
    return clients.finish_append(op)


def jump(trial, node, offset):
    trial.say(f"the clock of {node} is now off by {offset} s")
    trial.cluster.set_clock(trial.cluster[node], offset)
    trial.rest(2.2)


def clock_doubles_key(trial):
    """A writer's clock is 6 minutes ahead during one cut. A resend with an Idempotency-Key is logged again."""
    _, clients = boot(trial, clocks=True, retention=3600)
    op = clients.new_write([clients.action("index", "g", None)], keyed=True)
    trial.say(f"first answer: {clients.try_write(op)}")
    trial.settle_on("objects")
    trial.say(f"the control, a resend after a switch: {clients.try_write(op)}")
    jump(trial, "writer-1", 360)
    trial.settle_on("brokers")
    jump(trial, "writer-1", 0)
    trial.say(f"a resend after {now() - op['t']:.0f} s: {clients.try_write(op)}")
    trial.read_to_tails("main")


def _early_trim(trial, node, offset):
    _, clients = boot(trial, shape={"indexer": 0}, clocks=True, retention=2 * DAY)
    append(trial)
    trial.read_to_tails("main")
    jump(trial, node, offset)
    trial.settle_on("objects")
    trial.rest(2)
    jump(trial, node, 0)
    trial.say(
        f"the head is {trial.shards()[0]['head']}; reading position 0 gives "
        f"{trial.api.attempt('GET', '/_log/shards/0/records?from=0')['status']}"
    )


def clock_trims_early(trial):
    """A coordinator's clock is 3 days ahead for seconds. The log is deleted, although the retention is 48 h."""
    _early_trim(trial, "coordinator-1", 3 * DAY)


def clock_stops_cleanup(trial):
    """A writer's clock is a year ahead when it ends one segment. The shard is never cleaned up again."""
    cluster, clients = boot(trial, shape={"indexer": 0}, clocks=True, retention=5)

    def write():
        position = append(trial)["acks"][0]["position"]
        clients.read("main", 0, position, wait="1s")
        return position

    def write_and_await_cleanup(when):
        def obstacle():
            write()
            view = trial.shards()[0]
            return view["head"] <= position and f"{len(view['segments'])} segments are kept, from {view['segments'][0]}"

        position = write()
        trial.eventually(f"position {position} is cleaned up {when}", obstacle, 30, "cleanup converges", fatal=False)

    write_and_await_cleanup("while the clock is right")
    jump(trial, "writer-1", 365 * DAY)
    write()
    trial.settle_on("objects")
    jump(trial, "writer-1", 0)
    write_and_await_cleanup("after the clock is right again")
    cluster.kill(*cluster.of())
    cluster.heal()
    trial.await_green("after a restart of everything")
    trial.settle_on("brokers")
    trial.api.insist("PUT", "/_log/backends/objects/_drain", {"to": "brokers", "bytes_per_second": 50_000_000})
    write_and_await_cleanup("after a restart, a switch and a drain")
    trial.say(
        f"health is {clients.health()['colour']}; consumers: {trial.api.insist('GET', '/_log/consumers')['body']}"
    )


def clock_locks_shard(trial):
    """A writer's clock is 2 days ahead while it passes on one write and takes over its shard.

    The shard then refuses everyone for 2 days.
    """
    cluster, clients = boot(trial, shape={"writer": 2}, clocks=True, retention=3600)
    owner = cluster[trial.shards()[0]["writer"]]
    wrong = next(node for node in cluster.of("writer") if node is not owner)

    def write(node=None):
        return clients.try_write(clients.new_write([clients.action("index", "d", "k0")], keyed=False), node)[0]

    jump(trial, wrong.name, 2 * DAY)
    trial.say(f"a write through {wrong}: {write(wrong)}")
    with faults.crash(trial, owner):
        trial.rest(2)
    jump(trial, wrong.name, 0)
    trial.await_green("with right clocks")
    trial.expect(
        (tried := append(trial))["status"] == 200,
        "the cluster converges",
        f"a new producer can append: {tried['status']} {tried['error']}",
    )
    cluster.kill(*cluster.of())
    cluster.heal()
    trial.await_green("after a restart of everything")
    trial.settle_on("objects")
    trial.eventually(
        "the shard takes a document or an append",
        lambda: all(write(node)["status"] == 503 for node in cluster.gateways()) and append(trial)["error"],
        30,
        fatal=False,
    )
    trial.say(f"health is {clients.health()['colour']}")
    trial.read_to_tails("main")


def cut_off_writer(trial):
    """A writer reaches the metadata and neither backend. No other takes over, and health does not turn red."""
    cluster, clients = boot(trial, shape={"writer": 2}, shards=2, retention=3600)
    ack = append(trial)["acks"][0]
    writer = cluster[trial.shards()[ack["shard"]]["writer"]]
    op = clients.new_append(
        clients.producer(), 1, "a", [{"op": "upsert", "id": "k0", "doc": {"u": next(clients.unique)}}]
    )
    other = next(node for node in cluster.of("writer") if node is not writer)
    with faults.partition(
        trial, (f"{writer} | both backends", [("cut", [writer], cluster.of("broker", "object-log"), True)])
    ):
        trial.eventually(
            "the shard moves to the writer that reaches both backends",
            lambda: (tried := clients.try_append(op))["status"] != 200 and tried["error"],
            60,
            fatal=False,
        )
        for node in cluster.gateways():
            trial.say(f"{node} says {trial.api.attempt('GET', '/_cluster/health', node=node)['body']}")
        status = trial.api.attempt("GET", "/_cluster/status", node=other)["body"]
        trial.expect(
            op["tries"][-1]["status"] == 200 or status["health"]["status"] == "red",
            "health is true",
            f"health is red while a shard takes no write; it is {status['health']['status']},"
            f" with unwritable {status['unwritable']}",
        )
    clients.finish_append(op)
    trial.read_to_tails("main")


def stale_alias(trial):
    """An indexer is cut off from the metadata alone.

    A get through an alias misses an acknowledged write, and does not say so.
    """
    cluster, clients = boot(trial, shape={"indexer": 2}, retention=3600)
    stale, writer = cluster["indexer-1"], cluster["writer-1"]

    def call(method, path, body=None, node=writer):
        return trial.api.insist(method, path, body, node=node, timeout=15)

    (
        call("PUT", "/x0", MAPPING | {"aliases": {"shop": {}}}),
        call("PUT", "/x1", MAPPING),
        call("PUT", "/shop/_doc/k", {"u": 1}),
    )
    with faults.partition(trial, (f"{stale} | metadata", [("cut", [stale], cluster.of("metadata"), True)])):
        call(
            "POST",
            "/_aliases",
            {"actions": [{"remove": {"index": "x0", "alias": "shop"}}, {"add": {"index": "x1", "alias": "shop"}}]},
        )
        trial.say(f"acknowledged: {call('PUT', '/shop/_doc/k', {'u': 2})['body']}")
        trial.rest(3)
        got = call("GET", "/shop/_doc/k", node=stale)
        trial.expect(
            got["status"] != 200 or got["body"]["_source"] == {"u": 2},
            "gets are fresh",
            f"a later get: {got['status']} {got['body']}",
        )
        put = call("PUT", "/shop/_doc/late", {"u": 3}, node=stale)
    got = call("GET", "/shop/_doc/late")
    trial.expect(
        put["status"] != 201 or got["status"] == 200,
        "gets are fresh",
        f"a write through {stale} got {put['status']} {put['body']},"
        f" and a get after healing {got['status']} {got['body']}",
    )


def append_resend_400(trial):
    """An index is replaced by an alias of its name.

    A resend of a logged request gets 400, which means that nothing is logged.
    """
    _, clients = boot(trial, retention=3600)
    op = clients.new_append(clients.producer(), 1, "shop", [{"op": "upsert", "id": "k", "doc": {"u": 1}}])
    trial.say(f"first: {clients.finish_append(op)}")
    trial.api.insist("POST", "/shop/_refresh")
    trial.api.insist(
        "POST",
        "/_aliases",
        {"actions": [{"remove_index": {"index": "shop"}}, {"add": {"index": "g", "alias": "shop"}}]},
    )
    trial.say(f"resend: {clients.finish_append(op)}")
    trial.read_to_tails("main")


def _late_copy(trial, gateway, request, undo):
    """Sends a request while the metadata's disks stall for half a second, so that its node sends the command twice.

    The second copy is lost on the way, and TCP repeats it after both the request and its undoing have been answered.
    """
    cluster, members = trial.cluster, trial.cluster.of("metadata")
    other = next(node for node in cluster.gateways() if node is not gateway)
    trial.api.insist("GET", "/_log/consumers", node=gateway)
    with trial.fault(f"slow disk: {members} stall for 0.5 s"), ThreadPoolExecutor() as pool:
        for node in members:
            node.disk.freeze()
        answer = pool.submit(trial.api.attempt, *request, node=gateway)
        trial.rest(0.07)
        with faults.partition(trial, (f"{gateway} > metadata", [("cut", [gateway], members)])):
            trial.rest(0.4)
            for node in members:
                node.disk.thaw()
            done, undone = answer.result(), trial.api.attempt(*undo, node=other)
            trial.say(f"{request[:2]} got {done['status']}, and then {undo[:2]} got {undone['status']}")
    trial.rest(4)
    return done["body"] if done["status"] == undone["status"] == 200 else None


def consumer_returns(trial):
    """A consumer is registered and then removed, both with a 200. It comes back, and holds back cleanup for good."""
    cluster, clients = boot(trial, shape={"metadata": 3, "writer": 2, "indexer": 0}, disks=True, retention=5)
    for attempt in range(5):
        path = f"/_log/consumers/audit-{attempt}"
        if _late_copy(trial, cluster["writer-1"], ("PUT", path), ("DELETE", path)) and (
            listed := trial.api.insist("GET", "/_log/consumers")["body"]["consumers"]
        ):
            break
    else:
        listed = []
    trial.expect(not listed, "operations act once", f"a removed consumer stays removed; listed are {listed}")
    append(trial)
    trial.read_to_tails("main")
    trial.eventually(
        "position 0 is cleaned up",
        lambda: trial.shards()[0]["head"] == 0 and "it is kept",
        20,
        "cleanup converges",
        fatal=False,
    )


def token_returns(trial):
    """A token is created and then revoked, both with a 200. It works again."""
    cluster, _ = boot(trial, shape={"metadata": 3, "writer": 2, "indexer": 0}, disks=True)
    for attempt in range(5):
        path = f"/_tokens/feed-{attempt}"
        if created := _late_copy(trial, cluster["writer-1"], ("PUT", path, {"rights": ["read"]}), ("DELETE", path)):
            status = trial.api.insist("GET", "/_log/shards", headers={"Authorization": "Bearer " + created["token"]})[
                "status"
            ]
            trial.expect(status == 401, "operations act once", f"a revoked token is refused; it got {status}")
            return
    trial.expect(False, "the harness works", "the interleaving was reached")


def swap(old, new):
    return {
        "actions": [
            {"remove": {"index": old, "alias": "shop", "must_exist": True}},
            {"add": {"index": new, "alias": "shop"}},
        ]
    }


def caller(trial, node):
    return lambda method, path, body=None: trial.api.attempt(method, path, body, node=trial.cluster[node], timeout=25)


@contextlib.contextmanager
def _lost_answer(trial, request):
    """writer-1 takes a request and is cut off from the metadata just as it commits.

    It is still waiting during the block.
    """
    gateway, members, call = trial.cluster["writer-1"], trial.cluster.of("metadata"), caller(trial, "writer-1")
    call("GET", "/_alias")
    with trial.fault(f"slow disk: {members} stall for 0.1 s"), ThreadPoolExecutor() as pool:
        for node in members:
            node.disk.freeze()
        answer = pool.submit(call, *request)
        trial.rest(0.07)
        with faults.partition(trial, (f"{gateway} | metadata", [("cut", [gateway], members, True)])):
            for node in members:
                node.disk.thaw()
            trial.rest(0.3)
            yield
        trial.say(f"{request[:2]} got {answer.result()['status']}")


def delete_acts_twice(trial):
    """A DELETE commits, and its answer is lost.

    Someone sees the index gone, and makes and fills it again. That is deleted too.
    """
    boot(trial, shape={"metadata": 3, "writer": 2}, disks=True, retention=3600)
    call = caller(trial, "writer-2")
    call("PUT", "/items", {"aliases": {"shop": {}}}), call("PUT", "/items/_doc/old", {"u": 1})
    with _lost_answer(trial, ("DELETE", "/items")):
        steps = [
            call("GET", "/items"),
            call("PUT", "/items", {"aliases": {"shop": {}}}),
            call("PUT", "/items/_doc/new", {"u": 2}),
            call("GET", "/items/_doc/old"),
            call("GET", "/items/_doc/new"),
        ]
        statuses = [step["status"] for step in steps]
        trial.say(f"looking for the index, making it, writing 'new', getting 'old' and getting 'new' gave {statuses}")
    got = call("GET", "/items/_doc/new")
    trial.expect(
        statuses != [404, 200, 201, 404, 200] or got["status"] == 200,
        "operations act once",
        f"one DELETE deletes one index; 'new' now gives {got['status']} {got['body']}",
    )


def stale_alias_after_pause(trial):
    """A node is paused for 2 s, and the metadata is healthy.

    It answers gets that were sent after a swap from the old index.
    """
    _gets_after_pause(trial, 2.2)


def short_pause(trial):
    """The control for stale-alias-after-pause: the same.

    Its pauses are below the 1.5 s after which the metadata counts as unreachable.
    """
    _gets_after_pause(trial, 0.7)


def _gets_after_pause(trial, seconds):
    cluster, _ = boot(trial, shape={"indexer": 2}, retention=3600)
    sleeper, call = cluster["indexer-1"], caller(trial, "writer-1")
    call("PUT", "/x0", MAPPING | {"aliases": {"shop": {}}}), call("PUT", "/shop/_doc/k", {"u": 0})
    stale = []
    for n in range(1, 9):
        with ThreadPoolExecutor(20) as pool, faults.pause(trial, sleeper):
            call("PUT", f"/x{n}", MAPPING), call("POST", "/_aliases", swap(f"x{n - 1}", f"x{n}"))
            written = call("PUT", "/shop/_doc/k", {"u": n})
            gets = [pool.submit(caller(trial, "indexer-1"), "GET", "/shop/_doc/k") for _ in range(20)]
            trial.rest(seconds)
        stale += [
            (written["body"], get.result()["body"])
            for get in gets
            if written["status"] == 201
            and get.result()["status"] == 200
            and get.result()["body"]["_source"] != {"u": n}
        ]
        trial.rest(1)
    trial.expect(
        not stale,
        "gets are fresh",
        f"every get reflects the write before it; {len(stale)} of 160 did not, such as {stale[:1]}",
    )


def green_with_two_copies(trial):
    """An object store is cut off from the other two.

    Health stays green, so the runbook allows a restart that stops the store.
    """
    cluster, clients = boot(trial, shape={"object-store": 3, "indexer": 0}, backend="objects", retention=3600)
    lone, *others = cluster.of("object-store")

    def files():
        return [sum(path.is_file() for path in node.data.rglob("*")) for node in cluster.of("object-store")]

    with faults.partition(trial, (f"{lone} | {others}", [("cut", [lone], others, True)])):
        for _ in range(50):
            append(trial)
        trial.rest(15)
        trial.read_to_tails("main")
        counts, health = files(), clients.health()
        trial.expect(
            health["colour"] != "green" or min(counts) == max(counts),
            "health is true",
            f"green means that all data has its copies; it is {health['colour']} {health['reasons']},"
            f" and the stores have {counts} files",
        )
        with faults.crash(trial, others[0]):
            pass
        trial.rest(15)
        trial.say(f"15 s after one store was restarted: {clients.health()['reasons']}")
        order = trial.api.attempt("POST", "/_log/switch?dry_run", {"to": "objects"}, timeout=15)["body"]
        trial.say(f"the preflight of objects: {order.get('preflight', {}).get('obstacle')}")


def cut_off_leader(trial):
    """Each metadata member in turn is cut off from the writers alone.

    When it is the leader, most shards stop taking writes.
    """
    cluster, clients = boot(trial, shape={"metadata": 3, "writer": 3}, shards=6, retention=3600)
    ids = {append(trial, f"k{n}")["acks"][0]["shard"]: f"k{n}" for n in range(40)}

    def refusing():
        ops = {
            shard: clients.new_append(
                clients.producer(), 1, "a", [{"op": "upsert", "id": id_, "doc": {"u": next(clients.unique)}}]
            )
            for shard, id_ in sorted(ids.items())
        }
        with ThreadPoolExecutor() as pool:
            shards = [
                shard for shard, tried in zip(ops, pool.map(clients.try_append, ops.values())) if tried["status"] != 200
            ]
        return shards and f"shards {shards} of {len(ids)} refuse; {clients.health()['reasons']}"

    for member in cluster.of("metadata"):
        with faults.partition(trial, (f"{member} | writers", [("cut", [member], cluster.of("writer"), True)])):
            trial.rest(6)
            trial.eventually(f"every shard takes writes without {member}", refusing, 60, fatal=False)
        trial.await_green("after healing")
    trial.read_to_tails("main")


def refused_write_lands(trial):
    """A cut link holds a keyless write, whose copy goes round it and is refused. After its 503 the first lands."""
    cluster, _ = boot(trial, shape={"metadata": 3, "writer": 2}, retention=3600)
    api, gateway = trial.api, cluster["indexer-1"]
    for nth, cut in enumerate([False, True]):
        owner, index = cluster[trial.shards()[0]["writer"]], f"/new{nth}"
        api.insist("PUT", "/a/_doc/warm", {}, node=gateway)
        cluster.pause(*cluster.of("metadata"))
        cluster.impair("cut", [gateway] if cut else [], [owner], True)
        status = api.attempt("POST", index + "/_doc?timeout=1s", {}, node=gateway)["status"]
        cluster.resume(*cluster.of("metadata"))
        api.insist("PUT", index, {}, node=owner)
        cluster.network.heal()
        trial.rest(4)
        api.insist("POST", index + "/_refresh")
        count = api.insist("GET", index + "/_count")["body"]["count"]
        trial.expect(status == 500 or not count, "a refusal logs nothing", f"cut: {cut}, {status}, {count} landed")


def all_gateways_move(trial):
    """Every writer and indexer is cut off, and started again at a new address. The old runs answer stale gets."""
    cluster, _ = boot(trial, retention=3600)
    api, old = trial.api, cluster.gateways()
    api.insist("PUT", "/a/_doc/k", {"u": 1})
    rest, new = [node for node in cluster.of() if node not in old], [cluster.namesake(node) for node in old]
    cluster.impair("cut", old, rest + new, True)
    trial.rest(5)
    cluster.start(*new)
    elsewhere = Api(cluster)
    status = elsewhere.insist("PUT", "/a/_doc/k", {"u": 2}, node=new[0], within=25, timeout=10)["status"]
    for node in old:
        found = api.attempt("GET", "/a/_doc/k", node=node, timeout=12)["body"].get("_source")
        trial.expect(status != 200 or found != {"u": 1}, "reads are fresh", f"after a {status}, {node} has {found}")
    cluster.kill(*old)
    for node in old:
        elsewhere.insist("POST", f"/_cluster/nodes/{node}/_declare_lost", node=new[0], within=10)
    status = elsewhere.insist("PUT", "/a/_doc/k", {"u": 3}, node=new[0], within=25, timeout=10)["status"]
    trial.expect(status == 200, "the cluster converges", f"once the old runs are declared lost, a write gets {status}")


ALL = (
    clock_locks_shard,
    clock_doubles_key,
    clock_trims_early,
    clock_stops_cleanup,
    token_returns,
    consumer_returns,
    delete_acts_twice,
    stale_alias_after_pause,
    short_pause,
    stale_alias,
    cut_off_leader,
    cut_off_writer,
    green_with_two_copies,
    append_resend_400,
    refused_write_lands,
    all_gateways_move,
)
