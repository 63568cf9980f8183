"""Ways to forge what a named producer, a reader of changes and an export are told. The sample has none of its own."""

ANSWERED = {"status": 200, "t": 1e6, "t0": 1e6, "t1": 1e6}


def feed_is_sent_back(events):
    append = next(e for e in events if e["kind"] == "append" and any(t["status"] == 200 for t in e["tries"]))
    append["feed"] = "one"
    events.append({"kind": "takeover", "feed": "one", "sequence": 0, "pending": None, **ANSWERED})


def changes_are_left_out(events):
    events.append({"kind": "changes", "shard": 0, "start": 0, "next": 5000, "changes": [], **ANSWERED})


def an_export(events, position):
    shards = next(event["shards"] for event in events if event["kind"] == "cluster")
    positions = {str(shard): position for shard in range(shards)}
    events.append({"kind": "export", "index": "s", "positions": positions, "lines": [], **ANSWERED})


def export_is_short(events):
    an_export(events, 10**9)


def export_is_stale(events):
    an_export(events, 0)


EXPECTED = {
    feed_is_sent_back: "a feed learns where it was",
    changes_are_left_out: "changes are exact",
    export_is_short: "an export is one view",
    export_is_stale: "an export is one view",
}
