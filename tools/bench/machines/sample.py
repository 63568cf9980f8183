#!/usr/bin/env python3
"""Prints a line of JSON each second, until it is ended, for `table.py`.

Usage: sample.py machine   on each machine: the kernel's counters, and each kind of thread's
       sample.py cluster   on one: the status, and now and then the chains. It reads SHARDLOG_URL, _TOKEN and _CA
"""

import collections
import http.client
import json
import os
import pathlib
import re
import ssl
import sys
import time
import urllib.request

# A segment is listed for at least the retention.
CHAINS_EVERY_S = 10


def read(path):
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:
        return ""


def rows(path):
    return [line.replace(":", " ").split() for line in read(path).splitlines()]


def process_name(pid):
    """A node is known by its folder, a generator as such, and any other program by its own name."""
    words = read(f"/proc/{pid}/cmdline").split("\0")
    if "dev.shardlog.cli.Shardlog" in words:
        if "--config" in words:
            return pathlib.Path(words[words.index("--config") + 1]).parent.name
        return "generator" if "bench" in words else "other"
    return "other"


def thread_kind(process, name):
    if process == "other":
        return re.sub(r"[/\d].*", "", name)
    if name == f"{process}-main"[:15]:
        return "main"
    name = re.sub(r"[-#]?\d+|\W+$|^\W+", "", re.sub("@.*", "", name).replace(process[:15], "").lower())
    if re.match("c compiler", name):
        return "compilers"
    if re.match("gc thread|g |vm thread", name):
        return "collectors"
    return re.sub(r"\W+", "_", name) or "loop"


class Threads:
    """For each kind of thread, the ms since the last call: running, waiting for a core, and run by the busiest one."""

    def __init__(self):
        self.before = {}

    def __call__(self):
        now = {}
        kinds = collections.defaultdict(lambda: [0, 0, 0])
        for pid in filter(str.isdigit, os.listdir("/proc")):
            process = process_name(pid)
            for task in pathlib.Path("/proc", pid, "task").glob("*"):
                if fields := read(task / "schedstat").split():
                    now[task.name] = run, wait = int(fields[0]) // 10**6, int(fields[1]) // 10**6
                    ran, waited = self.before.get(task.name, (0, 0))
                    if run > ran or wait > waited:
                        kind = kinds[f"{process}/{thread_kind(process, read(task / 'comm').strip())}"]
                        kind[:] = kind[0] + run - ran, kind[1] + wait - waited, max(kind[2], run - ran)
        self.before = now
        return kinds


def machine():
    threads = Threads()
    threads()
    model = re.search(r"model name\s*: (.*)", read("/proc/cpuinfo"))
    yield {"cores": os.cpu_count(), "model": model[1] if model else ""}
    while True:
        tcp = dict(zip(*(row for row in rows("/proc/net/snmp") if row[0] == "Tcp")))
        yield {
            # user, nice, system, idle, iowait, irq, softirq, steal; in hundredths of a second
            "cpu": [int(ticks) for ticks in rows("/proc/stat")[0][1:9]],
            "pressure_us": {
                kind: [int(total) for total in re.findall(r"total=(\d+)", read(f"/proc/pressure/{kind}"))]
                for kind in ("cpu", "io", "memory")
            },
            # sectors read, sectors written, writes, their ms, busy ms
            "disks": {
                row[2]: [int(row[at]) for at in (5, 9, 7, 10, 12)] for row in rows("/proc/diskstats") if int(row[7])
            },
            # bytes and packets in, and out
            "links": {row[0]: [int(row[at]) for at in (1, 2, 9, 10)] for row in rows("/proc/net/dev")[2:]},
            "resent": int(tcp.get("RetransSegs", 0)),
            "dirty_kb": next(int(row[1]) for row in rows("/proc/meminfo") if row[0] == "Dirty"),
            "threads": threads(),
        }


def cluster():
    urls = collections.deque(os.environ["SHARDLOG_URL"].split(","))
    trust = ssl.create_default_context(cafile=os.environ.get("SHARDLOG_CA"))
    headers = {"Authorization": "Bearer " + os.environ["SHARDLOG_TOKEN"]}

    def get(path):
        with urllib.request.urlopen(
            urllib.request.Request(urls[0] + path, None, headers), None, 3, context=trust
        ) as got:
            return json.load(got)

    ended = set()
    chains_at = 0
    while True:
        try:
            sample = {"status": get("/_cluster/status")}
            if time.time() > chains_at + CHAINS_EVERY_S:
                chains_at = time.time()
                # Each segment that another follows, once: its shard, the next one's writer and backend, and its own.
                sample["ends"] = []
                for shard in get("/_log/shards?tails=false")["shards"]:
                    for old, new in zip(shard["segments"], shard["segments"][1:]):
                        if (shard["shard"], old["id"]) not in ended:
                            ended.add((shard["shard"], old["id"]))
                            sample["ends"].append(
                                {"shard": shard["shard"], "writer": shard.get("writer"), **old, "to": new["backend"]}
                            )
            yield sample
        except (OSError, ValueError, http.client.HTTPException) as failure:
            urls.rotate()
            yield {"failure": str(failure)}


def main(what):
    for sample in {"machine": machine, "cluster": cluster}[what]():
        print(json.dumps({"at": round(time.time(), 3), **sample}, separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main(*sys.argv[1:])
