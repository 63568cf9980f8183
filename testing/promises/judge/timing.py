"""Checks how long answers took, and measures how long shards went without a write."""

from bisect import bisect_right
from collections import Counter, defaultdict

from recorder import NOT_SENT

ANSWER_LIMIT = 2.2  # The promised 2 s, and 0.2 s for the recorder.
HOLD, HOLD_SLACK = 8, 0.4  # An append has the same slack: it is held for 1.8 s.
KEYED_HOLD = 1.8
COUNTED_STALL = 1.5  # How much of a stall before it read a request a node may take off the hold.


def check_answer_times(run):
    for tried in (
        tried for request in run.events["append"] for tried in request["tries"] if tried["status"] != NOT_SENT
    ):
        run.counts["appends timed"] += 1
        if tried["t1"] - tried["t0"] > min(run.slowest, ANSWER_LIMIT):
            run.slowest = max(run.slowest, require_within(run, tried, ANSWER_LIMIT, "an answer within 2 s"))


def check_switch_waits(run):
    """While shards switch and nothing fails, each shard's p99 from first send to ack, with resends, is under 2 s."""
    for span in run.events["switching"]:
        waits = defaultdict(list)
        for sent in run.sent:
            if not sent.verb and sent.place and span["t0"] <= sent.invoked <= span["t1"]:
                waits[sent.place[0]].append(sent.done - sent.invoked)
        run.require(len(waits) == len(run.log), "a switch's p99", f"only the shards {sorted(waits)} took writes")
        for shard, own in waits.items():
            run.counts["writes timed across switches"] += len(own)
            p99 = sorted(own)[len(own) * 99 // 100]
            run.switch_waits = max(run.switch_waits[0], p99), max(run.switch_waits[1], *own)
            run.require(p99 < 2, "a switch's p99", f"that of shard {shard} was {p99:.2f} s")


def check_holds(run):
    """A document write without a key is held for its whole time before it gets a 500, and no longer."""
    for request in (request for request in run.events["write"] if not request["key"] and not request["refresh"]):
        hold = request["timeout_ms"] / 1000 if request["timeout_ms"] else HOLD
        for tried in (tried for tried in request["tries"] if tried["status"] != NOT_SENT and not tried["previous"]):
            unknown = [item for item in tried["items"] if item["status"] == 500 and "durable" not in item]
            run.counts["writes that got a 500"] += len(unknown)
            least = hold if request["timeout_ms"] else hold - COUNTED_STALL
            run.require(
                not unknown or tried["t1"] - tried["t0"] >= least - 0.01,
                "a write is held",
                lambda: f"a hold of {hold} s: {tried}",
            )
            most = (hold if len(unknown) == len(tried["items"]) else max(hold, HOLD)) + HOLD_SLACK
            if tried["t1"] - tried["t0"] > most:
                require_within(run, tried, most, "an answer when the hold ends")


def check_keyed_refusals(run):
    """A document write with a key is refused as soon as an append, unless it is durable and waits for a replica."""
    for request in (request for request in run.events["write"] if request["key"]):
        hold = request["timeout_ms"] / 1000 if request["timeout_ms"] else KEYED_HOLD
        for tried in request["tries"]:
            if all(item["status"] in (429, 503) and "durable" not in item for item in tried["items"]):
                run.counts["refusals of keyed writes timed"] += 1
                require_within(run, tried, hold + HOLD_SLACK, "an answer when the hold ends")


def check_progress(run):
    """A writer that is cut off loses its shards within a second, or is reached through another, while the cut lasts."""
    for write in run.events["everywhere"]:
        run.counts["writes to every shard"] += 1
        run.require(write["status"] == 200, "shards take writes", lambda: f"{write}")
        require_within(run, write, ANSWER_LIMIT, "shards take writes")


def require_within(run, tried, limit, promise):
    """Returns how long the node took, or 0 if it did not run throughout, which the promise takes."""
    own = [event for event in run.events["node"] if event["node"] == tried["node"]]
    at = bisect_right(own, tried["t0"], key=lambda event: event["t"])
    if own[at - 1]["state"] in ("paused", "killed") or (at < len(own) and own[at]["t"] < tried["t1"]):
        return 0
    took = tried["t1"] - tried["t0"]
    took -= sum(max(0, min(stall["t1"], tried["t1"]) - max(stall["t0"], tried["t0"])) for stall in run.events["stall"])
    run.require(
        took <= limit,
        promise,
        lambda: (
            f"{tried['node']} took {took:.2f} s, not {limit:.1f}, for a {tried['status']} at {tried['t0']:.1f},"
            f" {tried['t0'] - own[at - 1]['t']:.1f} s"
            f" after it {own[at - 1]['state']}, in {run.faults_during(tried['t0'], tried['t1'])}; the cores were busy"
            f" {[round(cpu['busy'], 2) for cpu in run.events['cpu'] if tried['t0'] < cpu['t'] < tried['t1'] + 1]}"
        ),
    )
    return took


def measure_waits(run):
    """How long each shard's probe, which tries every node, went without an ack. These are figures and no verdict."""
    shards, spans = {probe["id"]: probe["shard"] for probe in run.events["probe"]}, defaultdict(list)
    for sent in run.sent:
        if sent.index == "p" and sent.id in shards and len(sent.request["writes"]) == 1:
            own = spans[shards[sent.id]]
            began = (
                own.pop()[0] if own and not own[-1][2] else sent.invoked
            )  # A refused probe goes on with a new producer.
            own.append((began, min(sent.done, sent.request["tries"][-1]["t1"]), bool(sent.answer)))
    for shard, own in spans.items():
        for t0, t1, _ in own:
            if t1 - t0 > 2:
                healed = max(
                    (min(fault.get("t1", t1), t1) for fault in run.events["fault"] if fault["t"] < t1), default=t0
                )
                run.waits.append(
                    {
                        "took": t1 - t0,
                        "after_healing": t1 - max(t0, healed),
                        "at": t0,
                        "shard": shard,
                        "faults": run.faults_during(t0, t1),
                    }
                )
            if t1 - t0 > 8:
                colours = Counter(
                    health["colour"]
                    for health in run.events["health"]
                    if t0 + 4 < health["t0"] and health["t1"] < t1 - 3
                )
                if colours and "red" not in colours:
                    run.notes["never red while a shard took no write for over 8 s"].append(
                        f"shard {shard} for {t1 - t0:.1f} s from {t0:.1f}, {dict(colours)},"
                        f" in {run.faults_during(t0, t1)}"
                    )
    run.waits.sort(key=lambda wait: -wait["took"])
