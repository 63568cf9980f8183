"""Scenarios in which answers must go on: without a metadata majority, round failed links, and in a troubled switch."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import faults
from scenarios import rounds

NOTICE_S = 3


def viewer(clients):
    while True:
        clients.point_in_time("a")
        yield 0.2


def expect_service(trial, promise, when, gateways=None):
    """Each gateway takes a write for every shard, and then answers a get, a fresh search and a read of the log."""
    clients = trial.clients

    def statuses(node):
        ack = clients.write_everywhere(node, timed=False)
        place = (ack["acks"] or [{"shard": 0, "position": 0}])[0]
        reads = (
            "/a/_doc/k0",
            "/s/_search?max_staleness=0",
            f"/_log/shards/{place['shard']}/records?from={place['position']}",
        )
        return [ack["status"]] + [trial.api.attempt("GET", path, node=node, timeout=12)["status"] for path in reads]

    gateways = gateways or trial.cluster.gateways()
    with ThreadPoolExecutor(len(gateways)) as pool:
        found = dict(zip(gateways, pool.map(statuses, gateways)))
    failed = {node: own for node, own in found.items() if own not in ([200] * 4, [200, 404, 200, 200])}
    trial.expect(not failed, promise, f"an append, a get, a search and a consumer go on {when} {failed or ''}")


def calm_rounds(trial):
    """Between rounds the shards switch, and the cluster is green."""
    trial.clients.start()
    trial.clients.add_writers([viewer(trial.clients)])
    trial.clients.switching.clear()
    for _ in rounds():
        trial.settle_on(trial.random.choice(["brokers", "objects"]))
        trial.await_green("before a fault")
        yield


def outages(trial):
    """The metadata loses its majority. Reads and writes must go on, and stay right when a gateway then fails too."""
    rng, cluster = trial.random, trial.boot(retention=3600)
    kinds = [faults.crash, faults.pause, faults.isolate]
    for _ in calm_rounds(trial):
        with contextlib.ExitStack() as outage:
            for member in rng.sample(cluster.of("metadata"), rng.choice([2, 3])):
                outage.enter_context(rng.choice(kinds)(trial, member))
            for _ in range(2):
                trial.rest(NOTICE_S, 7)
                expect_service(trial, "service without the metadata", "without a majority")
            with rng.choice(kinds)(trial, faults.any_node(trial, "writer", "indexer")):
                trial.rest(1, 3)
    trial.finish(cleanup=False)


def detours(trial):
    """A link fails between two gateways or two zones. Reads and writes must go round it."""
    rng, cluster = trial.random, trial.boot()
    for _ in calm_rounds(trial):
        one, other = rng.sample(cluster.gateways(), 2)
        sides = [[one], [other]]
        if one.zone != other.zone and rng.random() < 0.5:
            sides = [[node for node in cluster.of() if node.zone == end.zone] for end in (one, other)]
        both_ways = rng.random() < 0.6
        with faults.partition(trial, (f"{sides}, both ways: {both_ways}", [("cut", *sides, both_ways)])):
            for _ in range(2):
                trial.rest(NOTICE_S, 5)
                expect_service(trial, "service round a failed link", "round it")
    trial.finish()


def three_failures(trial):
    """In one switch a writer sleeps, the coordinators die half way, and an indexer and a consumer are far behind."""
    rng, cluster = trial.random, trial.boot(retention=5)
    clients, half = trial.clients, cluster.shards // 2
    clients.start(laggard_sleep=70)
    clients.switching.clear()
    for target, _ in zip(["objects", "brokers"] * 9, rounds()):
        trial.await_green("before a switch")

        def moved(target=target):
            return sum(view["backend"] == target for view in trial.shards())

        with faults.pause(trial, faults.any_node(trial, "indexer")):
            trial.eventually(
                "an order in two waves is stored",
                lambda target=target: not clients.switch(target, pace={"canary": half, "soak_millis": 5000}),
            )
            with rng.choice([faults.pause, faults.isolate])(trial, faults.any_node(trial, "writer")):
                trial.eventually("half the shards have moved", lambda: moved() < half, promise="switches converge")
                with contextlib.ExitStack() as dead:
                    for node in cluster.of("coordinator"):
                        dead.enter_context(faults.empty_disk(trial, node))
                    trial.rest(6)
                    trial.say(f"{moved()} shards are on {target}")
                trial.settle_on(target)
            trial.rest(8, 12)
    trial.finish()


def new_field_in_outage(trial):
    """Without the metadata, an append brings one index a new field. Gets and fresh searches of another go on."""
    cluster, api = trial.boot(shards=1), trial.api
    for index in ("shop", "other"):
        api.insist("PUT", f"/{index}/_doc/1", {"n": 0})
    with contextlib.ExitStack() as outage:
        for member in cluster.of("metadata")[:2]:
            outage.enter_context(faults.crash(trial, member))
        trial.rest(NOTICE_S)
        for field in ("n", "new"):
            for index, doc in (("other", {field: 1}), ("shop", {"n": 1})):
                writes = [{"op": "upsert", "id": "1", "doc": doc}]
                api.insist(
                    "POST", f"/{index}/_append", {"producer": trial.clients.producer(), "sequence": 1, "writes": writes}
                )
            for path in ("/shop/_doc/1", "/shop/_search?max_staleness=0", "/shop/_search"):
                status = api.attempt("GET", path, timeout=15)["status"]
                trial.expect(status == 200, "service without the metadata", f"{path} after the field {field}: {status}")
