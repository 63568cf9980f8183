"""Replays the log by OpenSearch's rules, and checks that this explains each answer, get, search and rejection."""

from bisect import bisect_left
from collections import defaultdict
from itertools import pairwise
from math import inf

from judge.witness import Sent, generation_of, is_replayed
from recorder import NOT_SENT, TRANSIENT

DELETION_MEMORY = 60
OUTAGE_AFTER = 3


def is_rejected(record, old):
    return (not old and record["op"] in ("set", "add")) or isinstance(record.get("doc", {}).get("n"), str)


def takeovers(run):
    """By shard, the timestamps at which a new owner ended the last one's segment. A copy has the epoch 0."""
    times = defaultdict(set)
    for view in (view for listing in run.events["chains"] for view in listing["shards"] or []):
        for old, new in pairwise(view["segments"]):
            if old["ended_at"] and 0 < int(old["id"].split("-")[1]) < int(new["id"].split("-")[1]):
                times[view["shard"]].add(old["ended_at"])
    return times


def in_running_time(records, taken_over):
    """Adds `running` to one shard's records. It is the least: of the time from a record to the next takeover, only
    its owner knows how much was idle."""
    skipped, last = 0, inf
    for position, record in records.items():
        skip = max((at - last for at in taken_over if last < at <= record["timestamp"]), default=0)
        skipped, last = skipped + skip, record["timestamp"]
        yield position, record | {"running": last - skipped}, skip


def upgrade_timestamp(run):
    """One that lies in the full stop between the previous release and this one."""
    if any("rules" not in event for event in run.events["cluster"]):
        return inf  # All of it was recorded with 0.6.0 or earlier.
    if not any(event.get("previous") for event in run.events["node"]):
        return -inf
    began = max(run.record_at(place)["timestamp"] - t * 1e6 for place, t in run.seen.items())
    return began + run.upgraded_at * 1e6


def replay(run):
    states, deletions, taken_over, upgraded = {}, {}, takeovers(run), upgrade_timestamp(run)
    for shard, records in run.log.items():
        for position, record, skip in in_running_time(records, taken_over[shard]):
            run.skipped[shard, position] = skip
            sent, key = run.owner.get((shard, position)), (record["index"], record["id"])
            if not sent or not is_replayed(record["index"]):
                continue
            old = states.get(key)
            if not sent.verb and is_rejected(record, old):
                run.rejected.add((shard, position))
                continue
            if sent.verb:
                states[key] = apply_action(run, sent, record, old, deletions)
            else:  # Up to 0.6.0, an append neither left nor heeded a deletion's version.
                states[key] = apply_append(run, sent, record, old, deletions if record["timestamp"] > upgraded else {})
            if states[key] != old:
                run.timelines[key].append(((shard, position), states[key]))


def apply_append(run, sent, record, old, deletions):
    before = version_before(run, sent, record, old, deletions)
    if record["op"] == "delete":
        if before >= 0:
            deletions[record["index"], record["id"]] = before + 1, record, sent
        return None
    doc = record["doc"]
    if record["op"] == "add":
        doc = {name: old[2].get(name, 0) + value for name, value in doc.items()}
    return [max(before, 0) + 1, record["position"], doc if record["op"] == "upsert" else old[2] | doc]


def may_outlast_outages(run, record, deleter, deleted_at):
    """Only its writer knows how long an outage lasted. It lies in a fault, and between two of the shard's releases."""
    shard, first = deleter.place
    invoked, counted, stalled = deleter.invoked, -inf, 0
    for position in (position for position in run.log[shard] if first <= position <= record["position"]):
        known = run.known_by[shard, position]
        if known - invoked > OUTAGE_AFTER and run.faults_during(invoked, known):
            # The running time lacks a takeover's share of the stall already.
            left_out = min(run.skipped[shard, position] / 1e6, known - invoked) if position > first else 0
            stalled, counted = stalled + known - max(invoked, counted) - left_out, known
        if sent := run.owner.get((shard, position)):
            invoked = max(invoked, sent.invoked)
    return record["running"] - deleted_at < (DELETION_MEMORY + stalled) * 1e6


def shows_memory(run, sent, record, deleted):
    """Whether a write of an absent document went on from its deletion, by its answer or else by the next get."""
    if sent.verb and sent.answer:
        return sent.answer["status"] == 409 if "version" in sent.options else sent.answer.get("_version") == deleted + 1
    states = (get["state"] for get in run.events["get"] if get["id"] == record["id"] and is_of(get, record["index"]))
    later = [state for state in states if state and state[1] >= record["position"]]
    return bool(later) and min(later, key=lambda state: state[1])[0] > deleted


def is_of(get, index):
    return get["status"] == 200 and (get["real_index"] if get["index"] == "alias" else get["index"]) == index


