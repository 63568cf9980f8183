"""Searches while the indexers are far behind. Writers slow a feed to their pace, so they are held up while it runs."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from recorder import now
from reproductions import SMALL

PRODUCTS = 8000
PROMISE = "replicas that are only behind answer searches"


def must(trial, method, path, body=None):
    result = trial.api.insist(method, path, body, within=120, timeout=40)
    if result["status"] not in (200, 201):
        raise RuntimeError(f"{method} {path}: {result}")
    return result["body"]


def fall_behind(trial, seconds, **options):
    """A feed changes a string of large products, which is cheap to log and costly to index."""
    cluster = trial.boot(shape=SMALL | {"indexer": 2}, shards=8, retention=3600, **options)
    for index in ("shop", "banners"):
        must(trial, "PUT", f"/{index}/_doc/1?refresh=true", {"title": "steel kettle"})
    producer, sequences = must(trial, "POST", "/_log/producers")["producer"], itertools.count(1)
    texts = [" ".join(f"w{trial.random.randrange(30_000)}" for _ in range(1000)) for _ in range(499)]

    def send(op, docs):
        body = {"producer": producer, "sequence": next(sequences)}
        body["writes"] = [{"op": op, "id": str(n), "doc": doc} for n, doc in docs]
        result = trial.api.insist("POST", "/staging/_append", body, node=cluster["writer-1"], timeout=40)
        if result["status"] != 200:
            raise RuntimeError(f"a write: {result}")

    def change_all(round_):
        send("set", ((n, {"status": f"round {round_}"}) for n in range(PRODUCTS)))

    for first in range(0, PRODUCTS, 500):
        send("upsert", ((n, {"manual": texts[n % 499], "status": "new"}) for n in range(first, first + 500)))
    for round_ in range(3):
        must(trial, "POST", "/staging/_refresh")
        began = now()
        change_all(round_)
    must(trial, "POST", "/staging/_refresh")
    rounds = range(3, 4 + int(3 * seconds / (now() - began)))

    # A pause of 2 s is long enough that no feed waits for a copy, and too short for the copy to stop answering.
    with ThreadPoolExecutor(1) as pool:
        feed = pool.submit(lambda: [change_all(round_) for round_ in rounds])
        while not feed.done():
            cluster.pause(*cluster.of("indexer"))
            time.sleep(2)
            cluster.resume(*cluster.of("indexer"))
            time.sleep(0.4)
        feed.result()
    trial.rest(4)
    must(trial, "GET", "/shop/_search")
    return cluster


def search_for_15_s(trial, pool, what):
    calls = [time.sleep(0.5) or pool.submit(trial.api.attempt, "GET", "/shop/_search", timeout=12) for _ in range(30)]
    reasons = must(trial, "GET", "/_cluster/health")["reasons"]
    failed = [call.result() for call in calls if call.result()["status"] != 200]
    trial.expect("catching up" in str(reasons), "the case reaches its check", f"the backlog lasts: {reasons}")
    trial.expect(not failed, PROMISE, f"{what}: {len(failed)} of {len(calls)} searches fail {failed[:1]}")


def refresh_in_backlog(trial):
    """A small, idle index is refreshed while a feed to a third has put the indexers behind."""
    fall_behind(trial, 60)
    with ThreadPoolExecutor(32) as pool:
        pool.submit(trial.api.attempt, "POST", "/banners/_refresh", timeout=40)
        search_for_15_s(trial, pool, "beside a refresh of another index")


def stall_in_backlog(trial):
    """The bucket answers nothing for 20 s, while the indexers are behind."""
    cluster = fall_behind(trial, 120, backend="objects")
    cluster.pause(*cluster.of("object-store"))
    trial.rest(20)
    cluster.resume(*cluster.of("object-store"))
    trial.rest(3)
    with ThreadPoolExecutor(32) as pool:
        search_for_15_s(trial, pool, "from 3 s after the bucket is back")


ALL = (refresh_in_backlog, stall_in_backlog)
