"""One run: a cluster, its clients, and the steps with which every scenario begins and ends."""

import contextlib
import os
import random
import time

from clients import KEYS
from cluster import Cluster
from recorder import Api, History, now
from workload import Workload

PACED = bool(os.environ.get("PROMISES_PACED"))  # Many JVMs that start at once starve each other on few cores.


class GaveUp(Exception):
    """The cluster did not recover, so the scenario cannot go on. The history says why."""


class Trial:
    def __init__(self, folder, seed):
        self.folder, self.random, self.history = folder, random.Random(seed), History()
        self.cluster = self.clients = None

    def boot(self, **options):
        self.cluster = Cluster(self.folder / "cluster", self.history, **options)
        self.api = Api(self.cluster)
        self.clients = Workload(self.api, self.history)
        self.cluster.start(*self.cluster.of())
        self.await_green("after the first start")
        self.cluster.paces = PACED
        self.clients.watch_cores()
        return self.cluster

    def say(self, text):
        print(f"{now():6.1f}  {text}", flush=True)

    @contextlib.contextmanager
    def fault(self, name):
        self.say(name)
        event = self.history.add("fault", name=name)
        try:
            yield
        finally:
            event["t1"] = now()

    def rest(self, least, most=None):
        time.sleep(self.random.uniform(least, most or least))

    def expect(self, held, promise, what):
        self.history.add("expect", held=bool(held), promise=promise, what=what)
        self.say(("ok: " if held else "NOT KEPT: ") + what)

    def eventually(self, what, obstacle, within=90, promise="the cluster converges", fatal=True):
        """Waits until `obstacle` returns nothing."""
        began = now()
        while (reason := obstacle()) and now() - began < within:
            time.sleep(0.25)
        self.history.add("converged", what=what, took=now() - began)
        self.expect(
            not reason, promise, f"{what}, in {now() - began:.1f} s" + (f": {str(reason)[:900]}" if reason else "")
        )
        if reason and fatal:
            raise GaveUp

    def await_green(self, when, within=90):
        """As `shardlog wait` does, it wants 3 s of green."""
        since = [None]

        def obstacle():
            health = self.clients.health()
            if not health or health["colour"] != "green":
                since[0] = None
                return health["reasons"] if health else "no answer"
            since[0] = since[0] or now()
            return now() - since[0] < 3 and "green only briefly"

        self.eventually("green " + when, obstacle, within)

    def shards(self):
        while not (chains := self.clients.chains()):
            time.sleep(0.1)
        return chains["shards"]

    def settle_on(self, backend):
        self.eventually(
            f"an order to {backend} is stored",
            lambda: not self.clients.switch(backend) and "refused",
            promise="switches converge",
        )
        self.eventually(
            f"every shard is on {backend}",
            lambda: [view["shard"] for view in self.shards() if not (view["settled"] and view["backend"] == backend)],
            promise="switches converge",
        )

    def read_to_tails(self, reader, positions=None):
        def obstacle():
            behind = []
            for view in self.shards():
                shard = view["shard"]
                at = positions.setdefault(shard, view["head"])
                if not registered:  # Cleanup does not wait for it.
                    at = max(at, view["head"])
                while (
                    view["tail"] is not None
                    and at < view["tail"]
                    and (further := self.clients.read(reader, shard, at, limit=20000)) > at
                ):
                    at = positions[shard] = further
                behind += [shard] if view["tail"] is None or at < view["tail"] else []
            return behind

        registered, positions = positions is not None, positions or {}
        self.eventually(f"{reader} reads every shard to its tail", obstacle, 40, "acknowledged means saved")

    def look_at_documents(self):
        for index, count in KEYS.items():
            self.eventually(
                f"index {index} answers",
                lambda index=index, count=count: (
                    [n for n in range(count) if self.clients.get(index, f"k{n}")["status"] not in (200, 404)]
                    or (self.clients.search(index) or {}).get("status") != 200
                ),
                40,
            )
        self.look_at_shop()
        self.eventually("the rejections are listed", lambda: self.clients.rejections() != 200, 40)
        self.shards()
        self.api.insist("POST", "/g/_refresh")
        self.history.add("count", index="g", count=self.api.insist("GET", "/g/_count")["body"].get("count"))
        self.clients.layout()
        for shard in range(self.cluster.shards):
            body = self.api.insist("GET", f"/_log/shards/{shard}/_digest", timeout=15)["body"]
            self.history.add("digest", shard=shard, agree=body.get("agree"), replicas=body.get("replicas", []))

    def look_at_shop(self):
        """Nothing changes now, so each search has one right answer, whichever replicas give it."""
        self.clients.shop.refresh()
        for node in self.cluster.gateways() * 10:
            self.clients.shop.browse(node)

    def figures(self, name):
        """That figure of each node that is up and has it."""
        nodes = self.api.insist("GET", "/_cluster/status", within=10, timeout=2)["body"].get("nodes", [])
        return {n["name"]: n["figures"][name] for n in nodes if n["liveness"] == "up" and name in n["figures"]}

    def look_at_orders(self):
        clients = self.clients
        for name in clients.doubtful_consumers:
            self.eventually(
                f"{name} is removed",
                lambda name=name: (
                    clients.act(f"dropped the consumer {name}", "DELETE", f"/_log/consumers/{name}")["status"]
                    not in (200, 404)
                ),
            )
        listed = self.api.insist("GET", "/_log/consumers")["body"]["consumers"]
        self.history.add("consumers", names=[consumer["name"] for consumer in listed])
        for headers in clients.revoked:
            clients.note_status(
                self.api.insist("GET", "/_log/consumers", headers=headers),
                401,
                "operations act once",
                "a revoked token",
            )
        self.eventually("the history is listed", lambda: not clients.audit())

    def finish(self, cleanup=True):
        """Heals, and then checks all that needs a quiet cluster.

        Indexers are rebuilt from snapshots, after the log was trimmed.
        """
        clients, cluster = self.clients, self.cluster
        clients.switching.clear()
        cluster.heal()
        self.await_green("after the last fault")
        self.eventually(
            "every order that was stored is carried out",
            lambda: [view["shard"] for view in self.shards() if not view["settled"]],
            promise="switches converge",
        )
        self.settle_on(self.random.choice(["brokers", "objects"]))
        clients.stop_writing()
        clients.stop_reading()
        self.read_to_tails("main", main := dict(enumerate(clients.positions["main"])))
        self.read_to_tails("laggard", laggard := dict(enumerate(clients.positions["laggard"])))
        self.look_at_documents()
        self.look_at_orders()
        if cleanup:
            clients.positions = {"main": list(main.values()), "laggard": list(laggard.values())}
            ends = {view["shard"]: view["segments"][-1]["start"] for view in self.shards()}

            def untrimmed():
                clients.commit("main"), clients.commit("laggard")
                return [
                    (view["shard"], view["segments"][0]) for view in self.shards() if view["head"] < ends[view["shard"]]
                ]

            self.eventually("cleanup has passed every ended segment", untrimmed, 45, "cleanup converges", fatal=False)
        else:
            self.read_to_tails("a reader from the head")
        cluster.kill(*cluster.of("indexer"))
        for node in cluster.of("indexer"):
            cluster.wipe(node)
        cluster.start(*cluster.of("indexer"))
        self.await_green("after every indexer was wiped")
        for _ in range(200):
            clients.resend_one()
        self.look_at_documents()
        self.read_to_tails("main", main)

    def close(self):
        if self.clients:
            self.clients.abandoning.set()
            self.clients.stop_writing()
            self.clients.stop_reading()
        if self.cluster:
            self.cluster.note_exits()
            self.cluster.close(self.folder / "logs")