def version_before(run, sent, record, old, deletions):
    """That of the document, or of its deletion while that is remembered, or else -1."""
    if old:
        return old[0]
    deleted, deletion, deleter = deletions.get((record["index"], record["id"]), (-1, None, None))
    if not deleter or record["timestamp"] - deletion["timestamp"] < DELETION_MEMORY * 1e6:
        return deleted
    may_remember = record["running"] - deletion["running"] < DELETION_MEMORY * 1e6 or may_outlast_outages(
        run, record, deleter, deletion["running"]
    )
    return deleted if may_remember and shows_memory(run, sent, record, deleted) else -1


def apply_action(run, sent, record, old, deletions):
    key, options = (record["index"], record["id"]), sent.options
    deleted, _, deleter = deletions.get(key, (-1, None, None))
    before = version_before(run, sent, record, old, deletions)
    version, new = options.get("version", max(before, 0) + 1), old
    if sent.verb == "update" and not old:
        expected = {"status": 404, "error": "document_missing_exception"}
    elif (
        (sent.verb == "create" and old)
        or ("if_seq_no" in options and (not old or old[1] != options["if_seq_no"]))
        or (
            "version" in options and (version < before or (version == before and options["version_type"] == "external"))
        )
    ):
        expected = {"status": 409}
    else:
        if sent.verb == "delete":
            new, status, result = None, 200 if old else 404, "deleted" if old else "not_found"
            deletions[key] = version, record, sent
        else:
            new = [version, record["position"], old[2] | sent.doc if sent.verb == "update" else sent.doc]
            status, result = (200, "updated") if old else (201, "created")
            run.require(
                old or "version" not in options or version >= deleted or sent.done - deleter.invoked > DELETION_MEMORY,
                "deletions are remembered",
                lambda: f"{sent} brought back what [{deleter}] had deleted",
            )
        expected = {"status": status, "result": result, "_version": version, "_seq_no": record["position"]}
    if sent.answer:
        run.counts["compare-and-sets"] += "if_seq_no" in options
        run.counts["forgotten deletions"] += expected["status"] == 201 and deleted >= 0 and before < 0
        run.counts["conflicts"] += expected["status"] == 409
        run.require(
            expected.items() <= sent.answer.items(), "true answers", lambda: f"{sent}: {sent.answer}, not {expected}"
        )
    return new


def possible_states(run, key, t0, t1):
    """The states that a read between two times may show."""
    timeline = run.timelines[key]
    first = bisect_left(timeline, t0, key=lambda step: run.known_by[step[0]])
    states = [timeline[first - 1][1] if first else None]
    for place, state in timeline[first : first + 5000]:
        if run.owner[place].invoked > t1:
            break
        states.append(state)
    return states


def check_reads(run):
    for get in run.events["get"]:
        run.require(get["status"] in (200, 404, *TRANSIENT), "true answers", lambda: f"{get}")
        index = get["real_index"] if get["index"] == "alias" else get["index"]
        if is_replayed(index) and get["status"] in (200, 404):
            run.counts["gets"] += 1
            states = possible_states(run, (index, get["id"]), get["t0"], get["t1"])
            run.require(get["state"] in states, "gets are fresh", lambda: f"{get}; possible were {states[:4]}")
    for search in run.events["search"]:
        run.require(search["status"] in (200, *TRANSIENT), "true answers", lambda: f"{search}")
        if search["status"] == 200:
            run.counts["searches"] += 1
            since = -inf if search["written"] else search["refreshed_at"]
            for id_, position in search["written"].items():
                run.counts["searches after a write with refresh"] += 1
                later = [
                    state and state[2] for place, state in run.timelines[search["index"], id_] if place[1] >= position
                ]
                run.require(
                    search["hits"].get(id_) in later, "searches are fresh", lambda: f"{search} misses its write"
                )
            for id_ in {id_ for index, id_ in run.timelines if index == search["index"]} | search["hits"].keys():
                sources = [
                    state and state[2] for state in possible_states(run, (search["index"], id_), since, search["t1"])
                ]
                run.require(
                    search["hits"].get(id_) in sources,
                    "searches are fresh",
                    lambda: (
                        f"at {search['t0']:.2f} {search['node']} had {id_} as {search['hits'].get(id_)};"
                        f" possible were {sources[:4]}"
                    ),
                )


