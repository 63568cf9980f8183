"""Checks what operators see and order: chains, cleanup, the history, removals, health, and the state at the end."""

from collections import Counter, defaultdict
from math import inf

from recorder import NOT_SENT, TRANSIENT

HISTORY_KEPT = 200
NOTICED_WITHIN = 3


def check_chains(run):
    retention, segments = run.events["cluster"][0]["retention"], {}
    ended_by = defaultdict(lambda: inf)  # Two clients ask, so an answer that comes later may be of an earlier moment.
    registered = run.events["registered"][0] if run.events["registered"] else {"t": inf, "readers": []}
    for chains in run.events["chains"]:
        run.counts["chains"] += 1
        passed = {name: [0] * len(chains["shards"]) for name in registered["readers"] if registered["t"] < chains["t0"]}
        passed |= {
            commit["reader"]: commit["positions"] for commit in run.events["commit"] if commit["t"] < chains["t1"]
        }
        for view in chains["shards"]:
            shard, head, chain = view["shard"], view["head"], view["segments"]
            run.require(
                all(a["end"] == b["start"] for a, b in zip(chain, chain[1:])), "chains", lambda: f"a gap in {view}"
            )
            for segment in chain:
                known = segments.get(segment["id"], segment)
                may_be_open = segment["end"] is None and chains["t0"] < ended_by[segment["id"]]
                run.require(
                    known["start"] == segment["start"] and (known["end"] in (None, segment["end"]) or may_be_open),
                    "chains",
                    f"{known}, {segment}",
                )
                segments[segment["id"]] = known if may_be_open else segment
                if segment["end"] is not None:
                    ended_by[segment["id"]] = min(ended_by[segment["id"]], chains["t1"])
            run.require(
                view["tail"] is None or run.known_by.get((shard, view["tail"]), inf) > chains["t0"],
                "chains",
                f"at {chains['t0']:.2f} the tail of shard {shard} was stale",
            )
            for name, positions in passed.items():
                run.require(
                    head <= positions[shard],
                    "cleanup waits",
                    f"the head {shard}:{head} passed {name} at {positions[shard]}",
                )
            newest = run.owner.get((shard, head - 1))
            run.require(
                not newest or chains["t1"] - newest.invoked >= retention,
                "retention",
                lambda: (
                    f"{shard}:{head - 1} was cleaned up {chains['t1'] - newest.invoked:.1f} s after it was sent,"
                    f" not {retention} s"
                ),
            )
    for records in run.log.values():
        for position, record in records.items():
            segment = segments.get(record["segment"])
            run.require(
                not segment
                or (
                    segment["backend"] == record["backend"]
                    and segment["start"] <= position < (inf if segment["end"] is None else segment["end"])
                ),
                "one backend",
                lambda: f"{record} lies outside {segment}",
            )
    stored = {}
    for switch in run.events["switch"]:
        # An order that is the same as an unfinished one is answered with that one's version, and is not stored.
        if switch["status"] == 202 and switch.get("version", inf) > switch["order"]["if_version"]:
            run.counts["switch orders"] += 1
            first = stored.setdefault(switch["order"]["if_version"], switch["order"])
            run.require(
                first == switch["order"], "switches converge", f"both {first} and {switch['order']} were stored"
            )


