"""Scenarios for the log: the object log's windows, and writers that are cut off from only some of their peers."""

from concurrent.futures import ThreadPoolExecutor

import faults
from scenarios import rounds


def windows(trial):
    """The retention is over 60 s, so the object log writes windows and packs, while its services and writers fail."""
    rng = trial.random
    cluster = trial.boot(
        retention=rng.choice([65, 3600]),
        backend="objects",
        shape={"object-log": 3},
        latency=rng.choice(["local", "s3"]),
    )
    trial.clients.start(laggard_sleep=70)
    trial.clients.switching.clear()
    for _ in rounds(170):
        before = cluster.windows()
        trial.eventually("a new window is stored", lambda old=before: cluster.windows() <= old, 70, "the harness works")
        trial.rest(0, rng.choice([0.1, 3, 12]))  # Before, while and after its shared objects give way.
        for node in rng.sample(cluster.of("object-log"), rng.choice([1, 1, 2])):
            with rng.choice([faults.crash, faults.crash, faults.pause, faults.isolate])(trial, node):
                trial.rest(0, 1)
                with faults.crash(trial, faults.any_node(trial, "writer", "writer", "object-store")):
                    trial.rest(0.5, 2)
        trial.read_to_tails("a reader from the head")
    trial.finish(cleanup=False)


def draw_cuts(trial):
    """Each way to cut a writer off: a name, the links, and the gateways through which all shards must take writes."""
    cluster, writer = trial.cluster, faults.any_node(trial, "writer")
    others = [node for node in cluster.gateways() if node is not writer]
    for name, peers, through in (
        ("brokers", cluster.of("broker"), others),
        ("object logs", cluster.of("object-log"), others),
        ("both backends", cluster.of("broker", "object-log"), cluster.gateways()),
        ("indexers", cluster.of("indexer"), cluster.gateways()),
        ("another writer", [next(node for node in others if node.role == "writer")], cluster.gateways()),
        ("all its clients", others, others),
    ):
        yield f"{writer} | {name}", [("cut", [writer], peers, True)], through
        yield f"{writer} does not hear {name}", [("cut", peers, [writer], False)], through
    yield f"nobody can dial {writer}", [("nodial", cluster.of(), [writer], False)], others


def write_through(trial, gateways):
    with ThreadPoolExecutor(len(gateways)) as pool:
        list(pool.map(trial.clients.write_everywhere, gateways))


def cut_writers(trial):
    """A writer loses its backends only, or its clients only. Every shard must take writes while that lasts."""
    trial.boot(backend=trial.random.choice(["brokers", "objects"]))
    trial.clients.start()
    trial.rest(10)
    count = len(list(draw_cuts(trial)))
    for number, _ in zip(trial.random.sample(range(count), count) * 2, rounds(180)):
        name, links, through = list(draw_cuts(trial))[number]
        with faults.partition(trial, (name, links)):
            for _ in range(3):
                write_through(trial, through)
                trial.rest(0.5, 2)
        trial.await_green(f"after {name}")
    trial.finish()
