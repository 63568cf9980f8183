"""Scenarios for the indexers: changes of the layout, copies that follow a leader in their zone, and backlogs."""

import faults
from recorder import now
from scenarios import order, rounds


def order_layout(trial, partitions, replicas):
    order(trial, "PUT", "/_log/settings", {"partitions": str(partitions), "replicas": str(replicas)})


def await_layout(trial, partitions, replicas):
    trial.await_green(f"with {partitions} partitions of {replicas} replicas")
    zones = len({node.zone for node in trial.cluster.of("indexer")})
    wanted = {"partitions": partitions, "replicas": replicas, "zones": zones}
    trial.eventually("the layout is listed", lambda: not trial.clients.layout(wanted))


def change_calmly(trial, partitions, replicas):
    trial.clients.switching.clear()
    began = now()
    with trial.fault(f"layout: {partitions} by {replicas}, with no fault"):
        order_layout(trial, partitions, replicas)
        await_layout(trial, partitions, replicas)
    trial.history.add("calm", t0=began, t1=now())
    trial.clients.switching.set()


def layouts(trial):
    """Partitions split and join, and replicas come and go: calmly, and then under faults and further orders."""
    rng = trial.random
    trial.boot(shape={"indexer": 4}, indexer_zones=rng.choice([1, 2, 3]))
    trial.clients.start()
    trial.rest(12)
    change_calmly(trial, rng.choice([3, 4, 8]), 2)
    change_calmly(trial, rng.choice([1, 2]), rng.choice([1, 3, 4]))
    for _ in rounds(110):
        for _ in range(rng.choice([1, 1, 2, 3])):
            layout = rng.choice([1, 2, 3, 5, 8]), rng.randint(1, 4)
            with trial.fault(f"layout: {layout[0]} by {layout[1]}"):
                order_layout(trial, *layout)
                trial.rest(0, 2)
                node = faults.any_node(trial, "indexer", "indexer", "indexer", "coordinator", "metadata")
                spoil = faults.empty_disk if node.role == "indexer" else faults.crash
                with rng.choice([faults.crash, faults.pause, faults.isolate, spoil])(trial, node):
                    trial.rest(0.5, 4)
        await_layout(trial, *layout)
    trial.finish()


def any_leader(trial):
    leaders = [name for name, count in trial.figures("partitions_led").items() if count]
    return trial.cluster[trial.random.choice(leaders)] if leaders else faults.any_node(trial, "indexer")


def followers(trial):
    """Four copies share a zone. Their leader is killed, frozen, cut off, slow, emptied or set back; then the next."""
    rng = trial.random
    cluster = trial.boot(shape={"indexer": 4}, indexer_zones=1)
    trial.clients.start()
    change_calmly(trial, rng.choice([1, 2]), 4)
    for node in cluster.of("indexer"):
        cluster.back_up(node)
    trial.rest(5)
    for figure in ("documents_taken", "log_bytes_from_peers"):
        counts = trial.figures(figure)
        trial.expect(any(counts.values()), "the harness works", f"copies follow: {figure} is {counts}")

    def cut_from_peers(trial, node):
        return faults.partition(trial, (f"{node} | indexers", [("cut", [node], cluster.of("indexer"), True)]))

    kinds = [faults.crash, faults.pause, faults.empty_disk, faults.old_disk, faults.isolate, faults.slow_node]
    for fault, _ in zip(rng.sample([*kinds, cut_from_peers], len(kinds) + 1) * 9, rounds(130)):
        with fault(trial, first := any_leader(trial)):
            trial.rest(1, 4)
            if rng.random() < 0.5 and (second := any_leader(trial)) is not first:
                with rng.choice([faults.crash, faults.pause])(trial, second):
                    trial.rest(0.3, 3)
        if rng.random() < 0.5:
            trial.await_green(f"after {first} failed")
        trial.rest(1, 4)
    trial.finish()


def backlogs(trial):
    """Both indexers fall behind bursts of writes, so that gets and searches meet writes that are not yet applied."""
    rng = trial.random
    cluster = trial.boot(indexer_zones=rng.choice([1, 2]))
    trial.clients.start()
    trial.clients.start_bursts()
    trial.rest(8)
    kinds = [faults.crash, faults.pause, faults.isolate]
    for _ in rounds():
        first, second = rng.sample(cluster.of("indexer"), 2)
        with rng.choice([faults.slow_node, faults.pause])(trial, first):
            with rng.choice([*kinds, faults.slow_node])(trial, second):
                trial.rest(1, 5)
        if rng.random() < 0.4:
            with rng.choice(kinds)(trial, faults.any_node(trial, "writer")):
                trial.rest(1, 3)
        trial.rest(6, 12)
    trial.finish()
