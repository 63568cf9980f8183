"""Scenarios for the brokers' log in the bucket. Segments leave the brokers a second after their end."""

import faults
from job_scenarios import StockFeed, expect_stock, run_job
from recorder import now
from scenarios import drain, rounds
from stop_scenarios import recover


def boot(trial):
    cluster = trial.boot(retention=3600, latency=trial.random.choice(["local", "s3"]))
    trial.api.insist("PUT", "/_log/settings", {"broker_retention": "1s"})
    return cluster


def await_moves(trial):
    """Every write that is on brokers now has to leave them."""
    trial.settle_on("objects")

    def staying():
        segments = [segment for view in trial.shards() for segment in view["segments"]]
        return [each for each in segments if each["backend"] == "brokers" and each["end"] != each["start"]][:3]

    trial.eventually("every ended segment has left the brokers", staying, 150, "brokers keep only the recent log")


def archives(trial):
    """Segments move from the brokers to the bucket while nodes die, disks are emptied, and the bucket is down."""
    rng, cluster = trial.random, boot(trial)
    trial.clients.start()
    for _ in rounds(90):
        with rng.choice([faults.crash, faults.crash, faults.pause])(trial, faults.any_node(trial, "object-log")):
            trial.rest(0.5, 4)
        with faults.crash(trial):
            trial.rest(0.5, 4)
        trial.rest(0, 5)
    trial.clients.switching.clear()
    trial.rest(1)
    trial.settle_on("brokers")
    with trial.fault("kill: the bucket"):
        cluster.kill(*cluster.of("object-store"))
        with faults.crash(trial, faults.any_node(trial, "writer")):
            trial.rest(3)
        before = [view["tail"] or 0 for view in trial.shards()]
        trial.eventually(
            "every shard takes writes without the bucket",
            lambda: [view["shard"] for view in trial.shards() if (view["tail"] or 0) <= before[view["shard"]]],
        )
        cluster.start(*cluster.of("object-store"))
    trial.await_green("after the bucket's outage")
    await_moves(trial)
    with faults.empty_disk(trial, faults.any_node(trial, "object-store")):
        pass
    with faults.partition(trial, ("the brokers | the rest", [("cut", cluster.of("broker"), cluster.of(), True)])):
        trial.read_to_tails("a reader without the brokers")
    trial.await_green("after a store's disk was emptied")
    drain(trial)
    trial.finish(cleanup=False)


def lost_brokers(trial):
    """A restore reads the log from the bucket. Then only that is left, and has every write that is a minute old."""
    cluster = boot(trial)
    feed = StockFeed(trial)
    feed.start()
    trial.rest(5, 10)
    ledger, at = feed.stop()
    feed.start()
    await_moves(trial)
    trial.settle_on("brokers")
    run_job(trial, "restored", {"restore": "shop", "at": at})
    expect_stock(trial, "restored", ledger, "a restore gives its instant")

    latest, _ = feed.stop()
    stopped = now()
    trial.rest(0, 30)
    with faults.crash(trial, faults.any_node(trial, "object-log")):
        trial.rest(1, 5)
    trial.rest(stopped + 59 - now())
    with trial.fault("recovery: from the bucket alone"):
        cluster.kill(*cluster.of())
        for node in cluster.of("broker", "indexer"):
            cluster.wipe(node)
        recover(trial, cluster.wipe, "--accept-loss")
    trial.api.insist("POST", "/shop/_refresh")
    expect_stock(trial, "shop", latest, "a recovery without brokers loses at most a minute")
