"""The load of a scenario: jobs that run side by side, each on a thread of its own."""

import itertools
import os
import random
import threading
import time
import traceback
from functools import partial

from clients import KEYS, MAPPING, Clients, brief
from machines import Cores
from recorder import TRANSIENT, now
from shop import CHANGING, SHOP_MAPPING, Shop

ALIASED_KEYS = 12
SLOWNESS = float(os.environ.get("PROMISES_SLOWNESS", 1))


class Workload(Clients):
    def start(self, laggard_sleep=25, slowness=SLOWNESS):
        """`slowness` stretches the writers' short rests, for a smaller history or for fewer cores."""
        for index in (*KEYS, "g", "p"):
            self.api.insist("PUT", "/" + index, MAPPING)
        self.api.insist("PUT", "/b", {"mappings": {"properties": {"pad": {"type": "keyword"}}}})
        self.api.insist("PUT", "/x0", MAPPING | {"aliases": {"alias": {}}})
        self.history.add("swap", generation=0, t0=0, t1=now(), status=200)
        for name in self.positions:
            self.api.insist("PUT", f"/_log/consumers/{name}")
        self.history.add("registered", readers=list(self.positions))
        ids = [f"p{n}" for n in range(20 * self.shards)]
        acks = self.finish_append(self.new_append(self.producer(), 1, "p", [self._upsert(id_) for id_ in ids]))["acks"]
        probes = {ack["shard"]: id_ for ack, id_ in zip(acks, ids)}
        self.probe_ids, self.shop = list(probes.values()), Shop(self)
        self.api.insist("PUT", "/s", SHOP_MAPPING)
        self.finish_append(self.new_append(self.producer(), 1, "s", self.shop.catalog()))
        self.switching.set()
        for job in (
            [self._appender() for _ in range(4)]
            + [self._prober(shard, id_) for shard, id_ in probes.items()]
            + [self._documents() for _ in range(6)]
            + [self._getter() for _ in range(3)]
            + [self._shopkeeper() for _ in range(3)]
            + [self._once_upgraded(self._shopper()) for _ in range(3)]
            + [
                self._refresher(),
                self._bulky(),
                self._resender(),
                self._searcher(),
                self._deleter(),
                self._transient(),
                self._transient(),
                self._swapper(),
                self._aliased(),
                self._switcher(),
                self._newcomers(),
                self._rejected(),
                self._misfit(),
                self._once_upgraded(self._aliased_appender()),
                self._once_upgraded(self._rejection_lister()),
                self._once_upgraded(self._owners()),
                self._once_upgraded(self._own_reader()),
                self._once_upgraded(self._scroller()),
            ]
        ):
            self.writers.append(self._spawn(job, self.stopping, slowness))
        for job in [self._follower(shard) for shard in range(self.shards)] + [
            self._laggard(laggard_sleep),
            self._watcher(self.chains),
            self._watcher(self.health),
            self._watcher(self.audit),
            self._watcher(self.layout),
            self._committer(),
            self._stalls(),
        ]:
            self.readers.append(self._spawn(job, self.readers_stopping))

    def _spawn(self, job, stop, slowness=1):
        """A job yields how long to rest before its next step."""

        def run():
            try:
                for rest in job:
                    if stop.wait(max(rest, min(rest * slowness, 0.6))):
                        return
            except Exception:
                self.history.add("surprise", what="a client crashed", error=traceback.format_exc())

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    def watch_cores(self):
        self.readers.append(self._spawn(self._cpu(), self.readers_stopping))

    def add_writers(self, jobs):
        self.writers += [self._spawn(job, self.stopping) for job in jobs]

    def stop_writing(self):
        self.stopping.set()
        deadline = now() + 20
        for thread in self.writers:
            thread.join(max(0, deadline - now()))
        self.abandoning.set()
        for thread in self.writers:
            thread.join()

    def stop_reading(self):
        self.readers_stopping.set()
        for thread in self.readers:
            thread.join()

    def _upsert(self, id_):
        return {"op": "upsert", "id": id_, "doc": {"u": next(self.unique)}}

    def _produce(self, index, make_writes, rest, turnover=0.01):
        while True:
            producer = self.producer()
            for sequence in itertools.count(1):
                op = self.new_append(producer, sequence, index, make_writes())
                status = self.finish_append(op)["status"]
                if status == 200 and random.random() < 0.1:
                    self.try_append(op)
                yield rest
                if status != 200:
                    break
                if random.random() < turnover:  # Its last request can then be resent much later.
                    self.to_resend.append(op)
                    break

    def _appender(self):
        def write():
            op, id_ = (
                random.choice(["upsert", "upsert", "set", "add", "add", "add", "delete"]),
                f"k{random.randrange(KEYS['a'])}",
            )
            return {"op": op, "id": id_} | (
                {} if op == "delete" else {"doc": {"u": next(self.unique), "n": random.randrange(9)}}
            )

        return self._produce("a", lambda: [write() for _ in range(random.randint(1, 12))], 0.02)

    def _bulky(self):
        """Enough bytes that segments carry checkpoints in their middle, from which takeovers then replay."""

        def write():
            return {
                "op": "upsert",
                "id": f"k{random.randrange(40)}",
                "doc": {"u": next(self.unique), "pad": random.randrange(30_000)},
            }

        return self._produce("b", lambda: [write() for _ in range(random.randint(1, 6))], 0.1)

    def start_bursts(self):
        def writes():
            return [self._upsert(f"k{random.randrange(40, 5000)}") for _ in range(2000)]

        for job in [self._produce("b", writes, 0.8)] + [self._own_reader() for _ in range(8)]:
            self.writers.append(self._spawn(job, self.stopping))

    def _prober(self, shard, id_):
        self.history.add("probe", shard=shard, id=id_)
        return self._produce("p", lambda: [self._upsert(id_)], 0.1)

    def write_everywhere(self, node, timed=True):
        """Sends one gateway a write for each shard, again and again for up to 10 s."""
        began = now()
        op = self.new_append(self.producer(node), 1, "p", [self._upsert(id_) for id_ in self.probe_ids])
        while (tried := self.try_append(op, node))["status"] in TRANSIENT and now() < began + 10:
            time.sleep(0.03)
        if timed:
            self.history.add("everywhere", **tried | {"t0": began, "took": tried["t1"] - began})
        return tried

    def _shopkeeper(self):
        return self._produce("s", lambda: [self.shop.change() for _ in range(random.randint(1, 8))], 0.04)

    def _shopper(self):
        while True:
            self.shop.browse()
            self.get("s", f"k{random.randrange(CHANGING)}")
            yield 0.08

    def _refresher(self):
        while True:
            self.shop.refresh()
            yield random.uniform(0.1, 1.5)

    def _random_action(self):
        if random.random() < 0.15:
            return self.action("index", "g", None)
        if random.random() < 0.25:
            return self.action(
                random.choice(["index", "index", "delete"]),
                "e",
                f"k{random.randrange(KEYS['e'])}",
                version=int(now() * 2) + random.randrange(1, 8),
                version_type=random.choice(["external", "external_gte"]),
            )
        id_, verb = (
            f"k{random.randrange(KEYS['d'])}",
            random.choice(["index", "index", "update", "update", "create", "delete"]),
        )
        compares = verb != "create" and id_ in self.seq_nos and random.random() < 0.6
        return self.action(
            verb, "d", id_, **({"if_seq_no": self.seq_nos[id_], "if_primary_term": 1} if compares else {})
        )

    def _documents(self):
        while True:
            op = self.new_write(
                [self._random_action() for _ in range(random.choice([1, 1, 1, 4]))],
                random.random() < 0.35,
                random.choice([None, None, 300, 1500]),
            )
            for item in self.finish_write(op):
                if item.get("_index") == "d" and "_seq_no" in item:
                    self.seq_nos[item["_id"]] = item["_seq_no"]
            if op["key"] and random.random() < 0.3:
                self.to_resend.append(op)
            yield 0.03

    def _resender(self):
        while True:
            self.resend_one()
            yield 0.1

    def _getter(self):
        while True:
            index = random.choice("aadddddeer")
            self.get(index, f"k{random.randrange(KEYS[index])}")
            yield 0.02

    def _searcher(self):
        while True:
            self.search(random.choice(list(KEYS)))
            self.write_and_search(self.action("index", "d", f"k{random.randrange(KEYS['d'])}"))
            yield 0.3

    def _own_reader(self):
        """Reads at once what it has appended, since an append is answered before any replica has applied it."""
        ids = []

        def writes():
            ids[:] = [f"k{n}" for n in random.sample(range(KEYS["a"]), 3)]
            return [{"op": "upsert", "id": id_, "doc": {"u": next(self.unique), "n": 0}} for id_ in ids]

        for rest in self._produce("a", writes, 0.03):
            if (draw := random.random()) < 0.3:
                self.get("a", ids[0])
            elif draw < 0.6:
                self.mget("a", ids)
            else:
                self.search_unrefreshed("a", random.choice([None, 0, 0, 1]))
            yield rest

    def _scroller(self):
        while True:
            self.scroll("a")
            yield 0.2

    def _deleter(self):
        """Index `t` is deleted again and again, and its writes create it anew."""
        while True:
            yield random.uniform(1, 4)
            self.history.add("drop", **brief(self.act("deleted the index t", "DELETE", "/t", timeout=25)))

    def _transient(self):
        while True:
            id_ = f"t{next(self.unique)}"
            if random.random() < 0.5:
                op = self.new_append(self.producer(), 1, "t", [self._upsert(id_)])
                self.finish_append(op)
            else:
                op = self.new_write([self.action("create", "t", id_)], keyed=True)
                self.finish_write(op)
            self.transient_ids.append((id_, op))
            if random.random() < 0.1:
                self.to_resend.append(op)
            id_, op = random.choice(self.transient_ids[-30:])
            if random.random() < 0.3:
                self.resend(op)
            self.get("t", id_)
            yield 0.1

    def _swapper(self):
        """The alias only ever moves on: x0, x1, x2. A swap that is resent or late finds its source gone, and fails."""
        for generation in itertools.count(1):
            yield random.uniform(2, 5)
            while self.api.attempt("PUT", f"/x{generation}", MAPPING)["status"] in TRANSIENT:
                yield 0.1
            deletes = generation % 3 == 0 and self.api.cluster.is_upgraded()
            swap = self.history.add("swap", generation=generation, deletes=deletes, t0=now(), t1=None)
            old, new = f"x{generation - 1}", f"x{generation}"
            leave = (
                {"remove_index": {"index": old}}
                if deletes
                else {"remove": {"index": old, "alias": "alias", "must_exist": True}}
            )
            actions = [leave, {"add": {"index": new, "alias": "alias"}}]
            line = (f"deleted the index {old}, " if deletes else "") + f"pointed the alias alias at {new}"
            result = yield from self.settle(partial(self.act, line, "POST", "/_aliases", {"actions": actions}))
            swap.update(t1=now(), status=result["status"], previous=result["previous"])

    def _aliased(self):
        while True:
            ids = random.sample(range(ALIASED_KEYS), random.choice([1, 1, 4]))
            op = self.new_write([self.action("index", "alias", f"k{n}") for n in ids], random.random() < 0.5)
            self.finish_write(op)
            if op["key"] and random.random() < 0.3:
                self.to_resend.append(op)
            self.get("alias", f"k{random.randrange(ALIASED_KEYS)}")
            if random.random() < 0.3:
                self.mget("alias", [f"k{n}" for n in random.sample(range(ALIASED_KEYS), 4)])
            yield 0.1

    def _once_upgraded(self, job):
        """For what the previous release did not promise."""
        while not self.api.cluster.is_upgraded():
            yield 0.5
        yield from job

    def _aliased_appender(self):
        def writes():
            return [self._upsert(f"k{n}") for n in random.sample(range(ALIASED_KEYS), random.randint(1, 6))]

        return self._produce("alias", writes, 0.05, turnover=0.15)

    def _rejected(self):
        """`n` is a number, so a word in it is acknowledged and not applied. Nor is a change of a deleted document."""

        def write():
            op, id_ = random.choice(["upsert", "set", "add", "delete"]), f"k{random.randrange(KEYS['r'])}"
            value = "a word" if op != "add" and random.random() < 0.4 else random.randrange(9)
            return {"op": op, "id": id_} | ({} if op == "delete" else {"doc": {"u": next(self.unique), "n": value}})

        return self._produce("r", lambda: [write() for _ in range(random.randint(1, 3))], 0.2)

    def _rejection_lister(self):
        while True:
            self.rejections("r", random.choice([40, 1000]))
            yield 2

    def _misfit(self):
        """Sends what must be refused. Its documents are on no record as sent, so the log must not hold them."""
        while True:
            op = self.new_append(self.producer(), 1, "b", [self._upsert("m")])

            def append(*writes, op=op):
                return self.api.attempt(
                    "POST", "/b/_append", {"producer": op["producer"], "sequence": 1, "writes": writes}
                )

            self.note_status(
                append(self._upsert("m"), self._upsert("")), 400, "true answers", "an append with an empty id"
            )
            if self.finish_append(op)["status"] == 200:
                self.note_status(
                    append(self._upsert("m")), 409, "resends get the same answer", "other content with a used sequence"
                )
            op = self.new_write([self.action("index", "b", "m")], keyed=True)
            if self.finish_write(op)[0]["status"] in (200, 201):
                other = self.api.attempt(
                    "PUT", "/b/_doc/m", {"u": next(self.unique)}, headers={"Idempotency-Key": op["key"]}
                )
                self.note_status(other, 409, "idempotency keys", "other actions with a used key")
            yield 1

    def _owners(self):
        """A new token registers a consumer, which is then assigned to the cluster's token. Both are removed again."""
        while True:
            name = f"owned-{next(self.unique)}"
            rights = {"rights": ["read", "write"]}  # With `read` alone it could not register a consumer.
            created = self.act(f"created the token {name} for read, write", "PUT", f"/_tokens/{name}", rights)
            if created["status"] == 200:
                owner = {"Authorization": "Bearer " + created["body"]["token"]}
                yield from self._own_consumer(name, owner)
                yield from self.settle(partial(self.act, f"revoked the token {name}", "DELETE", f"/_tokens/{name}"))
                self.revoked.append(owner)
            yield random.uniform(1, 4)

    def _own_consumer(self, name, owner):
        path, nothing = f"/_log/consumers/{name}", {"positions": {}}

        def expect(status, what, *request, promise="a consumer has one owner", **options):
            result = yield from self.settle(partial(self.api.attempt, *request, **options))
            self.note_status(result, status, promise, f"{name}: {what}")

        self.doubtful_consumers.append(name)
        if not (at_once := self.api.attempt("PUT", path, headers=owner)["status"] == 200):
            yield from expect(200, "its registration", "PUT", path, headers=owner)
        yield from expect(403, "a stranger's commit", "POST", path + "/_commit", nothing)
        stranger = self.api.attempt("PUT", path)
        self.note_status(stranger, 403, "a consumer has one owner", f"{name}: a stranger's registration")
        yield from expect(200, "its owner's commit", "POST", path + "/_commit", nothing, headers=owner)
        beyond = {"positions": {"0": 10**12}}
        yield from expect(
            400, "a commit beyond the tail", "POST", path + "/_commit", beyond, headers=owner, promise="cleanup waits"
        )
        line = f"assigned the consumer {name} to the token cluster"
        yield from self.settle(partial(self.act, line, "PUT", path + "/_owner", {"token": "cluster"}))
        yield from expect(403, "its former owner's commit", "POST", path + "/_commit", nothing, headers=owner)
        yield from expect(200, "its new owner's commit", "POST", path + "/_commit", nothing)
        yield from self.settle(partial(self.act, f"dropped the consumer {name}", "DELETE", path))
        if at_once and stranger["status"] == 403:  # A registration that got no answer may still arrive.
            self.doubtful_consumers.remove(name)

    def _switcher(self):
        while True:
            yield random.uniform(1, 7)
            if self.switching.is_set():
                some = ",".join(map(str, sorted(random.sample(range(self.shards), self.shards // 2))))
                pace = {"canary": 2, "wave": 3, "soak_millis": 2000, "max_p99_millis": 1000, "max_refused_percent": 5}
                self.switch(
                    random.choice(["brokers", "objects"]), **random.choice([{}, {}, {"shards": some}, {"pace": pace}])
                )

    def _newcomers(self):
        """Consumers that register while cleanup runs, dawdle, and then read from the positions that they were given."""
        while True:
            name = f"new-{next(self.unique)}"
            while (result := self.api.attempt("PUT", f"/_log/consumers/{name}"))["status"] in TRANSIENT:
                yield 0.1
            time.sleep(random.uniform(0, 2.5))
            for shard, position in result["body"]["positions"].items():
                self.read(name, int(shard), position, limit=5, registration=True)
            self.history.add(
                "newcomer", reader=name, left=self.api.insist("DELETE", f"/_log/consumers/{name}")["status"]
            )
            yield random.uniform(0.5, 3)

    def _follower(self, shard):
        positions = self.positions["main"]
        while True:
            positions[shard] = self.read("main", shard, positions[shard], wait="1s", registration=True)
            yield 0.1

    def _committer(self):
        while True:
            self.commit("main")
            yield 1

    def _laggard(self, sleep):
        positions = self.positions["laggard"]
        while True:
            yield random.uniform(1, sleep)
            for shard in range(self.shards):
                goal, deadline = self.positions["main"][shard], now() + 3
                while positions[shard] < goal and now() < deadline:
                    positions[shard] = self.read("laggard", shard, positions[shard], registration=True)
            self.commit("laggard")

    def _watcher(self, look):
        while True:
            look()
            yield 1

    def _stalls(self):
        """Notes when the recorder itself did not run, so that no node is blamed for it."""
        while True:
            before = now()
            yield 0.02
            if now() - before > 0.2:
                self.history.add("stall", t0=before, t1=now())

    def _cpu(self):
        """How busy this run's cores are, which explains late answers and excuses none."""
        cores = Cores()
        while True:
            yield 1
            self.history.add("cpu", busy=cores.busy())
