#!/usr/bin/env python3
"""Records the folder of a small cluster, and what that cluster answered, for UpgradeTest.

    releases.py LAUNCHER VERSION PORT      such as: releases.py ../old/shardlog 0.2.0 10950

Run it once for each release, with that release's launcher and ports that no other has.
The nodes are killed, so their files end as after a crash.
"""

import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path

launcher, version, port = sys.argv[1:]
home = Path(tempfile.mkdtemp(prefix="release-"))
folder = home / "cluster"


def run(*words):
    subprocess.run([launcher, *words, "--dir", folder], check=True)


def call(method, path, body=None):
    text = body if isinstance(body, str) or body is None else json.dumps(body, separators=(",", ":"))
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}{path}",
        text and text.encode(),
        method=method,
        headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
    )
    with urllib.request.urlopen(request) as answer:
        return json.load(answer)


def append(sequence):
    writes = [
        {"op": "upsert", "id": f"p{sequence}-{n}", "doc": {"title": f"oak desk {n}", "price": n + 0.5, "stock": n}}
        for n in range(12)
    ]
    writes += [
        {"op": "add", "id": "p1-0", "doc": {"stock": 1}},
        {"op": "set", "id": "p1-1", "doc": {"price": sequence}},
        {"op": "delete", "id": f"p{sequence}-11"},
        {"op": "upsert", "id": "rejected", "doc": {"stock": "many"}},
    ]
    request = {"producer": producer, "sequence": sequence, "writes": writes}
    return {
        "method": "POST",
        "path": "/products/_append",
        "body": request,
        "answer": call("POST", "/products/_append", request),
    }


def await_snapshots():
    while any(each["indexer"] and each["lag"] for each in call("GET", "/_log/consumers")["consumers"]):
        time.sleep(1)


run("up", "--port", port, "--shards", "2", "--writers", "1", "--retention", "800000h")
try:
    cluster = json.loads((folder / "cluster.json").read_text())
    token = cluster["token"]
    reader = call("PUT", "/_tokens/storefront", {"rights": ["read"]})["token"]
    call("PUT", "/_log/consumers/warehouse")
    call("PUT", "/products", {"mappings": {"properties": {"stock": {"type": "integer"}}}})
    call("PUT", "/products/_alias/shop")
    call("PUT", "/gone/_doc/1", {"title": "deleted with its index"})
    call("DELETE", "/gone")
    producer = call("POST", "/_log/producers")["producer"]
    append(1)
    run("switch", "--to", "objects")
    append(2)
    call("POST", "/products/_update/p1-2", {"doc": {"tags": ["sale"]}})
    call("POST", "/_log/consumers/warehouse/_commit", {"positions": {"0": 3}})
    await_snapshots()
    run("switch", "--to", "brokers", "--shards", "0")
    expected = [append(3)]
    call("POST", "/_refresh")
    search = {
        "size": 100,
        "sort": ["stock", "price", "_id"],
        "version": True,
        "query": {"match": {"title": "oak"}},
        "aggs": {"stock": {"sum": {"field": "stock"}}},
    }
    reads = [
        ("POST", "/shop/_search?filter_path=hits,aggregations", search),
        ("GET", "/_mapping", None),
        ("GET", "/_alias", None),
        ("GET", "/shop/_doc/p1-0", None),
        ("GET", "/_log/history", None),
    ]
    expected += [
        {"method": method, "path": path, "body": body, "answer": call(method, path, body)}
        for method, path, body in reads
    ]
    for shard in range(2):
        start = 0
        while records := call("GET", path := f"/_log/shards/{shard}/records?from={start}")["records"]:
            expected.append(
                {
                    "method": "GET",
                    "path": f"{path}&limit={len(records)}&filter_path=records",
                    "answer": {"records": records},
                }
            )
            start += len(records)
finally:
    for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
        os.kill(node["pid"], signal.SIGKILL)
time.sleep(1)

for node in cluster["nodes"]:
    node.pop("pid")
(folder / "cluster.json").write_text(json.dumps(cluster).replace(str(folder), "FOLDER"))
(folder / "expected.json").write_text(json.dumps({"reader": reader, "exchanges": expected}))
with tarfile.open(Path(__file__).parent / "resources" / "releases" / f"{version}.tar.gz", "w:gz") as archive:
    for file in sorted(folder.rglob("*")):
        name = file.relative_to(folder)
        if file.is_file() and (name.suffix != ".log" or name.name == "metadata.log"):
            archive.add(file, name)
subprocess.run(["rm", "-rf", home], check=True)
