"""Checks the searches of the shop, and the layout that answers them.

A search may see each product in any state that it had between the last `_refresh` and the answer. But it must see one
whole state of each, once, and the same one in its filter, its sort, its total, its facets and its sources.
"""

from collections import defaultdict
from math import inf

from judge.documents import possible_states
from recorder import TRANSIENT


def matches(clauses, source):
    for clause in clauses:
        ((kind, condition),) = clause.items()
        ((field, wanted),) = condition.items()
        value = source[field]
        if kind == "range":
            if not wanted.get("gte", -inf) <= value < wanted.get("lt", inf):
                return False
        elif wanted not in (value.split() if kind == "match" else values_of(source, field)):
            return False
    return True


def values_of(source, field):
    return source[field] if isinstance(source[field], list) else [source[field]]


def check_searches(run):
    ids = [id_ for index, id_ in run.timelines if index == "s"]
    refreshes = [refresh for refresh in run.events["refresh"] if refresh["status"] == 200]
    for search in run.events["browse"]:
        run.require(search["status"] in (200, *TRANSIENT), "true answers", lambda: f"{search}")
        if search["status"] != 200:
            run.counts["searches of the shop that failed"] += 1
            continue
        run.counts["searches of the shop"] += 1
        before = [refresh["t0"] for refresh in refreshes if refresh["t1"] < search["t0"]]
        states = {id_: possible_states(run, ("s", id_), max(before, default=-inf), search["t1"]) for id_ in ids}
        answer = Answer(run, search, states)
        answer.check_hits()
        answer.check_total()
        answer.check_page()
        answer.check_facets()


class Answer:
    def __init__(self, run, search, states):
        self.run, self.search, self.states, self.hits = run, search, states, search["hits"]
        shown = {hit["id"]: [hit["state"]] for hit in self.hits}
        self.is_whole = len(self.hits) < search["size"]
        # For each product, the sources with which it may have matched. A hit has only the one that it shows.
        self.maybe, self.surely = {}, set()
        for id_, possible in (shown if self.is_whole else states | shown).items():
            if sources := [state[2] for state in possible if state and matches(search["clauses"], state[2])]:
                self.maybe[id_] = sources
                if len(sources) == len(possible):
                    self.surely.add(id_)

    def require(self, holds, promise, what):
        def message():
            search = self.search
            asked = {key: search[key] for key in ("clauses", "order", "size", "total")}
            faults = self.run.faults_during(search["t0"] - 2, search["t1"])
            return f"at {search['t0']:.2f} on {search['node']}: {what()}; {asked} in {faults}"

        self.run.require(holds, promise, message)

    def check_hits(self):
        self.run.counts["hits"] += len(self.hits)
        ids = [hit["id"] for hit in self.hits]
        self.require(len(set(ids)) == len(ids), "totals are exact", lambda: f"a hit is doubled in {ids}")
        for hit in self.hits:
            source, possible = hit["state"][2], self.states.get(hit["id"], [])
            if hit["state"] not in possible:
                was_true = any(state == hit["state"] for _, state in self.run.timelines.get(("s", hit["id"]), []))
                promise = "searches are fresh" if was_true else "no write is half applied"
                self.require(False, promise, lambda: f"{hit}, and possible were {possible[:3]}")
            self.require(
                matches(self.search["clauses"], source)
                and (not self.search["order"] or hit["sort"] == [source["price"]]),
                "a hit is what matched",
                lambda: f"{hit}",
            )

    def check_total(self):
        total = self.search["total"]
        self.require(
            total["relation"] == "eq"
            and len(self.surely) <= total["value"] <= len(self.maybe)
            and len(self.hits) == min(total["value"], self.search["size"]),
            "totals are exact",
            lambda: f"{len(self.hits)} hits, and {len(self.surely)} to {len(self.maybe)} products matched",
        )

    def check_page(self):
        """The hits are in order, and no product that is left out belongs before the last of them."""
        sign = {"asc": 1, "desc": -1, None: 0}[self.search["order"]]
        keys = [sign * hit["state"][2]["price"] for hit in self.hits]
        self.require(keys == sorted(keys), "pages are right", lambda: f"the order is {keys}")
        last, shown = inf if self.is_whole else max(keys, default=-inf), {hit["id"] for hit in self.hits}
        missed = [
            id_
            for id_, possible in self.states.items()
            if id_ not in shown
            and all(
                state and matches(self.search["clauses"], state[2]) and sign * state[2]["price"] < last
                for state in possible
            )
        ]
        self.require(not missed, "pages are right", lambda: f"it lacks {missed[:9]}, as {self.states[missed[0]][:3]}")

    def check_facets(self):
        for field in self.search["faceted"]:
            self.run.counts["facets"] += 1
            buckets, sure, maybe = self.search["facets"].get(field, {}), defaultdict(list), defaultdict(list)
            for id_, sources in self.maybe.items():
                for key in {key for source in sources for key in values_of(source, field)}:
                    prices = [source["price"] for source in sources if key in values_of(source, field)]
                    maybe[key].append(prices)
                    if id_ in self.surely and len(prices) == len(sources):
                        sure[key].append(prices)
            for key in buckets.keys() | sure.keys():
                self.require(
                    key in buckets and fits(buckets[key], sure[key], maybe[key]),
                    "facets are exact",
                    lambda: f"{key} has {buckets.get(key)} of {len(sure[key])} to {len(maybe[key])}: {maybe[key][:9]}",
                )
            counted = sum(bucket[0] for bucket in buckets.values())
            self.require(
                field != "brand" or counted == self.search["total"]["value"],
                "facets are exact",
                lambda: f"the brands add up to {counted}",
            )


