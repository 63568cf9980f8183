"""Ways to doctor a sound history, each with the promise that the checker must then name."""

import copy
import json

import deletion_cases
import faults
import feed_corruptions
import log_scenarios
import operator_corruptions
import scenarios
import shop_corruptions
import tier_scenarios
from judge import judge


def first(events, kind, fits=lambda event: True):
    matching = [event for event in events if event["kind"] == kind and fits(event)]
    return matching[len(matching) // 2]


def last(events, kind, fits=lambda event: True):
    return [event for event in events if event["kind"] == kind and fits(event)][-1]


def copies(events, shard, position):
    return [
        record
        for event in events
        if event["kind"] == "read" and event["shard"] == shard
        for record in event["records"]
        if record["position"] == position
    ]


def an_ack(events):
    request = first(
        events, "append", lambda e: e["index"] == "p" and len(e["writes"]) == 1 and e["tries"][0]["status"] == 200
    )
    return request, request["tries"][0]["acks"][0]


def an_item(events, fits):
    request = first(
        events,
        "write",
        lambda e: len(e["actions"]) == 1 == len(e["tries"]) and fits(e["actions"][0], e["tries"][0]["items"][0]),
    )
    return request, request["tries"][0]["items"][0]


def lose_a_write(events):
    _, ack = an_ack(events)
    for record in copies(events, ack["shard"], ack["position"]):
        record.update(op="claim", index="_keys", id="lost")


def log_again(events, shard, record):
    end = max(
        (
            record
            for event in events
            if event["kind"] == "read" and event["shard"] == shard
            for record in event["records"]
        ),
        key=lambda record: record["position"],
    )
    again = record | {key: end[key] for key in ("timestamp", "segment", "backend")} | {"position": end["position"] + 1}
    events.append(first(events, "read") | {"shard": shard, "start": again["position"], "records": [again], "t1": 1e6})


def double_a_write(events):
    _, ack = an_ack(events)
    log_again(events, ack["shard"], copies(events, ack["shard"], ack["position"])[0])


def reorder(events):
    an_ack(events)[0]["tries"][0]["t0"] += 20


def consumers_disagree(events):
    first(events, "read", lambda e: e["reader"] == "laggard" and e["records"])["records"][0]["timestamp"] += 1


def two_backends(events):
    record = first(events, "read", lambda e: e["reader"] == "laggard" and e["records"])["records"][0]
    record["backend"] = "objects" if record["backend"] == "brokers" else "brokers"


def archived_as_another_segment(events):
    record = first(events, "read", lambda e: e["reader"] == "laggard" and e["records"])["records"][0]
    record.update(segment=record["segment"] + "1-archived", backend="objects")


def timestamp_falls(events):
    _, ack = an_ack(events)
    for holder in [ack, *copies(events, ack["shard"], ack["position"])]:
        holder["timestamp"] -= 10**7


def resend_moves(events):
    request, _ = an_ack(events)
    request["tries"].append(copy.deepcopy(request["tries"][0]))
    request["tries"][-1]["acks"][0]["position"] += 1


def logged_after_429(events):
    _, item = an_item(events, lambda action, item: action["index"] == "g" and item["status"] == 201)
    item.clear()
    item["status"] = 429


def lost_compare_wins(events):
    _, item = an_item(
        events, lambda action, item: "if_seq_no" in action["options"] and action["doc"] and item["status"] == 409
    )
    item.update(status=200, result="updated")


def wrong_version(events):
    an_item(events, lambda action, item: action["index"] == "e" and item["status"] == 200)[1]["_version"] += 1


def key_gives_other_id(events):
    request = first(
        events,
        "write",
        lambda e: (
            e["key"]
            and len(e["tries"]) > 1
            and e["tries"][-1]["items"][0]["status"] == 201
            and e["tries"][0]["items"][0]["status"] == 201
        ),
    )
    request["tries"][-1]["items"][0]["_id"] = "other"


def stale_get(events):
    get = first(events, "get", lambda e: e["index"] == "d" and e["state"])
    get["state"] = [
        e
        for e in events
        if e["kind"] == "get"
        and (e["index"], e["id"]) == ("d", get["id"])
        and e["state"]
        and e["state"] != get["state"]
        and e["t1"] < get["t0"]
    ][-1]["state"]


def search_misses(events):
    [e for e in events if e["kind"] == "search" and e["hits"] and not e["written"]][-1]["hits"].popitem()


def deleted_index_returns(events):
    for get in (e for e in events if e["kind"] == "get" and e["index"] == "t" and e["status"] == 404):
        get["state"] = [1, 1, {}]


def alias_goes_back(events):
    [e for e in events if e["kind"] == "get" and e["index"] == "alias" and e["real_index"]][-1]["real_index"] = "x0"


def cleanup_passes_consumer(events):
    first(events, "chains")["shards"][0]["head"] += 10**6


def registered_reader_gets_410(events):
    first(events, "read", lambda e: e["registered"]).update(status=410)


def retention_is_short(events):
    first(events, "cluster")["retention"] = 3600


def segment_opens_again(events):
    ended = last(events, "chains", lambda e: len(e["shards"][0]["segments"]) > 1)
    view = ended["shards"][0] | {"tail": None, "segments": [ended["shards"][0]["segments"][0] | {"end": None}]}
    events.append(ended | {"t0": ended["t1"] + 0.001, "t1": ended["t1"] + 0.002, "shards": [view]})


def end_moves(events):
    first(events, "chains", lambda e: len(e["shards"][0]["segments"]) > 1)["shards"][0]["segments"][0]["end"] += 1


def replicas_differ(events):
    first(events, "digest")["replicas"][0]["digest"] = "0"


def late_answer(events):
    [e for e in events if e["kind"] == "append" and e["tries"]][-1]["tries"][-1]["t1"] += 3


def an_unkeyed_write(events):
    request = first(
        events,
        "write",
        lambda e: (
            not e["key"]
            and not e["timeout_ms"]
            and len(e["actions"]) == 1 == len(e["tries"])
            and e["actions"][0]["index"] == "g"
            and e["tries"][0]["status"] == 201
        ),
    )
    return request, request["tries"][0]


def unkeyed_logged_after_503(events):
    an_unkeyed_write(events)[1]["items"] = [{"status": 503}]


def early_500(events):
    an_unkeyed_write(events)[1]["items"] = [{"status": 500, "error": "outcome_unknown_exception"}]


def other_500(events):
    an_unkeyed_write(events)[1]["items"] = [{"status": 500, "error": "exception"}]


def keyed_gets_500(events):
    request = first(events, "write", lambda e: e["key"] and len(e["actions"]) == 1)
    request["tries"].append(request["tries"][0] | {"items": [{"status": 500, "error": "outcome_unknown_exception"}]})


def durable_elsewhere(events):
    an_unkeyed_write(events)[1]["items"] = [
        {"status": 500, "error": "outcome_unknown_exception", "durable": [0, 10**9]}
    ]


def held_too_long(events):
    last(
        events,
        "write",
        lambda e: not e["key"] and not e["refresh"] and e["tries"] and e["tries"][-1]["node"] == "writer-2",
    )["tries"][-1]["t1"] += 12


def an_aliased_append(events):
    """One of several writes, in an index that no swap deletes. Returns the copies of its last record."""

    def records(request):
        return copies(events, request["tries"][0]["acks"][-1]["shard"], request["tries"][0]["acks"][-1]["position"])

    return records(
        first(
            events,
            "append",
            lambda e: (
                e["index"] == "alias"
                and len(e["writes"]) > 1
                and e["tries"][0]["status"] == 200
                and records(e)[0]["index"] == "x1"
            ),
        )
    )


def append_uses_old_index(events):
    swap = first(events, "swap", lambda e: e["generation"] == 2)
    swap.update(t0=swap["t0"] - 10, t1=swap["t0"] - 1)
    events[:] = [e for e in events if e["kind"] != "get"]


def request_splits(events):
    first(events, "swap", lambda e: e["generation"] == 2)["t0"] = 0
    for record in an_aliased_append(events):
        record["index"] = "x2"


def resend_after_swap_is_logged_again(events):
    record = an_aliased_append(events)[0]
    log_again(events, 0, record | {"index": "x2"})


def write_follows_drop(events):
    log_again(events, 0, an_aliased_append(events)[0] | {"index": "x2", "op": "delete"})


def aliased_get_is_stale(events):
    first(events, "get", lambda e: e["index"] == "alias" and e["state"] and e["state"][0] > 2)["state"] = None


def mget_mixes(events):
    first(events, "mget", lambda e: e["indexes"])["indexes"][0] = "x99"


def refreshed_write_is_missed(events):
    search = last(events, "search", lambda e: e["written"].keys() & e["hits"].keys())
    (id_,) = search["written"]
    search["hits"][id_] = next(
        e["hits"][id_] for e in events if e["kind"] == "search" and e["index"] == "d" and id_ in e["hits"]
    )


def a_listing(events):
    return last(events, "rejections", lambda e: e["index"] == "r" and len(e["listed"]) > 1)


def rejection_is_silent(events):
    for listing in (e for e in events if e["kind"] == "rejections"):
        listing["listed"] = listing["listed"][1:]


def applied_write_is_listed(events):
    request, ack = an_ack(events)
    a_listing(events).update(
        index=None, listed=[ack | {"index": "p", "id": request["writes"][0]["id"], "reason": "none"}]
    )
    for chains in (e for e in events if e["kind"] == "chains"):
        chains["t0"] = 0  # So that nothing is missed as well.


def pages_overlap(events):
    listed = a_listing(events)["listed"]
    listed.insert(0, listed[0])


def total_is_short(events):
    for listing in (e for e in events if e["kind"] == "rejections"):
        listing["total"] = 0


def answered(what, status):
    """Gives another status to a request that has only one right one."""

    def corrupt(events):
        first(events, "status", lambda e: e["what"].endswith(what))["status"] = status

    corrupt.__name__ = f"{what} gets {status}"
    return corrupt


def consumer_is_back(events):
    first(events, "consumers")["names"].append("owned-1")


def unlisted(prefix):
    def corrupt(events):
        for audit in (e for e in events if e["kind"] == "audit"):
            audit["lines"] = [line for line in audit["lines"] if not line["what"].startswith(prefix)]

    corrupt.__name__ = f"the history lacks '{prefix}'"
    return corrupt


def order_acts_twice(events):
    lines = last(events, "audit")["lines"]
    lines.append(next(line for line in lines if line["what"].startswith("revoked")))


def history_is_rewritten(events):
    first(events, "audit", lambda e: e["lines"])["lines"][0]["at"] += 1


def removal_loses_history(events):
    events[:] = [e for e in events if (e.get("reader"), e.get("shard")) != ("a reader after the removal", 0)]
    for chains in (e for e in events if e["kind"] == "chains"):
        chains["shards"][0]["head"] = 0


def removed_node_has_a_shard(events):
    last(events, "chains")["shards"][0]["writer"] = first(events, "departure")["nodes"][0]


def green_with_a_dead_node(events):
    events.append(
        {
            "kind": "node",
            "node": "broker-1",
            "state": "killed",
            "t": last(events, "health", lambda e: e["colour"] == "green")["t0"] - 4,
        }
    )


EXPECTED = {
    lose_a_write: "acknowledged means saved",
    double_a_write: "exactly once",
    reorder: "one order",
    consumers_disagree: "one order",
    two_backends: "one backend",
    archived_as_another_segment: "one backend",
    timestamp_falls: "timestamps never fall",
    resend_moves: "resends get the same answer",
    logged_after_429: "exactly once",
    lost_compare_wins: "true answers",
    wrong_version: "true answers",
    key_gives_other_id: "idempotency keys",
    stale_get: "gets are fresh",
    search_misses: "searches are fresh",
    deleted_index_returns: "deleted indexes",
    alias_goes_back: "aliases",
    cleanup_passes_consumer: "cleanup waits",
    registered_reader_gets_410: "cleanup waits",
    retention_is_short: "retention",
    end_moves: "chains",
    segment_opens_again: "chains",
    replicas_differ: "replicas agree",
    late_answer: "an answer within 2 s",
    unkeyed_logged_after_503: "exactly once",
    early_500: "a write is held",
    other_500: "true answers",
    keyed_gets_500: "true answers",
    durable_elsewhere: "acknowledged means saved",
    held_too_long: "an answer when the hold ends",
    append_uses_old_index: "aliases",
    request_splits: "aliases",
    resend_after_swap_is_logged_again: "exactly once",
    write_follows_drop: "aliases",
    aliased_get_is_stale: "gets are fresh",
    mget_mixes: "aliases",
    refreshed_write_is_missed: "searches are fresh",
    rejection_is_silent: "applied or on record",
    applied_write_is_listed: "applied or on record",
    pages_overlap: "applied or on record",
    total_is_short: "applied or on record",
    answered("a stranger's commit", 200): "a consumer has one owner",
    answered("a stranger's registration", 200): "a consumer has one owner",
    answered("its former owner's commit", 200): "a consumer has one owner",
    answered("its new owner's commit", 403): "a consumer has one owner",
    answered("a commit beyond the tail", 200): "cleanup waits",
    answered("an append with an empty id", 200): "true answers",
    answered("other content with a used sequence", 200): "resends get the same answer",
    answered("other actions with a used key", 200): "idempotency keys",
    answered("a revoked token", 200): "operations act once",
    consumer_is_back: "operations act once",
    unlisted("deleted the index t"): "the history is true",
    unlisted("pointed the alias"): "the history is true",
    unlisted("removed"): "the history is true",
    order_acts_twice: "the history is true",
    history_is_rewritten: "the history is true",
    removal_loses_history: "no order costs a copy",
    removed_node_has_a_shard: "no order costs a copy",
    green_with_a_dead_node: "health is true",
    **shop_corruptions.EXPECTED,
    **feed_corruptions.EXPECTED,
    **operator_corruptions.EXPECTED,
}


def sample(trial):
    """A short run with a light load, whose history suits the selftest."""
    cluster = trial.boot()
    trial.clients.start(laggard_sleep=4, slowness=12)
    trial.rest(5)
    with faults.crash(trial, cluster["writer-1"]):
        trial.rest(2)
    trial.rest(12)
    trial.await_green("after the crash")
    tier_scenarios.change_calmly(trial, 3, 2)
    log_scenarios.write_through(trial, cluster.gateways())
    scenarios.remove_together(trial, [cluster["writer-3"], cluster["coordinator-2"]], mishaps=0)
    trial.finish()


def selftest(sound):
    """Judges a sound history, and then each doctored copy of it. Returns what the judge got wrong."""
    text = json.dumps(sound)
    events = json.loads(text)
    for extend in operator_corruptions.SOUND:
        extend(events)
    wrong = [f"the sound history breaks '{promise}'" for promise in judge(events).broken]
    for corrupt, promise in EXPECTED.items():
        events = json.loads(text)
        corrupt(events)
        if promise not in judge(events).broken:
            wrong.append(f"{corrupt.__name__} is not caught as '{promise}'")
    return [*wrong, *deletion_cases.misjudged()]
