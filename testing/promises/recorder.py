"""The record of a run, and the HTTP client that feeds it. Times are seconds on the recorder's monotonic clock."""

import gzip
import http.client
import json
import random
import threading
import time

NOT_SENT, NO_ANSWER = -1, 0
TRANSIENT = (NOT_SENT, NO_ANSWER, 429, 503)
EPOCH = time.monotonic()


def now():
    return time.monotonic() - EPOCH


class History:
    def __init__(self):
        self.events = []

    def add(self, kind, **fields):
        event = {"kind": kind, "t": now(), **fields}
        self.events.append(event)
        return event

    def save(self, path):
        with gzip.open(path, "wt", compresslevel=6) as out:
            out.writelines(json.dumps(event) + "\n" for event in self.events)


def load(path):
    with gzip.open(path, "rt") as lines:
        return [json.loads(line) for line in lines]


def body_of(reply):
    if reply.getheader("Content-Type") == "application/x-ndjson":
        return {"lines": [json.loads(line) for line in reply.read().splitlines()]}
    return json.loads(reply.read() or "{}")


class Api:
    """Makes single attempts. It never resends by itself."""

    def __init__(self, cluster):
        self.cluster, self.local = cluster, threading.local()

    def attempt(self, method, path, body=None, node=None, headers=None, timeout=4):
        node = node or random.choice(self.cluster.gateways())
        connections = self.local.__dict__.setdefault("connections", {})
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        result = {"node": node.name, "t0": now(), "status": NOT_SENT, "body": {}, "previous": node.runs_previous}
        process, connection = connections.pop(node.name, (None, None))
        try:
            if process is not node.process or connection is None or connection.sock is None:
                process, connection = node.process, self.cluster.connection_to(node, timeout)
                connection.connect()
            connection.sock.settimeout(timeout)
            result["status"] = NO_ANSWER
            connection.request(
                method,
                path,
                payload,
                {
                    "Authorization": "Bearer " + self.cluster.token,
                    "Content-Type": "application/json",
                    **(headers or {}),
                },
            )
            reply = connection.getresponse()
            result["body"], result["status"] = body_of(reply), reply.status
            result["lag_millis"] = reply.getheader("Shardlog-Lag-Millis")
            connections[node.name] = process, connection
        except (OSError, http.client.HTTPException) as error:
            result["body"] = {"error": {"type": type(error).__name__}}
            if connection:
                connection.close()
        result["t1"] = now()
        return result

    def insist(self, method, path, body=None, within=60, **options):
        """Repeats a harmless request until its answer is final or the time is up, and returns the last attempt."""
        deadline = now() + within
        while True:
            result = self.attempt(method, path, body, **options)
            if result["status"] not in TRANSIENT or now() > deadline:
                return result
            time.sleep(0.05)