def fits(bucket, sure, maybe):
    """Each product that is surely in the bucket, or may be, is given as the prices that it can have there."""
    count, least, most, total = bucket
    return (
        len(sure) <= count <= len(maybe)
        and {least, most} <= {price for prices in maybe for price in prices}
        and all(least <= max(prices) and min(prices) <= most for prices in sure)
        and sum(map(min, sure)) <= total <= sum(map(max, maybe))
    )


def check_layouts(run):
    shards = list(range(run.events["cluster"][0]["shards"]))
    for layout in run.events["layout"]:
        run.counts["layouts"] += 1
        for partitions in filter(None, (layout["partitions"], layout["next"])):
            listed = sorted(shard for partition in partitions for shard in partition["shards"])
            run.require(listed == shards, "the layout is as set", lambda: f"not each shard once: {layout}")
        if wanted := layout["wanted"]:
            run.counts["changes of the layout"] += 1
            run.require(
                not layout["next"]
                and len(layout["partitions"]) == wanted["partitions"]
                and all(
                    len({replica["indexer"] for replica in partition["replicas"]}) == wanted["replicas"]
                    and len({replica["zone"] for replica in partition["replicas"]})
                    >= min(2, wanted["replicas"], wanted["zones"])
                    for partition in layout["partitions"]
                ),
                "the layout is as set",
                lambda: f"{layout}",
            )
    for digest in run.events["digest"]:
        before = [layout for layout in run.events["layout"] if layout["t"] < digest["t"]]
        for partition in before[-1]["partitions"] if before else []:
            run.require(
                digest["shard"] not in partition["shards"]
                or {replica["indexer"] for replica in partition["replicas"]}
                <= {replica["indexer"] for replica in digest["replicas"]},
                "replicas agree",
                lambda: f"{digest} lacks a replica of {partition}",
            )


def check_calm(run):
    """While only the layout changes, no get and no search fails."""
    for calm in run.events["calm"]:
        for read in run.events["browse"] + run.events["search"] + run.events["refresh"] + run.events["get"]:
            if calm["t0"] < read["t0"] and read["t1"] < calm["t1"]:
                run.counts["reads during a calm change"] += 1
                run.require(
                    read["status"] not in TRANSIENT,
                    "reads go on",
                    lambda: (
                        f"a {read['kind']} on {read['node']} from {read['t0']:.2f} to {read['t1']:.2f} got"
                        f" {read['status']}, {read['error']}"
                    ),
                )
