"""Single operations of a client. Each records what it sent and what came back, and judges nothing.

Every document carries a number `u` that is used once, by which the checker finds it in the log.
"""

import itertools
import json
import random
import re
import threading
import time
from urllib.parse import urlencode

from recorder import NO_ANSWER, NOT_SENT, TRANSIENT, now

# The indexes that are replayed: appends, document writes, external versions, and appends that are often rejected.
KEYS = {"a": 60, "d": 16, "e": 8, "r": 8}
MAPPING = {"mappings": {"properties": {"u": {"type": "long"}, "n": {"type": "long"}}}}


def error_of(result):
    error = result["body"].get("error")
    return f"{error.get('type')}: {error.get('reason', '')}"[:200] if isinstance(error, dict) else error


def brief(result, **more):
    return {key: result[key] for key in ("node", "t0", "t1", "status", "previous")} | {"error": error_of(result)} | more


def with_pad(doc):
    """A large document is sent in full, and recorded with only the length of its padding."""
    return doc | {"pad": "x" * doc["pad"]} if doc and "pad" in doc else doc


def without_pad(doc):
    return doc | {"pad": len(doc["pad"])} if "pad" in doc and doc["pad"] == "x" * len(doc["pad"]) else doc


def body_of(action):
    return {"doc": action["doc"]} if action["verb"] == "update" else action["doc"]


def query_of(parameters):
    return "?" + urlencode(parameters) if parameters else ""


def item_of(status, body):
    kept = {key: body[key] for key in ("_index", "_id", "_version", "_seq_no", "result") if key in body}
    if "error" in body:
        kept["error"] = body["error"].get("type")
        if durable := re.search(r"durable at position (\d+) of shard (\d+)", body["error"].get("reason", "")):
            kept["durable"] = [int(durable[2]), int(durable[1])]
    return kept | {"status": status}


