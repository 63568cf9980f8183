"""Bounds the running time of each record. It leaves out outages, whose start clients see only roughly."""

from collections import defaultdict
from itertools import pairwise
from math import inf

# In seconds. An owner reports its idle time up to 3 s late, and a commit, a handover or a gentle stop takes a moment.
REPORT_SLACK = 6
# How long after a fault reports may still fail.
RECOVERY = 10


def epoch_of(segment):
    return int(segment["id"].split("-")[1])


def takeovers(run):
    """By shard, the timestamps at which a new owner ended the last one's segment, and when that one was killed."""
    times, killed = defaultdict(dict), {}
    kills = [event for event in run.events["node"] if event["state"] == "killed"]
    for listing in run.events["chains"]:
        for view in (view for view in listing["shards"] or [] if view["segments"]):
            owner = view["shard"], epoch_of(view["segments"][-1])
            if owner not in killed:
                later = (kill["t"] for kill in kills if kill["node"] == view["writer"] and kill["t"] > listing["t1"])
                killed[owner] = min(later, default=inf)
            for old, new in pairwise(view["segments"]):
                if old["ended_at"] and 0 < epoch_of(old) < epoch_of(new):  # A copy has the epoch 0.
                    times[view["shard"]][old["ended_at"]] = killed.get((view["shard"], epoch_of(old)), inf)
    return times


def calm_after(run, t):
    """For how many seconds from `t` this release ran with no fault."""
    starts = [fault["t"] for fault in run.events["fault"] if t < fault.get("t1", inf) + RECOVERY]
    starts += [event["t"] for event in run.events["node"] if t < event["t"] + RECOVERY]
    return min(starts, default=inf) - t if t > run.upgraded_at else 0


def idle_micros(run, place, ends):
    """The least and the most time that owners may have reported between a record and the takeovers that follow it."""
    last, sent = run.record_at(place)["timestamp"], run.owner.get(place)
    least = min(min(ends) - last, calm_after(run, run.known_by[place]) * 1e6) - REPORT_SLACK * 1e6
    alive = ends[max(ends)] + REPORT_SLACK - sent.invoked if sent and len(ends) == 1 else inf
    return max(0, least), max(0, min(max(ends) - last, alive * 1e6))


def in_running_time(run, shard, taken_over):
    """Adds `running`, the least and the most, to one shard's records. They part only at a takeover."""
    least, most, last, before = 0, 0, inf, None
    for position, record in run.log[shard].items():
        if ends := {at: killed for at, killed in taken_over.items() if last < at <= record["timestamp"]}:
            least_idle, most_idle = idle_micros(run, (shard, before), ends)
            least += least_idle - (max(ends) - last)
            most += most_idle - (max(ends) - last)
        last, before = record["timestamp"], position
        yield position, record | {"running": (last + least, last + most)}
