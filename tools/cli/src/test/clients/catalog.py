"""Uses the official Python client as a retail team would. StockClientsTest runs it; see there for the protocol."""

import os
import select
import sys

from opensearchpy import ConflictError, NotFoundError, OpenSearch, helpers

BATCH = 200
client = OpenSearch([sys.argv[1]], http_auth=("python", os.environ["SHARDLOG_TOKEN"]), http_compress=True, timeout=90)

assert client.ping() and client.info()["version"]["number"]
client.indices.create(
    "python-1", {"mappings": {"properties": {"title": {"type": "text"}, "brand": {"type": "keyword"}}}}
)
client.indices.put_alias("python-1", "python")

loaded = 0
while not select.select([sys.stdin], [], [], 0)[0]:
    rows = ({"_index": "python", "title": f"steel kettle {n}", "brand": f"b{n % 2}"} for n in range(BATCH))
    loaded += helpers.bulk(client, rows, refresh="wait_for")[0]
    found = client.search(
        {"query": {"match": {"title": "kettle"}}, "aggs": {"brands": {"terms": {"field": "brand"}}}}, "python"
    )
    assert [bucket["doc_count"] for bucket in found["aggregations"]["brands"]["buckets"]] == [loaded // 2] * 2, found
    print("round", flush=True)

first = client.index("python", {"stock": 1}, id="a/b")
assert client.update("python", "a/b", {"doc": {"stock": 2}})["result"] == "updated"
try:
    client.delete("python", "a/b", if_seq_no=first["_seq_no"], if_primary_term=first["_primary_term"])
    raise AssertionError("a stale delete went through")
except ConflictError:
    assert client.get("python", "a/b")["_source"] == {"stock": 2}
client.indices.delete("python-1")
assert not client.indices.exists("python")
try:
    client.count(index="python")
    raise AssertionError("a deleted index was counted")
except NotFoundError as error:
    assert error.error == "index_not_found_exception"

# Each of these deletions is refused once, as a possible late copy, and the client sends it again.
for _ in range(3):
    client.indices.create("python-1")
    client.indices.delete("python-1")
