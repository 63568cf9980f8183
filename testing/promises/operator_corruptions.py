"""Doctored histories for what the sample lacks: calm switches, refused keys, an upgrade, and a promoted mirror."""

from judge import judge

OWNERLESS = {"status": 500, "error": "outcome_unknown_exception"}


def switch_queues_writes(events):
    """Each answer is quick, but every probe needs a resend."""
    events.append({"kind": "switching", "t": 0, "t0": 0, "t1": events[-1]["t"]})
    for request in (e for e in events if e["kind"] == "append" and e["index"] == "p" and e["tries"]):
        t0 = request["tries"][0]["t0"] - 2
        request["tries"].insert(0, request["tries"][0] | {"t0": t0, "t1": t0 + 0.1, "status": 503, "acks": None})


def keyed_write_is_refused_late(events):
    request = [e for e in events if e["kind"] == "write" and e["key"] and len(e["actions"]) == 1][-1]
    tried = request["tries"][-1]
    request["tries"].append(tried | {"t1": tried["t0"] + 2.3, "status": 503, "items": [{"status": 503}]})


def an_old_key(events, later=0):
    """The last keyed write that was logged is made one of the previous release, and its resend gets the 500."""
    keyed = [e for e in events if e["kind"] == "write" and e["key"] and len(e["actions"]) == 1 == len(e["tries"])]
    request = [e for e in keyed if e["actions"][0]["doc"] and e["tries"][0]["status"] in (200, 201)][-1]
    (first,) = request["tries"]
    resend = {"t0": first["t1"] + later, "t1": first["t1"] + later, "status": 500, "items": [OWNERLESS]}
    request["tries"] = [first | {"previous": True}, first | resend]
    return request


def old_key_gets_500_with_one_token(events):
    an_old_key(events)
    events[:] = [e for e in events if not (e["kind"] == "act" and e["line"].startswith("revoked"))]


def old_key_gets_500_long_after_a_revocation(events):
    an_old_key(events)
    for act in (e for e in events if e["kind"] == "act" and e["line"].startswith("revoked")):
        act.update(t0=act["t0"] - 400, t1=act["t1"] - 400)


def old_key_gets_500_too_late(events):
    an_old_key(events, later=400)


def old_key_is_logged_after_its_500(events):
    an_old_key(events)["tries"][0].update(status=429, items=[{"status": 429}])


def a_promotion(events):
    """A sound one, with the whole log."""
    run = judge(events)
    log = [
        {"head": 0, "records": [[r["position"], r["timestamp"], r["op"], r["id"]] for r in run.log[shard].values()]}
        for shard in sorted(run.log)
    ]
    documents = [[*key, steps[-1][1]] for key, steps in run.timelines.items() if steps]
    [e for e in events if e["kind"] == "health"][-1]["mirror_lag"] = 5000
    events.append({"kind": "promotion", "t": events[-1]["t"], "log": log, "documents": documents})
    return events[-1]


def mirror_is_further_behind(events):
    del a_promotion(events)["log"][0]["records"][100:]


def mirror_has_another_write(events):
    a_promotion(events)["log"][0]["records"][100][3] = "another"


def mirror_lacks_a_document(events):
    next(document for document in a_promotion(events)["documents"] if document[2])[2] = None


EXPECTED = {
    switch_queues_writes: "a switch's p99",
    keyed_write_is_refused_late: "an answer when the hold ends",
    old_key_gets_500_with_one_token: "true answers",
    old_key_gets_500_long_after_a_revocation: "true answers",
    old_key_gets_500_too_late: "true answers",
    old_key_is_logged_after_its_500: "exactly once",
    mirror_is_further_behind: "a mirror's lag is true",
    mirror_has_another_write: "a mirror is whole",
    mirror_lacks_a_document: "a mirror is whole",
}
SOUND = (an_old_key, a_promotion)
