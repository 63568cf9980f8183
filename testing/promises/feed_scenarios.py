"""A scenario for what goes in and out: named producers that crash, exports, and readers of changes."""

import itertools
import random

import faults
from clients import KEYS, brief
from recorder import TRANSIENT
from scenarios import rounds

INDEXES = ("a", "d", "e", "r", "s")


def crashing_feed(clients, name):
    """It hangs up on a request at any moment, and then goes by what the next run of its name is told."""
    op, sequence = None, 0
    while True:
        taken = clients.api.insist("PUT", f"/_log/producers/{name}")
        told = taken["body"]
        clients.history.add("takeover", feed=name, **brief(taken), **{k: told.get(k) for k in ("sequence", "pending")})
        if taken["status"] != 200:
            return
        if op and told["pending"] == op["sequence"]:
            op["producer"] = told["producer"]
            clients.finish_append(op)
        for left in reversed(range(random.randint(1, 4))):
            sequence += random.randint(1, 50)
            writes = [
                {"op": "upsert", "id": f"k{random.randrange(KEYS['a'])}", "doc": {"u": next(clients.unique)}}
                for _ in range(random.randint(1, 12))
            ]
            op = clients.new_append(told["producer"], sequence, "a", writes)
            op["feed"] = name
            if left:
                clients.finish_append(op)
            else:
                body = {key: op[key] for key in ("producer", "sequence", "writes")}
                result = clients.api.attempt("POST", "/a/_append", body, timeout=random.choice([0.002, 0.02, 0.3]))
                op["tries"].append(brief(result, acks=result["body"].get("acks")))
        yield 0.05


def read_changes(clients, shard, start):
    path = f"/_log/shards/{shard}/changes?from={start}&limit={random.choice([3, 100, 5000])}&wait=200ms"
    result = clients.api.attempt("GET", path, timeout=12)
    changes = [change for change in result["body"].get("changes", []) if change["index"] in INDEXES]
    further = result["body"].get("next", start)
    clients.history.add("changes", shard=shard, start=start, next=further, changes=changes, **brief(result))
    return further


def follow_changes(clients, reached, shard):
    while True:
        reached[shard] = read_changes(clients, shard, reached[shard])
        yield random.choice([0.05] * 200 + [15])


def rereader(clients, reached):
    """What it asks for is older than the last restart of a replica, and younger than the retention."""
    marks = []
    for turn in itertools.count():
        marks = [*marks[-9:], list(reached)]
        read_changes(clients, turn % len(reached), marks[0][turn % len(reached)])
        yield 1


def exporter(clients):
    while True:
        index = random.choice(INDEXES)
        result = clients.api.attempt("POST", f"/{index}/_export")
        opened, lines = result, []
        for part in opened["body"].get("parts", []):
            for page in itertools.count():
                yield random.uniform(0, 0.4)
                result = clients.api.insist("GET", f"/_log/exports/{part}?page={page}", within=10)
                if not result["body"].get("lines"):
                    break
                lines += result["body"]["lines"]
            if result["status"] != 200:
                break
        if result["status"] not in (404, *TRANSIENT):
            positions = opened["body"].get("positions")
            clients.history.add("export", index=index, positions=positions, lines=lines, **brief(opened))
        yield 0.5


def feeds(trial):
    """Named producers crash, and exports and readers of changes go on, while writers and indexers fail."""
    rng = trial.random
    trial.boot(retention=90)
    clients = trial.clients
    trial.api.insist("PUT", "/_log/settings", {"changes": "true"})
    clients.start(slowness=3)
    reached = [0] * clients.shards
    jobs = [crashing_feed(clients, name) for name in ("one", "two")] + [rereader(clients, reached), exporter(clients)]
    clients.add_writers(jobs + [follow_changes(clients, reached, shard) for shard in range(clients.shards)])
    for _ in rounds(120):
        node = faults.any_node(trial, "indexer", "indexer", "writer", "writer", "metadata")
        spoil = faults.empty_disk if node.role == "indexer" else faults.crash
        with rng.choice([faults.crash, faults.pause, faults.isolate, spoil])(trial, node):
            trial.rest(1, 4)
        trial.rest(2, 6)
    trial.finish(cleanup=False)