def check_rejections(run):
    """With the gets, this shows that each acknowledged write is applied or on record, and never both."""
    for listing in run.events["rejections"]:
        places = [(rejection["shard"], rejection["position"]) for rejection in listing["listed"]]
        run.counts["rejections listed"] += len(places)
        run.require(
            places == sorted(set(places)),
            "applied or on record",
            f"the pages at {listing['t0']:.1f} repeat or are out of order",
        )
        for place, rejection in zip(places, listing["listed"]):
            record = run.record_at(place)
            true = place in run.rejected and (record["index"], record["id"]) == (rejection["index"], rejection["id"])
            true = true and listing["index"] in (None, record["index"]) and rejection["reason"]
            run.require(true, "applied or on record", lambda: f"{rejection} is listed, and the log has {record}")
        later = next((chains for chains in run.events["chains"] if chains["t0"] > listing["t1"]), None)
        heads = {view["shard"]: view["head"] for view in later["shards"]} if later else {}
        due = {
            place
            for place in run.rejected
            if run.known_by[place] < listing["t0"]
            and place[1] >= heads.get(place[0], inf)
            and listing["index"] in (None, run.record_at(place)["index"])
            and run.owner[place].invoked > run.upgraded_at
        }
        missing = sorted(due - set(places))
        run.require(
            not missing,
            "applied or on record",
            f"the list at {listing['t0']:.1f} lacks {len(missing)}, such as {missing[:3]}",
        )
        run.require(
            listing["total"] >= len(due),
            "applied or on record",
            f"the total at {listing['t0']:.1f} is below {len(due)}",
        )


def check_deleted_index(run):
    drops = run.events["drop"]
    final = [drop for drop in drops if drop["status"] in (200, 404)]
    run.counts["deleted indexes"] = sum(drop["status"] == 200 for drop in drops)
    # An unanswered DELETE may act until a later one has been answered, and a frozen node may hold it for a while.
    spans = [
        (
            drop["t0"],
            drop["t1"]
            if drop["status"] == 200
            else max(drop["t1"] + 30, next((later["t1"] for later in final if later["t0"] > drop["t1"]), inf)),
        )
        for drop in drops
        if drop["status"] not in (404, NOT_SENT)
    ]
    written = {sent.id: sent for sent in run.sent if sent.index == "t" and sent.answer}
    for get in run.events["get"]:
        sent = written.get(get["id"]) if get["index"] == "t" and get["status"] in (200, 404) else None
        if sent and sent.done < get["t0"]:
            run.counts["gets"] += 1
            if any(sent.done < drop["t0"] and drop["t1"] < get["t0"] for drop in final):
                run.require(not get["state"], "deleted indexes", lambda: f"{sent} outlived a DELETE: {get}")
            elif not any(t0 < get["t1"] and sent.invoked < t1 for t0, t1 in spans):
                run.require(get["state"], "deleted indexes", lambda: f"{sent} vanished with no DELETE: {get}")


def check_alias(run):
    swaps = run.events["swap"]
    run.counts["alias swaps"] = max(0, len(swaps) - 1)
    written = [sent for sent in run.sent if sent.index == "alias" and sent.place]
    uses = [
        (
            run.record_at(sent.place)["index"],
            sent.invoked,
            run.known_by[sent.place],
            sent.request["tries"][0]["previous"],
            sent,
        )
        for sent in written
    ]
    uses += [
        (get["real_index"], get["t0"], get["t1"], get["previous"], get)
        for get in run.events["get"]
        if get["index"] == "alias" and get["status"] in (200, 404)
    ]
    for index, t0, t1, previous, use in uses:
        run.counts["uses of an alias"] += 1
        most = max(swap["generation"] for swap in swaps if swap["t0"] < t1)
        run.require(index and generation_of(index) <= most, "aliases", lambda: f"{use} met {index}")
        missed = [
            swap for swap in swaps if index and swap["generation"] > generation_of(index) and (swap["t1"] or inf) < t0
        ]
        if missed:
            faults = run.faults_during(t0 - 3, t1)
            message = f"{use} met {index} after x{missed[-1]['generation']}, in {faults}"
            # Writers need not know of a swap that was only ever answered with a 503, and then its resend with a 404.
            unpromised = previous or (isinstance(use, Sent) and all(swap["status"] != 200 for swap in missed))
            if unpromised and any(
                word in fault for fault in faults for word in ("partition", "metadata", "power loss", "zone")
            ):
                run.notes["stale aliases where that is allowed"].append(message)
            else:
                run.require(False, "aliases", message)
    for mget in run.events["mget"]:
        run.require(len(set(mget["indexes"])) <= 1, "aliases", lambda: f"{mget} mixes indexes")
    deleted = {f"x{swap['generation'] - 1}" for swap in swaps if swap.get("deletes")}
    met = run.indexes_met()
    for sent in written:
        indexes = met[id(sent.request)]
        run.counts["appends through an alias"] += not sent.verb
        run.require(
            sent.request["tries"][0]["previous"] or set(indexes[:-1]) <= deleted,
            "aliases",
            lambda: f"{sent}: its request went to {indexes}",
        )
    for shard, records in run.log.items():
        dropped = set()
        for record in (record for record in records.values() if record["index"] in deleted):
            if record["op"] == "drop":
                dropped.add(record["index"])
            else:
                run.require(
                    record["index"] not in dropped,
                    "aliases",
                    lambda: f"shard {shard} has {record} after its index's drop",
                )
