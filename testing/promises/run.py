#!/usr/bin/env python3
"""Checks shardlog's promises from outside.

    run.py SCENARIO [SEED]      from the project's root, as root
    run.py judge HISTORY        judges a saved history again
    run.py selftest [HISTORY]   shows that the judge notices each way of doctoring a sound history

It exits with 0 only if every promise held, and its last line is the verdict. It needs iproute2, util-linux, nftables,
e2fsprogs and (for clocks) faketime. A run has its own network, mount and pid namespaces, so nothing outlives it. Its
history and the nodes' logs are kept in $PROMISES_DIR.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from pathlib import Path

import archive_scenarios
import backlog_cases
import corruptions
import feed_scenarios
import job_scenarios
import log_scenarios
import operator_scenarios
import outage_scenarios
import recorder
import reproductions
import scenarios
import stop_scenarios
import tier_scenarios
from judge import judge
from trial import GaveUp, Trial

SCENARIOS = {
    function.__name__.replace("_", "-"): function
    for function in (
        scenarios.partitions,
        scenarios.gray,
        scenarios.power,
        scenarios.old_disks,
        scenarios.changes,
        scenarios.backends,
        scenarios.members,
        scenarios.zones,
        scenarios.upgrade,
        scenarios.rolling_upgrade,
        scenarios.clocks,
        scenarios.fleets,
        scenarios.damage,
        tier_scenarios.layouts,
        tier_scenarios.followers,
        tier_scenarios.backlogs,
        feed_scenarios.feeds,
        log_scenarios.windows,
        log_scenarios.cut_writers,
        job_scenarios.restores,
        outage_scenarios.outages,
        outage_scenarios.detours,
        outage_scenarios.three_failures,
        stop_scenarios.recoveries,
        archive_scenarios.archives,
        archive_scenarios.lost_brokers,
        stop_scenarios.runbook_upgrade,
        operator_scenarios.single_faults,
        operator_scenarios.lost_zones,
        operator_scenarios.stops,
        operator_scenarios.roll_upgrade,
        operator_scenarios.seats,
        operator_scenarios.compressions,
        operator_scenarios.reloads,
        operator_scenarios.mirrors,
        corruptions.sample,
        *reproductions.ALL,
        *backlog_cases.ALL,
        outage_scenarios.new_field_in_outage,
    )
}
RUNS = Path(os.environ.get("PROMISES_DIR", Path(tempfile.gettempdir()) / "shardlog-promises")).resolve()
SAMPLE = Path(__file__).with_name("sample.jsonl.gz")
LIMIT_S = 430


def report(events, title, folder=None):
    checker = judge(events)
    injected = Counter(fault["name"].split(":")[0] for fault in checker.events["fault"])
    recoveries = [event["took"] for event in checker.events["converged"] if event["what"].startswith("green")]
    busy = [event["busy"] for event in checker.events["cpu"]] or [0]
    summary = {
        "checked": {name: count for name, count in checker.counts.items() if count},
        "faults": injected,
        "slowest answer": round(checker.slowest, 2),
        "slowest write to every shard": round(max((e["took"] for e in checker.events["everywhere"]), default=0), 2),
        "the worst shard's p99 and the longest wait in switches": [round(wait, 2) for wait in checker.switch_waits],
        "longest wait for green": round(max(recoveries, default=0), 1),
        "longest wait after healing": round(max((wait["after_healing"] for wait in checker.waits), default=0), 1),
        "the cores' load": {
            "mean": round(sum(busy) / len(busy), 2),
            "seconds": len(busy),
            "over 90%": sum(share > 0.9 for share in busy),
        },
        "nodes' seconds on cores": {
            key: round(sum(event[key] for event in checker.events["cores"])) for key in ("ran", "queued")
        },
    }
    for name, value in summary.items():
        print(f"{name}: {json.dumps(value)}")
    shown = []
    for wait in checker.waits:
        if len(shown) < 4 and wait["faults"] not in shown:
            shown.append(wait["faults"])
            print(
                f"wait: shard {wait['shard']} took no write for {wait['took']:.1f} s from {wait['at']:.1f},"
                f" in {wait['faults']}"
            )
    for label, groups in (("note", checker.notes), ("BROKEN", checker.broken)):
        for name, messages in groups.items():
            print(f"{label}: {name} ({len(messages)})", *(message[:700] for message in messages[:3]), sep="\n    ")
    if folder:
        (folder / "summary.json").write_text(
            json.dumps(summary | {"waits": checker.waits, "notes": checker.notes, "broken": checker.broken})
        )
    print(f"FAIL {title}: {', '.join(checker.broken)}" if checker.broken else f"PASS {title}: every promise held")
    return 1 if checker.broken else 0


def stop(number, _):
    raise TimeoutError(signal.Signals(number).name)


def run(name, seed):
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)  # libfaketime leaves files there.
    folder = RUNS / f"{name}-{seed}-{time.strftime('%H%M%S')}"
    trial = Trial(folder, seed)
    for number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(number, stop)
    signal.alarm(LIMIT_S)
    try:
        SCENARIOS[name](trial)
    except GaveUp:
        trial.say("the run stops here. The end of the log was never read, so its last acks will count as missing")
    except (Exception, KeyboardInterrupt):
        trial.expect(False, "the run finishes", traceback.format_exc())
    finally:
        signal.alarm(0)
        trial.close()
    trial.history.save(folder / "history.jsonl.gz")
    print(f"history: {folder}/history.jsonl.gz")
    return report(recorder.load(folder / "history.jsonl.gz"), f"{name} {seed}", folder)


def main(words):
    if len(words) == 2 and words[0] == "judge":
        return report(recorder.load(words[1]), words[1])
    if words[:1] == ["selftest"]:
        wrong = corruptions.selftest(recorder.load(words[1] if words[1:] else SAMPLE))
        print(
            *wrong, f"{'FAIL' if wrong else 'PASS'} selftest: {len(corruptions.EXPECTED)} doctored histories", sep="\n"
        )
        return 1 if wrong else 0
    if not words or words[0] not in SCENARIOS or not Path("shardlog").exists():
        print(
            __doc__, *(f"{name:25}{function.__doc__.splitlines()[0]}" for name, function in SCENARIOS.items()), sep="\n"
        )
        return 2
    if os.getpid() == 1:
        return run(words[0], int(words[1]) if words[1:] else 1)
    RUNS.mkdir(parents=True, exist_ok=True)
    for launcher in ["./shardlog"] + ([scenarios.previous_release(RUNS)] if words[0].endswith("upgrade") else []):
        subprocess.run([launcher, "--help"], check=True, stdout=subprocess.DEVNULL)  # Builds it, if need be.
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "--mount",
            "--pid",
            "--fork",
            "--mount-proc",
            "--kill-child=TERM",
            sys.executable,
            sys.argv[0],
            *words,
        ],
    )


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
