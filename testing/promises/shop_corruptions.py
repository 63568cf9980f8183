"""Ways to doctor the shop's searches, the layout and the writes to every shard."""

from shop import CHANGING, PRODUCTS


def events_of(events, kind, fits=lambda event: True):
    return [event for event in events if event["kind"] == kind and fits(event)]


def a_search(events, fits=lambda search: True):
    """One from the middle of the load, when writes race with it."""
    end = events_of(events, "count")[0]["t"]
    found = events_of(events, "browse", lambda e: e["status"] == 200 and e["t"] < end - 10 and fits(e))
    return found[len(found) // 2]


def is_top(search):
    return search["order"] and len(search["hits"]) == search["size"] > 0


def is_whole(search):
    return 20 < len(search["hits"]) < search["size"]


def only_counts(search):
    return search["size"] == 0 and not search["clauses"] and search["faceted"]


def half_a_set(events):
    a_search(events, is_top)["hits"][0]["state"][2]["u"] += 1


def stale_hit(events):
    searches = events_of(events, "browse")
    early = {hit["id"]: hit["state"] for search in reversed(searches) for hit in search["hits"]}
    late = [search for search in searches if is_whole(search)][-1]
    for hit in late["hits"]:
        hit["state"] = early[hit["id"]]


def hit_does_not_match(events):
    search = a_search(events, lambda e: is_top(e) and not e["clauses"])
    search["clauses"] = [{"range": {"price": {"lt": search["hits"][0]["state"][2]["price"]}}}]


def sorted_by_another_price(events):
    a_search(events, is_top)["hits"][0]["sort"][0] += 1


def half_a_set_matches(events):
    a_search(events, lambda e: e["size"] == 0 == e["total"]["value"])["total"]["value"] = 1


def hit_is_doubled(events):
    hits = a_search(events, is_top)["hits"]
    hits[1] = hits[0]


def counted(shards):
    def corrupt(events):
        a_search(events, lambda e: not e["clauses"] and is_top(e))["total"]["value"] += shards * PRODUCTS // 8

    corrupt.__name__ = f"the total is off by {shards} shard"
    return corrupt


def product_is_missed(events):
    search = a_search(events, lambda e: is_whole(e) and not e["faceted"])
    search["hits"].remove(next(hit for hit in search["hits"] if int(hit["id"][1:]) >= CHANGING))
    search["total"]["value"] -= 1


def cheapest_are_skipped(events):
    search = events_of(events, "browse", lambda e: is_top(e) and e["size"] == 20)[-1]
    search.update(hits=search["hits"][5:], size=15)


def page_is_reversed(events):
    a_search(events, is_top)["hits"].reverse()


def facet_has_another_price(events):
    a_search(events, only_counts)["facets"]["brand"]["b0"][2] += 1000


def facet_differs_from_hits(events):
    next(iter(a_search(events, lambda e: is_whole(e) and e["faceted"])["facets"]["tags"].values()))[3] += 1


def bucket_is_missing(events):
    a_search(events, only_counts)["facets"]["tags"].popitem()


def brands_do_not_add_up(events):
    a_search(events, only_counts)["facets"]["brand"]["b0"][0] += 1


def shard_in_two_partitions(events):
    partitions = events_of(events, "layout")[-1]["partitions"]
    partitions[0]["shards"].append(partitions[1]["shards"][0])


def settled_replicas(events):
    return events_of(events, "layout", lambda e: e["wanted"])[0]["partitions"][0]["replicas"]


def replica_is_missing(events):
    settled_replicas(events).pop()


def replicas_share_a_zone(events):
    for replica in settled_replicas(events):
        replica["zone"] = "z1"


def replica_is_not_compared(events):
    events_of(events, "digest")[-1]["replicas"].pop()


def search_fails_in_a_calm_change(events):
    calm = events_of(events, "calm")[0]
    events_of(events, "browse", lambda e: calm["t0"] < e["t0"])[0]["status"] = 503


def shard_takes_no_write(events):
    events_of(events, "everywhere")[0]["status"] = 503


def shard_takes_a_write_late(events):
    events_of(events, "everywhere")[0]["t1"] += 3


EXPECTED = {
    half_a_set: "no write is half applied",
    stale_hit: "searches are fresh",
    hit_does_not_match: "a hit is what matched",
    sorted_by_another_price: "a hit is what matched",
    half_a_set_matches: "totals are exact",
    hit_is_doubled: "totals are exact",
    counted(+1): "totals are exact",
    counted(-1): "totals are exact",
    product_is_missed: "pages are right",
    cheapest_are_skipped: "pages are right",
    page_is_reversed: "pages are right",
    facet_has_another_price: "facets are exact",
    facet_differs_from_hits: "facets are exact",
    bucket_is_missing: "facets are exact",
    brands_do_not_add_up: "facets are exact",
    shard_in_two_partitions: "the layout is as set",
    replica_is_missing: "the layout is as set",
    replicas_share_a_zone: "the layout is as set",
    replica_is_not_compared: "replicas agree",
    search_fails_in_a_calm_change: "reads go on",
    shard_takes_no_write: "shards take writes",
    shard_takes_a_write_late: "shards take writes",
}
