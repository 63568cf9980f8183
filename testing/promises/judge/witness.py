"""Matches the log that consumers read with the writes that were sent.

It must hold each once, and agree with real time.
"""

import base64
import struct
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from math import inf

from recorder import NOT_SENT, TRANSIENT

KEY_LIFETIME = 300
LOGGED_AS = {"index": "upsert", "create": "upsert", "update": "set", "delete": "delete"}


@dataclass(eq=False)
class Sent:
    """One write of a request. `done` is when its sender first knew that it was in the log."""

    request: dict
    op: str
    index: str
    id: str
    doc: dict
    verb: str = None
    options: dict = field(default_factory=dict)
    invoked: float = 0
    done: float = inf
    answer: dict = None
    may_be_logged: bool = True
    place: tuple = None

    def __repr__(self):
        what = f"{self.verb or self.op} {self.index}/{self.id} {self.doc or ''} {self.options or ''}"
        return f"{what} sent at {self.invoked:.2f}"


def is_replayed(index):
    """The indexes whose every state the log decides. Those named x0, x1 and so on are the alias's."""
    return index in ("a", "d", "e", "r", "s") or (index or "").startswith("x")


def generation_of(index):
    return int(index[1:])


def is_outcome(item):
    return (
        item["status"] in (200, 201)
        or item.get("result") == "not_found"
        or item.get("error") in ("version_conflict_engine_exception", "document_missing_exception")
    )


def is_explained(sent, item):
    """Whether a document write may get this answer in place of an outcome."""
    if item["status"] == 500:
        return not sent.request["key"] and item.get("error") == "outcome_unknown_exception"
    if (
        sent.index == "alias"
        and sent.request["tries"][0]["previous"]
        and item.get("error") == "idempotency_conflict_exception"
    ):
        return True
    return item["status"] in TRANSIENT or (sent.index == "t" and item.get("error") == "index_not_found_exception")


def refusals(request, tried):
    """The statuses which say that a document write is not in the log, and never will be."""
    return (NOT_SENT, 429) if request["key"] or tried["previous"] else (NOT_SENT, 429, 503)


def options_in(record):
    """A delete has no document to know it by, so one whose answer names no position is matched by its conditions."""
    raw = base64.b64decode(record["conditions_base64"])
    number = struct.unpack(">q", raw[2:10])[0] if len(raw) > 2 else None
    return {
        0: {},
        2: {"if_seq_no": number, "if_primary_term": 1},
        3: {"version": number, "version_type": "external"},
        4: {"version": number, "version_type": "external_gte"},
    }[raw[0]]


