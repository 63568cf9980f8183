"""Scenarios for restores and reindexes. A ledger of acknowledged writes says what each document must be."""

import random
import threading
import time
from datetime import UTC, datetime

import faults
from recorder import TRANSIENT
from scenarios import rounds

PRODUCTS = 9000
WRITES_IN_REQUEST = 200
TITLE = "oak lamp " * 300


class StockFeed:
    """Sends numbered requests to `shop`, each until it is acknowledged. A doubled or lost `add` shows in the stock."""

    def __init__(self, trial):
        self.trial, self.stock, self.sequence = trial, {}, 0
        self.random = random.Random(trial.random.random())
        self.producer = trial.api.insist("POST", "/_log/producers")["body"]["producer"]
        self.running, self.thread = threading.Event(), None

    def start(self):
        self.running.set()
        self.thread = threading.Thread(target=self._run, daemon=True)
        self.thread.start()

    def stop(self):
        """Returns the ledger, and a time at which it held."""
        self.running.clear()
        self.thread.join()
        time.sleep(0.3)
        at = datetime.now(UTC).isoformat()
        time.sleep(0.3)
        return dict(self.stock), at

    def _write(self, id_):
        if id_ not in self.stock:
            self.stock[id_] = 0
            return {"op": "upsert", "id": id_, "doc": {"title": TITLE, "stock": 0}}
        if self.random.random() < 0.05:
            del self.stock[id_]
            return {"op": "delete", "id": id_}
        self.stock[id_] += 1
        return {"op": "add", "id": id_, "doc": {"stock": 1}}

    def _run(self):
        while self.running.is_set():
            self.sequence += 1
            writes = [self._write(f"p{int(PRODUCTS * self.random.random() ** 2)}") for _ in range(WRITES_IN_REQUEST)]
            body = {"producer": self.producer, "sequence": self.sequence, "writes": writes}
            if (result := self.trial.api.insist("POST", "/shop/_append", body))["status"] != 200:
                self.trial.expect(False, "the cluster converges", f"the feed's request is acknowledged: {result}")
                return
            time.sleep(0.1)


def expect_stock(trial, index, ledger, promise):
    hits = trial.api.insist("POST", f"/{index}/_search", {"size": PRODUCTS, "_source": ["stock"]}, timeout=20)
    found = {hit["_id"]: hit["_source"]["stock"] for hit in hits["body"].get("hits", {}).get("hits", [])}
    wrong = sorted(set(found.items()) ^ set(ledger.items()))
    trial.expect(ledger and not wrong, promise, f"{index} has the ledger's {len(ledger)} documents {wrong[:6] or ''}")


def run_job(trial, index, order):
    """Kills or freezes the node that has taken the order, and then another, before it waits for the end."""

    def view():
        listed = trial.api.insist("GET", "/_log/jobs")["body"].get("jobs", [])
        return next((job for job in listed if job["index"] == index), None)

    while (started := trial.api.attempt("PUT", f"/_log/jobs/{index}", order, timeout=15))["status"] in TRANSIENT:
        if view():
            break
    trial.expect(view(), "a sound order is taken", f"{order} for {index}: {started['status']} {started['body']}")
    victims = trial.cluster[started["node"]], faults.any_node(trial, "indexer", "writer", "metadata")
    for victim in victims:
        trial.rest(0.05, 0.8)
        with trial.random.choice([faults.crash, faults.crash, faults.pause])(trial, victim):
            trial.say(f"meanwhile: {view()}")
            trial.rest(2, 7)
    trial.eventually(f"the job for {index} is done", lambda: (job := view())["state"] != "done" and job, 120)


def restores(trial):
    """Restores and reindexes run under a feed and switches, while the nodes that run them are killed or frozen."""
    trial.boot(retention=200, latency=trial.random.choice(["local", "s3"]))
    api = trial.api
    api.insist("PUT", "/v0", {"aliases": {"shop": {}}})
    feed = StockFeed(trial)
    feed.start()
    for number, _ in enumerate(rounds(130)):
        trial.rest(5, 10)
        ledger, at = feed.stop()
        feed.start()
        trial.settle_on(trial.random.choice(["brokers", "objects"]))
        old, new = f"v{number}", f"v{number + 1}"
        api.insist("PUT", "/" + new, {"mappings": {"properties": {"title": {"type": "text", "norms": False}}}})
        run_job(trial, new, {"reindex": "shop"})
        trial.rest(2)
        latest, _ = feed.stop()
        api.insist("POST", "/shop/_refresh")
        expect_stock(trial, new, latest, "a reindex loses and doubles nothing")
        feed.start()
        api.insist("DELETE", "/" + old, timeout=15)
        run_job(trial, f"{old}-restored", {"restore": old, "at": at})
        expect_stock(trial, f"{old}-restored", ledger, "a restore gives its instant")
        trial.await_green("after both jobs")
    feed.stop()
