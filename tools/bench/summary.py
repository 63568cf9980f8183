#!/usr/bin/env python3
"""Prints a report of `shardlog bench --json` in a few lines, for comparing many runs.

Usage: summary.py REPORT [DIR], where DIR is the run's --dir, whose logs' warnings are then counted.
"""

import collections
import json
import pathlib
import re
import sys

MOST_WARNINGS = 4
# The waits and cores of a run are shown as the worst of each period of this many seconds.
PERIOD_S = 5


def brief(value):
    if value is None:
        return "-"
    return f"{value:.0f}" if value >= 10 else f"{value:.2g}"


def checks(report):
    return " ".join(
        f"{check['metric'].removesuffix('_ms')}{'.' + check['event'] if 'event' in check else ''}"
        f"={brief(check['value'])}{'' if check['passed'] else '!'}"
        for check in report["checks"]
    )


def cores(metrics, prefix):
    """Each role's cores, and in brackets those of its threads."""
    roles = collections.defaultdict(dict)
    for name, value in metrics.items():
        if name.startswith(prefix):
            role, _, thread = name.removeprefix(prefix).partition(".")
            roles[role.removesuffix("_cpu_cores")][thread] = value
    lines = []
    for role, threads in roles.items():
        total = threads.pop("", None) or 0
        parts = ",".join(f"{name[:10]} {used:.2f}".replace(" 0.", " .") for name, used in threads.items() if used)
        lines.append(f"{role} {total:.1f}[{parts}]")
    return " ".join(lines)


def over_time(seconds, column):
    values = [second.get(column) or 0 for second in seconds]
    return " ".join(brief(max(values[at : at + PERIOD_S])) for at in range(0, len(values), PERIOD_S))


def warnings(folder):
    counts = collections.Counter()
    for log in folder.rglob("*.log"):
        for found in re.finditer(r"(?:WARN|ERROR) (?!RequestLog|Replica )\S+ - (.*)", log.read_text(errors="replace")):
            counts[re.sub(r"\d+", "N", found[1])[:60]] += 1
    return "; ".join(f"{count}x {text}" for text, count in counts.most_common(MOST_WARNINGS))


def main(report_file, folder=None):
    report = json.loads(pathlib.Path(report_file).read_text())
    metrics = report["metrics"]
    if folder:
        print("warnings:", warnings(pathlib.Path(folder)))
    for column in ("ack_p99_ms", "query_p99_ms", "cpu_cores.all.compilers"):
        print(f"{column}:", over_time(report.get("seconds", []), column))
    for column in sorted({name for second in report.get("seconds", []) for name in second}):
        if column.startswith("stage_ms."):
            print(f"{column}:", over_time(report["seconds"], column))
    print(cores(metrics, "cpu_cores."))
    print(cores({name: value for name, value in metrics.items() if name.startswith("generator_cpu_cores")}, ""))
    print(checks(report))
    print(
        *(f"{name}={brief(metrics.get(name))}" for name in ("unordered_moves", "generator_late_p99_ms")),
        "broken:",
        [name for name, promise in report.get("promises", {}).items() if promise["broken"]],
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