class Witness:
    """A run's history with its log pieced together, and the promises that it has been found to break."""

    def __init__(self, events):
        self.events = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.broken, self.notes, self.counts, self.waits = defaultdict(list), defaultdict(list), Counter(), []
        self.log = defaultdict(dict)  # shard -> position -> record
        self.seen = {}  # place -> when a client first saw it
        self.sent, self.owner = [], {}  # place -> Sent
        self.shard_of = {}
        self.skipped = {}  # place -> the microseconds that a takeover just before it left out of the running time
        self.timelines = defaultdict(list)  # (index, id) -> [(place, state)]
        self.rejected, self.slowest, self.switch_waits = set(), 0, (0, 0)
        starts = [event for event in self.events["node"] if event["state"] == "started"]
        self.upgraded_at = min((event["t"] for event in starts if not event["previous"]), default=inf)
        self.read_log()
        self.collect_appends()
        self.collect_writes()
        self.match_log()
        self.check_order()

    def require(self, holds, promise, message):
        if not holds:
            self.broken[promise].append(message() if callable(message) else message)

    def faults_during(self, t0, t1):
        return [fault["name"] for fault in self.events["fault"] if fault["t"] < t1 and t0 < fault.get("t1", inf)]

    def read_log(self):
        def content(record):
            return {key: value for key, value in record.items() if key not in ("segment", "backend")}

        def is_copy(record):
            return record["segment"].split("-")[1] == "0"

        def origin(record):
            if record["backend"] == "objects" and record["segment"].endswith("-archived"):
                return record["segment"].removesuffix("-archived"), "brokers"
            return record["segment"], record["backend"]

        for read in self.events["read"]:
            shard = read["shard"]
            self.require(
                read["status"] == 200 or (read["status"] == 410 and not read["registered"]),
                "cleanup waits",
                lambda: f"{read['reader']} got {read['status']} at {shard}:{read['start']}: {read['error']}",
            )
            for expected, record in enumerate(read["records"], read["start"]):
                self.counts["records read"] += 1
                place = shard, record["position"]
                self.require(
                    record["position"] == expected, "one order", f"{read['reader']} skipped {shard}:{expected}"
                )
                first = self.log[shard].setdefault(record["position"], record)
                self.seen[place] = min(self.seen.get(place, inf), read["t1"])
                if first != record:
                    self.require(
                        content(first) == content(record), "one order", f"{place} read as {first} and as {record}"
                    )
                    self.require(
                        is_copy(first) or is_copy(record) or origin(first) == origin(record),
                        "one backend",
                        f"{place} read as {first} and as {record}",
                    )
        for shard, records in self.log.items():
            ordered = self.log[shard] = dict(sorted(records.items()))
            self.require(len(ordered) == max(ordered) + 1, "one order", f"shard {shard} has a gap")
            for before, record in zip(ordered.values(), list(ordered.values())[1:]):
                self.counts["joins between backends"] += before["backend"] != record["backend"]
                self.require(
                    before["timestamp"] <= record["timestamp"],
                    "timestamps never fall",
                    lambda: f"shard {shard}: {before}, {record}",
                )
            for record in ordered.values():
                known = self.shard_of.setdefault((record["index"], record["id"]), shard)
                self.require(known == shard, "one order", lambda: f"{record} is in shards {known} and {shard}")

    def record_at(self, place):
        return self.log.get(place[0], {}).get(place[1])

    def collect_appends(self):
        for request in self.events["append"]:
            tries = request["tries"]
            if not tries:
                continue
            acked = [tried for tried in tries if tried["status"] == 200]
            for tried in tries:
                self.require(
                    tried["status"] in (200, 410, *TRANSIENT),
                    "resends get the same answer",
                    lambda: f"{tried} to {request}",
                )
                if tried["status"] == 410:
                    self.notes["producers that expired"].append(
                        f"at {tried['t1']:.1f}, first used at {tries[0]['t0']:.1f}"
                    )
            for again in acked[1:]:
                self.counts["repeated answers"] += 1
                self.require(
                    again["acks"] == acked[0]["acks"],
                    "resends get the same answer",
                    lambda: f"{acked[0]} and then {again}",
                )
            for n, write in enumerate(request["writes"]):
                sent = Sent(
                    request, write["op"], request["index"], write["id"], write.get("doc"), invoked=tries[0]["t0"]
                )
                if acked:
                    self.counts["appended writes acknowledged"] += 1
                    sent.answer, sent.done = acked[0]["acks"][n], acked[0]["t1"]
                    self.assign(sent, (sent.answer["shard"], sent.answer["position"]))
                self.sent.append(sent)

    def is_ownerless(self, request, tried, item):
        """Whether this is the 500, with nothing logged, for a key that 0.6.0 may have taken from a revoked token."""
        refused = (
            request["key"]
            and (item["status"], item.get("error")) == (500, "outcome_unknown_exception")
            and not tried["previous"]
            and tried["t0"] < self.upgraded_at + KEY_LIFETIME
            and any(earlier["previous"] and earlier["status"] != NOT_SENT for earlier in request["tries"])
            and any(
                act["line"].startswith("revoked")
                and act["t0"] < tried["t1"]
                and (act["t1"] or inf) > request["tries"][0]["t0"] - KEY_LIFETIME
                for act in self.events["act"]
            )
        )
        self.counts["keys from before the upgrade that got a 500"] += bool(refused)
        return refused

    def collect_writes(self):
        for request in self.events["write"]:
            for n, action in enumerate(request["actions"] if request["tries"] else []):
                items = [(tried, tried["items"][n]) for tried in request["tries"]]
                sent = Sent(
                    request,
                    LOGGED_AS[action["verb"]],
                    action["index"],
                    action["id"],
                    action["doc"],
                    action["verb"],
                    action["options"],
                    invoked=items[0][0]["t0"],
                )
                items = [(tried, item) for tried, item in items if not self.is_ownerless(request, tried, item)]
                sent.may_be_logged = any(item["status"] not in refusals(request, tried) for tried, item in items)
                for tried, item in items:
                    if is_outcome(item) and sent.answer is None:
                        sent.answer, sent.done = item, tried["t1"]
                    elif is_outcome(item):
                        self.counts["repeated answers"] += 1
                        same = all(item.get(key) == sent.answer.get(key) for key in item.keys() | sent.answer.keys())
                        self.require(
                            same,
                            "idempotency keys",
                            lambda: f"{sent}: {sent.answer}, and {tried['t0'] - sent.invoked:.1f} s later {item}",
                        )
                    else:
                        self.require(is_explained(sent, item), "true answers", lambda: f"{sent}: {item} in {tried}")
                self.counts["document writes answered" if sent.answer else "document writes of unknown outcome"] += 1
                if "_seq_no" in (sent.answer or {}):
                    self.assign(
                        sent, (self.shard_of.get((sent.answer["_index"], sent.answer["_id"])), sent.answer["_seq_no"])
                    )
                for place in {tuple(item["durable"]) for _, item in items if "durable" in item} - {sent.place}:
                    self.assign(sent, place)
                self.sent.append(sent)

    def assign(self, sent, place):
        record = self.record_at(place)
        fits = (
            record
            and (record["op"], record.get("doc")) == (sent.op, sent.doc)
            and sent.id in (None, record["id"])
            and (sent.index in ("alias", record["index"]))
            and (sent.answer or {}).get("timestamp", record["timestamp"]) == record["timestamp"]
        )
        self.require(
            fits, "acknowledged means saved", lambda: f"{sent} was answered {sent.answer}, but {place} holds {record}"
        )
        if fits:
            self.require(
                place not in self.owner, "exactly once", lambda: f"{place} went to {sent} and to {self.owner[place]}"
            )
            self.require(
                sent.place in (None, place), "exactly once", lambda: f"{sent} lies at {sent.place} and at {place}"
            )
            self.owner[place], sent.place = sent, place

    def match_log(self):
        by_number = {sent.doc["u"]: sent for sent in self.sent if sent.doc}
        loose = defaultdict(list)
        for shard, records in self.log.items():
            for position, record in records.items():
                place = shard, position
                if place in self.owner or record["op"] in ("drop", "claim"):
                    continue
                if record["op"] == "delete":
                    options = options_in(record) if "conditions_base64" in record else None
                    loose[record["index"], record["id"], str(options)].append((place, options))
                    continue
                sent = by_number.get(record["doc"].get("u"))
                self.require(
                    sent and sent.may_be_logged,
                    "exactly once",
                    lambda: (
                        f"{place} holds {record}, which was "
                        + (f"refused: {sent.request['tries']}" if sent else "never sent")
                    ),
                )
                if sent and sent.place:
                    self.require(
                        False,
                        "idempotency keys" if sent.request.get("key") else "exactly once",
                        f"{sent} is logged at {sent.place} and at {place}",
                    )
                    self.owner[place] = replace(sent, place=place, answer=None, done=inf)
                elif sent:
                    self.assign(sent, place)
        self.match_deletes(loose)
        for sent in self.sent:
            if sent.answer and sent.doc and sent.verb and "_seq_no" not in sent.answer:
                self.require(
                    sent.place,
                    "acknowledged means saved",
                    lambda: f"{sent} was answered {sent.answer}, and is not in the log",
                )

    def match_deletes(self, loose):
        candidates, resent_with_key = defaultdict(list), set()
        for sent in (sent for sent in self.sent if sent.op == "delete"):
            key = sent.index, sent.id, str(sent.options if sent.verb else None)
            if not sent.place and sent.may_be_logged:
                candidates[key].append(sent)
            if sent.request.get("key") and len(sent.request["tries"]) > 1:
                resent_with_key.add(key)
        for key in loose.keys() | candidates.keys():
            found, sents = loose[key], candidates[key]
            self.require(
                len(found) <= len(sents),
                "idempotency keys" if key in resent_with_key else "exactly once",
                f"deletes of {key}: {len(sents)} unplaced were sent, and the log has {found}",
            )
            self.require(
                len(found) >= sum(bool(sent.answer) for sent in sents),
                "acknowledged means saved",
                f"{sents}, but only {found}",
            )
            for place, options in found:
                self.owner[place] = (
                    sents[0]
                    if len(found) == len(sents) == 1
                    else Sent(
                        {},
                        "delete",
                        *key[:2],
                        None,
                        options is not None and "delete",
                        options or {},
                        min((s.invoked for s in sents), default=0),
                    )
                )
                self.owner[place].place = place

    def indexes_met(self):
        """For each request through the alias, the indexes that it was logged in, oldest first."""
        met = defaultdict(set)
        for sent in self.sent:
            if sent.index == "alias" and sent.place:
                met[id(sent.request)].add(self.record_at(sent.place)["index"])
        return {request: sorted(indexes, key=generation_of) for request, indexes in met.items()}

    def check_order(self):
        for get in self.events["get"]:
            if get["state"] and is_replayed(get["real_index"]):
                place = self.shard_of.get((get["real_index"], get["id"])), get["state"][1]
                self.seen[place] = min(self.seen.get(place, inf), get["t1"])
        self.known_by = {}  # place -> when some client knew of it, or of a later position
        for shard, records in self.log.items():
            earliest = inf
            for position in reversed(records):
                sent = self.owner.get((shard, position))
                earliest = self.known_by[shard, position] = min(
                    earliest, self.seen[shard, position], sent.done if sent else inf
                )
                self.require(
                    not sent or sent.invoked <= earliest,
                    "one order",
                    lambda: f"{sent} lies at {shard}:{position}, before what was known at {earliest:.2f}",
                )
        parts, met = defaultdict(list), self.indexes_met()
        for sent in self.sent:
            if not sent.verb and sent.doc:
                index = (
                    self.record_at(sent.place)["index"] if sent.place else met.get(id(sent.request), [sent.index])[0]
                )
                parts[id(sent.request), index, self.shard_of.get((index, sent.id))].append(sent)
            elif sent.verb and sent.id and sent.place:
                parts[id(sent.request), sent.index, sent.id].append(sent)
        for part in parts.values():
            places = [sent.place for sent in part]
            self.require(
                not any(places) or (all(places) and places == sorted(places)),
                "one order",
                lambda: f"{part} lie at {places}",
            )