class Clients:
    def __init__(self, api, history):
        self.api, self.history, self.shards = api, history, api.cluster.shards
        self.unique = itertools.count(1)
        self.stopping, self.abandoning, self.readers_stopping = threading.Event(), threading.Event(), threading.Event()
        self.switching = threading.Event()
        self.writers, self.readers = [], []
        self.positions = {name: [0] * self.shards for name in ("main", "laggard")}
        self.seq_nos, self.to_resend, self.transient_ids = {}, [], []
        self.revoked, self.doubtful_consumers = [], []

    def producer(self, node=None):
        return self.api.insist("POST", "/_log/producers", node=node)["body"].get("producer")

    def new_append(self, producer, sequence, index, writes):
        return self.history.add("append", producer=producer, sequence=sequence, index=index, writes=writes, tries=[])

    def try_append(self, op, node=None):
        body = {
            "producer": op["producer"],
            "sequence": op["sequence"],
            "writes": [write | {"doc": with_pad(write.get("doc"))} for write in op["writes"]],
        }
        result = self.api.attempt("POST", f"/{op['index']}/_append", body, node=node)
        op["tries"].append(tried := brief(result, acks=result["body"].get("acks")))
        return tried

    def finish_append(self, op):
        while (tried := self.try_append(op))["status"] in TRANSIENT and not self.abandoning.is_set():
            time.sleep(0.03)
        return tried

    def new_write(self, actions, keyed, timeout_ms=None, refresh=False):
        """An action has `verb`, `index`, `id`, `doc` and `options`."""
        key = f"key-{next(self.unique)}" if keyed else None
        return self.history.add("write", key=key, timeout_ms=timeout_ms, refresh=refresh, actions=actions, tries=[])

    def action(self, verb, index, id_, **options):
        doc = None if verb == "delete" else {"u": next(self.unique), f"f{random.randrange(3)}": random.randrange(100)}
        return {"verb": verb, "index": index, "id": id_, "doc": doc, "options": options}

    def try_write(self, op, node=None):
        headers = {"Idempotency-Key": op["key"]} if op["key"] else {}
        query = {"timeout": f"{op['timeout_ms']}ms"} if op["timeout_ms"] else {}
        query |= {"refresh": "true"} if op["refresh"] else {}
        options = {"node": node, "headers": headers, "timeout": 4 if op["key"] else 10}
        if len(op["actions"]) == 1:
            action = op["actions"][0]
            method, word = {
                "index": ("POST", "_doc"),
                "create": ("PUT", "_create"),
                "update": ("POST", "_update"),
                "delete": ("DELETE", "_doc"),
            }[action["verb"]]
            path = "/".join(filter(None, [action["index"], word, action["id"]]))
            result = self.api.attempt(
                method, f"/{path}{query_of(action['options'] | query)}", body_of(action), **options
            )
            items = [item_of(result["status"], result["body"])]
        else:
            lines = []
            for action in op["actions"]:
                lines.append({action["verb"]: {"_index": action["index"], "_id": action["id"], **action["options"]}})
                lines += [body_of(action)] if action["doc"] else []
            bulk = "".join(json.dumps(line) + "\n" for line in lines).encode()
            result = self.api.attempt("POST", "/_bulk" + query_of(query), bulk, **options)
            answers = [next(iter(item.values())) for item in result["body"].get("items", [])]
            items = [item_of(answer["status"], answer) for answer in answers] or [
                item_of(result["status"], result["body"])
            ] * len(op["actions"])
        op["tries"].append(brief(result, items=items))
        return items

    def finish_write(self, op, within=20):
        """Resends only what has a key, or what never left."""
        while True:
            items = self.try_write(op)
            again = items[0]["status"] == NOT_SENT or (op["key"] and any(item["status"] in TRANSIENT for item in items))
            if not again or self.stopping.is_set() or now() > op["t"] + within:
                return items
            time.sleep(0.03)

    def resend(self, op):
        if op["kind"] == "append":
            self.try_append(op)
        elif now() - op["t"] < 240:
            self.try_write(op)

    def resend_one(self):
        if self.to_resend:
            self.resend(self.to_resend.pop(random.randrange(len(self.to_resend))))

    def get(self, index, id_, node=None):
        result = self.api.attempt("GET", f"/{index}/_doc/{id_}", node=node)
        return self._note_get(index, id_, result, result["body"])

    def mget(self, index, ids):
        result = self.api.attempt("POST", f"/{index}/_mget", {"ids": ids})
        self.note_status(result, 200, "true answers", "an _mget")
        gets = [self._note_get(index, id_, result, doc) for id_, doc in zip(ids, result["body"].get("docs", []))]
        self.history.add("mget", **brief(result, indexes=[get["real_index"] for get in gets]))

    def _note_get(self, index, id_, result, body):
        state = [body["_version"], body["_seq_no"], body["_source"]] if body.get("found") else None
        return self.history.add("get", index=index, id=id_, **brief(result, state=state, real_index=body.get("_index")))

    def search(self, index):
        refresh = self.api.attempt("POST", f"/{index}/_refresh")
        return self._search(index, refresh["t0"]) if refresh["status"] == 200 else None

    def write_and_search(self, action):
        """With `refresh` on the write, only its own document has to be fresh."""
        op = self.new_write([action], keyed=False, refresh=True)
        item = self.try_write(op)[0]
        if item["status"] in (200, 201):
            self._search(action["index"], None, {action["id"]: item["_seq_no"]})

    def _search(self, index, refreshed_at, written=None):
        result = self.api.attempt("POST", f"/{index}/_search", {"size": 500})
        return self._note_search(index, result, refreshed_at, written)

    def search_unrefreshed(self, index, max_staleness_s):
        """The answer must be as fresh as was asked, and as its header says."""
        bound = {} if max_staleness_s is None else {"max_staleness": f"{max_staleness_s}s"}
        result = self.api.attempt("POST", f"/{index}/_search{query_of(bound)}", {"size": 500})
        age = int(result["lag_millis"]) / 1000 if result["status"] == 200 else 0
        self._note_search(index, result, result["t0"] - (min(age, max_staleness_s) if bound else age), bound=bound)

    def scroll(self, index):
        """Its pages, from any nodes, are judged as one search that ended with the first of them."""
        refresh = self.api.attempt("POST", f"/{index}/_refresh")
        if refresh["status"] != 200:
            return
        body = {"size": 10, "sort": [random.choice(["_doc", "n", "u"])]}
        first = page = self.api.attempt("POST", f"/{index}/_search?scroll=20s", body)
        hits = []
        while page["status"] == 200 and page["body"]["hits"]["hits"] and len(hits) <= KEYS[index]:
            hits += page["body"]["hits"]["hits"]
            time.sleep(0.1)
            following = {"scroll_id": page["body"]["_scroll_id"], "scroll": "20s"}
            for _ in range(5):
                if (page := self.api.attempt("POST", "/_search/scroll", following))["status"] not in (NOT_SENT, 503):
                    break
        if "search_context_missing" not in (error_of(page) or ""):
            self.note_status(page, 200, "true answers", "a page of a scroll")
        if page["status"] == 200:
            ids, total = [hit["_id"] for hit in hits], first["body"]["hits"]["total"]["value"]
            held = len(ids) == len(set(ids)) == total
            self.history.add("expect", held=held, promise="pages are right", what=f"a scroll of {total} gave {ids}")
            self._note_search(index, first | {"body": {"hits": {"hits": hits}}}, refresh["t0"], scroll=body)

    def point_in_time(self, index):
        """Whenever and wherever it is searched, it has the same hits: those of its opening."""
        refresh = self.api.attempt("POST", f"/{index}/_refresh")
        opened = self.api.attempt("POST", f"/{index}/_search/point_in_time?keep_alive=20s")
        if refresh["status"] != 200 or opened["status"] != 200:
            return
        views = []
        for _ in range(3):
            time.sleep(0.5)
            page = self.api.attempt("POST", "/_search", {"size": 500, "pit": {"id": opened["body"]["pit_id"]}})
            if "search_context_missing" not in (error_of(page) or ""):
                self.note_status(page, 200, "true answers", "a search of a point in time")
            if page["status"] == 200:
                views.append(self._note_search(index, opened | {"body": page["body"]}, refresh["t0"], pit=True)["hits"])
        held = all(view == views[0] for view in views)
        self.history.add("expect", held=held, promise="pages are right", what=f"a point in time of {opened['t0']:.1f}")

    def _note_search(self, index, result, refreshed_at, written=None, **asked):
        hits = {hit["_id"]: hit["_source"] for hit in result["body"].get("hits", {}).get("hits", [])}
        return self.history.add(
            "search",
            index=index,
            refreshed_at=refreshed_at,
            written=written or {},
            **brief(result, hits=hits, **asked),
        )

    def read(self, reader, shard, start, wait="0s", limit=2000, registration=None):
        result = self.api.attempt("GET", f"/_log/shards/{shard}/records?from={start}&wait={wait}&limit={limit}")
        records = [
            record | {"doc": without_pad(record["doc"])} if "doc" in record else record
            for record in result["body"].get("records", [])
        ]
        if records or result["status"] not in (200, *TRANSIENT):
            self.history.add(
                "read",
                reader=reader,
                registered=registration,
                shard=shard,
                start=start,
                **brief(result, records=records),
            )
        if result["status"] != 200:
            time.sleep(0.05)
        return result["body"].get("next", start)

    def chains(self):
        result = self.api.attempt("GET", "/_log/shards")
        if result["status"] == 200:
            return self.history.add(
                "chains", **brief(result, shards=result["body"]["shards"], order=result["body"]["order_version"])
            )
        return None

    def health(self):
        result = self.api.attempt("GET", "/_cluster/health", timeout=3)
        if result["status"] == 200:
            body = result["body"]
            told = {"colour": body["status"], "reasons": body["reasons"], "mirror_lag": body.get("mirror_lag_millis")}
            return self.history.add("health", **brief(result, **told))
        return None

    def layout(self, wanted=None):
        """`wanted` has the numbers that were set, if the change has ended."""
        result = self.api.attempt("GET", "/_cluster/status")
        if layout := result["body"].get("layout"):
            return self.history.add("layout", partitions=layout["partitions"], next=layout["next"], wanted=wanted)
        return None

    def commit(self, name):
        positions = dict(enumerate(self.positions[name]))
        self.history.add("commit", reader=name, positions=list(positions.values()))
        result = self.api.attempt("POST", f"/_log/consumers/{name}/_commit", {"positions": positions})
        if result["status"] not in (200, *TRANSIENT):
            self.history.add("surprise", what=f"a commit of what {name} had read", **brief(result))

    def switch(self, to, **options):
        plans = self.api.attempt("GET", "/_log/switch")
        if plans["status"] != 200:
            return False
        order = {"to": to, "if_version": plans["body"]["order_version"], "force": True, **options}
        result = self.api.attempt("POST", "/_log/switch", order, timeout=8)
        self.history.add("switch", order=order, **brief(result, version=result["body"].get("order_version")))
        return result["status"] == 202

    def rejections(self, index=None, limit=1000):
        """Lists every page. Returns the last answer's status."""
        query, listed, first = {"limit": limit} | ({"index": index} if index else {}), [], None
        while (page := self.api.attempt("GET", "/_log/rejections" + query_of(query)))["status"] == 200:
            first = first or page
            listed += page["body"]["rejections"]
            if "next" not in page["body"]:
                self.history.add(
                    "rejections",
                    index=index,
                    t0=first["t0"],
                    t1=page["t1"],
                    total=first["body"]["total"],
                    listed=listed,
                )
                break
            query["from"] = page["body"]["next"]
        self.note_status(page, 200, "true answers", "a page of rejections")
        return page["status"]

    def act(self, line, method, path, body=None, **options):
        """Gives an order once, for which the cluster's history must get `line`."""
        act = self.history.add("act", line=line, t0=now(), t1=None, status=NO_ANSWER, previous=False)
        result = self.api.attempt(method, path, body, **options)
        act.update(brief(result))
        return result

    def audit(self):
        result = self.api.attempt("GET", "/_log/history")
        if result["status"] == 200:
            return self.history.add("audit", **brief(result, lines=result["body"]["history"]))
        return None

    def note_status(self, result, expected, promise, what):
        """Records an answer that may have only one status, unless it is transient."""
        self.history.add("status", expected=expected, promise=promise, what=what, **brief(result))

    def settle(self, attempt):
        """Repeats an attempt until its answer is final. A job calls it with `yield from`."""
        while (result := attempt())["status"] in TRANSIENT:
            yield 0.1
        return result