def check_audits(run):
    """The cluster's history only grows, and has a line for each order that was taken, and no more lines than orders."""
    lines, acts = [], defaultdict(list)
    for act in run.events["act"]:
        acts[act["line"]].append(act)
    for audit in run.events["audit"]:
        listed = audit["lines"]
        skip = lines.index(listed[0]) if len(listed) >= HISTORY_KEPT and listed[0] in lines else 0
        run.require(
            listed[: len(lines) - skip] == lines[skip:],
            "the history is true",
            f"lines have changed or gone at {audit['t0']:.1f}",
        )
        lines = lines[:skip] + listed
        written = Counter(line["what"] for line in lines if line["by"] == "cluster")
        for line, own in acts.items():
            least = sum(act["status"] in (200, 202) and not act["previous"] and act["t1"] < audit["t0"] for act in own)
            least = (
                least if line == "deleted the index t" else min(least, 1)
            )  # Any other order may repeat one that was taken.
            most = sum(
                act["status"] != NOT_SENT and not 400 <= act["status"] < 500 and act["t0"] < audit["t1"] for act in own
            )
            run.require(
                least <= written[line] <= most,
                "the history is true",
                lambda: f"at {audit['t0']:.1f} it has '{line}' {written[line]} times, not {least} to {most}",
            )
    run.counts["lines of history"] = len(lines)
    for listing in run.events["consumers"]:
        back = [name for name in listing["names"] if name.startswith("owned-")]
        run.require(not back, "operations act once", f"the removed consumers {back} are listed")


def check_departures(run):
    """Once removed nodes have left and are off, they have no shard, and all that the log keeps can be read."""
    for departure in run.events["departure"]:
        run.counts["nodes removed together"] += len(departure["nodes"])
        read = {
            (read["shard"], record["position"])
            for read in run.events["read"]
            if read["reader"] == "a reader after the removal" and read["t0"] > departure["t"]
            for record in read["records"]
        }
        later = [view for chains in run.events["chains"] if chains["t0"] > departure["t"] for view in chains["shards"]]
        for view in later:
            run.require(
                view["writer"] not in departure["nodes"], "no order costs a copy", lambda: f"{view} after {departure}"
            )
        heads = {view["shard"]: view["head"] for view in later}
        missing = [
            place
            for place, known in run.known_by.items()
            if known < departure["t"] and place[1] >= heads.get(place[0], 0) and place not in read
        ]
        run.require(
            not missing,
            "no order costs a copy",
            f"{len(missing)} records, such as {missing[:3]}, were not read after {departure}",
        )


def check_health(run):
    """It is never green while one of the first nodes, which nobody has removed, has long been dead or frozen."""
    greens = [health for health in run.events["health"] if health["colour"] == "green"]
    first = {event["node"] for event in run.events["node"] if greens and event["t"] < greens[0]["t0"]}
    for health in greens:
        removed = {act["line"] for act in run.events["act"] if act["t0"] < health["t1"]}
        for node, event in {event["node"]: event for event in run.events["node"] if event["t"] < health["t1"]}.items():
            gone = event["state"] in ("killed", "paused") and event["t"] < health["t0"] - NOTICED_WITHIN
            run.require(
                not gone or node not in first or f"removed {node}" in removed,
                "health is true",
                lambda: f"{health} after {event}",
            )


def check_ends(run):
    for digest in run.events["digest"]:
        run.counts["digests"] += 1
        states = {(replica["position"], replica["documents"], replica["digest"]) for replica in digest["replicas"]}
        run.require(digest["agree"] and len(states) == 1, "replicas agree", f"{digest}")
    for count in run.events["count"]:
        logged = [
            (run.record_at(place)["id"], sent) for place, sent in run.owner.items() if sent.index == count["index"]
        ]
        least = len({id_ for id_, sent in logged if run.known_by[sent.place] < count["t"]})
        run.require(
            count["count"] is not None and least <= count["count"] <= len(dict(logged)),
            "searches are fresh",
            f"{count}, but the log has {least} to {len(dict(logged))}",
        )
    for expectation in run.events["expect"]:
        run.require(expectation["held"], expectation["promise"], expectation["what"])
    for ended in run.events["exit"]:
        if ended["node"].startswith("metadata") and ended["log"].endswith(" is full\n"):  # Documented.
            run.notes["metadata members that stopped on a full disk"].append(ended["node"])
        else:
            run.require(False, "no node stops by itself", f"{ended}")
    for answer in run.events["status"]:
        run.counts["answers with one right status"] += answer["status"] == answer["expected"]
        run.require(answer["status"] in (answer["expected"], *TRANSIENT), answer["promise"], lambda: f"{answer}")
    for surprise in run.events["surprise"]:
        run.require(False, "true answers", f"{surprise}")
