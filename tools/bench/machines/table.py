#!/usr/bin/env python3
"""Prints where the time of a run on many machines went, as Markdown.

Usage: table.py DIR [END_S]

DIR has `report.json` from `bench-merge`, and a folder for each machine with the output of `sample.py machine` as
`machine.jsonl`. One folder also has that of `sample.py cluster` as `cluster.jsonl`, and one has `generator.log`.
"""

import collections
import datetime
import itertools
import json
import math
import pathlib
import re
import statistics
import sys

# A switch counts as a phase of its own for this long, and so does the start of the load, when the rate rises.
SWITCH_S = 10
RAMP_S = 30
CAUGHT_UP_MS = 1000
LOADED_FRACTION = 0.999
THREADS_SHOWN = 6


def samples(path):
    """A sampler that was ended may have left half a line."""
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]


def role_of(process):
    return re.sub(r"-\d+$", "", process)


def brief(value):
    if not math.isfinite(value):
        return "Infinite" if value > 0 else "-"
    return f"{value:,.0f}" if value >= 10 else f"{value:.1f}"


def table(title, headings, rows):
    print(f"\n## {title}\n")
    for row in (headings, ["---"] * len(headings), *rows):
        print("|", " | ".join(cell if isinstance(cell, str) else brief(cell) for cell in row), "|")


class Machine:
    def __init__(self, path, zero):
        self.cores, self.seconds = (lines := samples(path))[0]["cores"], lines[1:]
        self.started = {}
        for second in self.seconds:
            second["at"] -= zero
            for process in {kind.split("/")[0] for kind in second["threads"]} - {"other"}:
                self.started.setdefault(process, second["at"])
        self.role = min(map(role_of, self.started), key=lambda role: (role == "coordinator", role), default="other")

    def use(self, start, end):
        """Cores, and MB a second, by name. A kind of thread has a slash in its name."""
        seconds = [second for second in self.seconds if start - 1 <= second["at"] <= max(end, start + 1)]
        use = collections.Counter()
        if len(seconds) < 2:
            return use
        first, last = seconds[0], seconds[-1]
        span = last["at"] - first["at"]
        for name, at in (("idle", 3), ("disk", 4), ("stolen", 7)):
            use[name] = (last["cpu"][at] - first["cpu"][at]) / 100 / span
        for second in seconds[1:]:
            for kind, (run, wait, _) in second["threads"].items():
                process, thread = kind.split("/", 1)
                use["others" if process == "other" else "nodes"] += run / 1000 / span
                if process != "other":
                    use[f"{role_of(process)}/{thread}"] += run / 1000 / span
                    use["queued"] += wait / 1000 / span
        # A tunnel's bytes pass several links, and those of a loop device several disks.
        use["sent"] = max(link[2] - first["links"][name][2] for name, link in last["links"].items() if name != "lo")
        use["written"] = 512 * max(
            disk[1] - first["disks"].get(name, [0, 0])[1] for name, disk in last["disks"].items()
        )
        use["sent"] /= 1e6 * span
        use["written"] /= 1e6 * span
        use["cores"] = self.cores
        return use


class Run:
    def __init__(self, folder, end):
        said = next(folder.glob("*/generator.log")).read_text()
        self.zero = datetime.datetime.fromisoformat(re.search(r"time 0 is (\S+)", said)[1]).timestamp()
        self.seconds = json.loads((folder / "report.json").read_text())["seconds"]
        self.end = min(end, len(self.seconds))
        orders = re.findall(r"([\d.]+) s  \S+: switch every shard to (\S+)", said)
        self.switches = [(float(at), to) for at, to in orders if float(at) < self.end]
        self.machines = [Machine(path, self.zero) for path in sorted(folder.glob("*/machine.jsonl"))]
        self.home = {node: machine for machine in self.machines for node in machine.started}
        polls = samples(next(folder.glob("*/cluster.jsonl")))
        self.statuses = [(poll["at"] - self.zero, poll["status"]) for poll in polls if "status" in poll]
        self.ends = [end for poll in polls for end in poll.get("ends", [])]
        self.start = min(min(machine.started.values()) for machine in self.machines if machine.started)
        self.load = next(
            at for at, status in self.statuses if any(p["documents"] for p in status["layout"]["partitions"])
        )

    def phases(self):
        edges = [("Start", self.start), ("Load", self.load), ("Rising", 0), ("Steady", RAMP_S)]
        for at, to in self.switches:
            edges += [(f"Switch to {to}", at), (f"On {to}", at + SWITCH_S)]
        return [(name, start, end) for (name, start), (_, end) in itertools.pairwise([*edges, ("", self.end)])]

    def when(self, start, done):
        """For each node, how long after `start` it first was done."""
        times = {}
        for at, status in self.statuses:
            for node in status["nodes"] if start <= at <= self.end else ():
                if (
                    (is_done := done(node)) is not None
                    and times.setdefault(node["name"], math.inf) == math.inf
                    and is_done
                ):
                    times[node["name"]] = at - start
        return [(took, [name]) for name, took in times.items()]

    def loaded(self):
        before = [(at, status["layout"]["partitions"]) for at, status in self.statuses if self.load <= at < 0]
        for number, full in enumerate(before[-1][1]):
            at = next(at for at, parts in before if parts[number]["documents"] >= LOADED_FRACTION * full["documents"])
            yield at - self.load, [replica["indexer"] for replica in full["replicas"]]

    def moved(self, order, to):
        """A shard that was there already took no time."""
        for shard in range(self.statuses[-1][1]["shards"]):
            ends = [(end["ended_at"] / 1e6 - self.zero, end) for end in self.ends if end["shard"] == shard]
            at, end = next(
                ((at, end) for at, end in ends if at >= order and to in (end["backend"], end["to"])), (math.inf, {})
            )
            yield 0 if end.get("backend") == to else at - order, [end.get("writer")]

    def finishes(self):
        yield (
            "Start: nodes are ready",
            self.start,
            self.when(self.start, lambda n: n["liveness"] == "up" and not n["waiting_for"]),
        )
        yield "Load: partitions have every document", self.load, list(self.loaded())
        for at, to in self.switches:
            yield f"Switch to {to}: shards are sealed", at, list(self.moved(at, to))
            current = self.when(
                at + 1,
                lambda n: n["figures"].get("lag_millis", math.inf) < CAUGHT_UP_MS if n["role"] == "indexer" else None,
            )
            yield "Catching up: indexers are within 1 s of the log", at + 1, current

    def stolen_percent(self, finished, start, end):
        uses = [self.home[node].use(start, end) for _, nodes in finished for node in nodes if node in self.home]
        cores = sum(use["cores"] for use in uses)
        return 100 * sum(use["stolen"] for use in uses) / cores if cores else -math.inf


def tails(run):
    for name, start, finished in run.finishes():
        finished.sort(key=lambda each: each[0])
        most = math.ceil(0.9 * len(finished))
        half, ninety, last = (finished[at - 1][0] for at in (math.ceil(len(finished) / 2), most, len(finished)))
        stolen = (run.stolen_percent(some, start, start + last) for some in (finished[:most], finished[most:]))
        yield name, str(len(finished)), half, ninety, last, *stolen


def requests(run):
    columns = ("ack_p50_ms", "ack_p99_ms", "query_p50_ms", "query_p99_ms.get", "query_p99_ms", "change_visible_p99_ms")
    for name, start, end in run.phases():
        if seconds := run.seconds[max(0, round(start)) : max(0, round(end))]:
            middles = (statistics.median([s[c] for s in seconds if s[c] is not None] or [-math.inf]) for c in columns)
            yield name, *middles, statistics.mean(second["query_failed_per_s"] for second in seconds)


def uses(run):
    for name, start, end in run.phases():
        for role in sorted({machine.role for machine in run.machines}):
            yield name, role, sum((m.use(start, end) for m in run.machines if m.role == role), collections.Counter())


def busiest(use):
    return ", ".join([f"{kind} {brief(cores)}" for kind, cores in use.most_common() if "/" in kind][:THREADS_SHOWN])


def main(folder, end="inf"):
    run = Run(pathlib.Path(folder), float(end))
    table(
        "When they had finished, in seconds",
        ("Phase", "Count", "Half", "90%", "Last", "% stolen from the first 90%", "From the rest"),
        tails(run),
    )
    table(
        "Requests of the median second, in ms",
        (
            "Phase",
            "Write p50",
            "p99",
            "Query p50",
            "Get p99",
            "Query p99",
            "A price shows, p99",
            "Failed queries a second",
        ),
        requests(run),
    )
    used = [(name, role, use) for name, role, use in uses(run) if use["cores"]]
    shares = ("nodes", "others", "disk", "stolen", "idle", "queued")
    table(
        "The machines' time, in % of their cores",
        ("Phase", "Machines", "Cores", "Nodes", "Kernel threads and other programs", "Disk", "Stolen", "Idle")
        + ("Nodes' threads that wait for a core", "Sent, MB/s", "Written, MB/s"),
        [
            (
                name,
                role,
                use["cores"],
                *(100 * use[share] / use["cores"] for share in shares),
                use["sent"],
                use["written"],
            )
            for name, role, use in used
        ],
    )
    table(
        "Cores by thread",
        ("Phase", "Machines", "Threads"),
        [(name, role, busiest(use)) for name, role, use in used],
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
