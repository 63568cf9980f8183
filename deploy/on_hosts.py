#!/usr/bin/env python3
"""Runs a scenario on many Linux machines, in steps that you carry to them by any means. See docs/performance.md.

`lay-out` writes one folder, with the release, every node's files and a copy of this script. Each host gets that folder,
and runs the other steps from the copy. It holds all of the cluster's secrets, so this is for test clusters only.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
GENERATOR = "generator"
ROLES = ["metadata", "coordinator", "writer", "broker", "object-log", "object-store", "indexer", GENERATOR]
CLUSTER_OPTIONS = ["shards", "replicas", "partitions", "backend", "retention"]
# The processes of a host share half of its memory as heap, by weight, up to this many MiB for each unit.
MOST_MIB_PER_WEIGHT = 2048
WEIGHTS = dict(zip(ROLES, [1, 1, 2, 2, 3, 2, 8, 6]))
SAMPLE_PERIOD_S = 2
LEAST_CORES_SHOWN = 0.02


def read_hosts(file):
    """A line is `HOST ZONE ROLE...`, and `writer*3` stands for three writers."""
    hosts = {}
    for line in file.read_text().splitlines():
        words = line.partition("#")[0].split()
        if not words:
            continue
        matches = [re.fullmatch(rf"({'|'.join(ROLES)})(?:\*(\d+))?", word) for word in words[2:]]
        if not matches or not all(matches) or words[0] in hosts:
            sys.exit(f"{file}: '{line}' is not a new HOST, its ZONE, and some of {', '.join(ROLES)}")
        hosts[words[0]] = {
            "zone": words[1],
            "roles": [match[1] for match in matches for _ in range(int(match[2] or 1))],
        }
    if not any(GENERATOR in host["roles"] for host in hosts.values()):
        sys.exit(f"{file}: no host has a generator")
    return hosts


def lay_out(args):
    hosts = read_hosts(args.hosts)
    scenario = json.loads(args.scenario.read_text())
    options = {key: value for key, value in scenario.get("cluster", {}).items() if key in CLUSTER_OPTIONS}
    options |= {"port": args.port, "object_latency": "s3" if "object_store" in scenario else "local"}
    options |= dict(option.split("=", 1) for option in args.option)
    machines = [
        {"host": name, "zone": host["zone"], "roles": [role for role in host["roles"] if role != GENERATOR]}
        for name, host in hosts.items()
    ]
    folder = args.folder.resolve()
    folder.mkdir(mode=0o700, parents=True)
    (folder / "release").mkdir()
    subprocess.run(["tar", "-xzf", args.release, "-C", folder / "release", "--strip-components", "1"], check=True)
    (folder / "hosts.yaml").write_text(json.dumps({"options": options, "hosts": machines}, indent=1))
    table = subprocess.check_output([launcher(folder), "init", "hosts.yaml", "--out", "cluster"], cwd=folder, text=True)
    nodes = [
        {"host": host, "role": role, "name": name, "url": url}
        for host, role, name, url in re.findall(r"(\S+) +shardlog run (\S+) --config (\S+)/\S+ *(http\S+)?", table)
    ]
    generators = [name for name, host in hosts.items() for role in host["roles"] if role == GENERATOR]
    nodes += [
        {"host": host, "role": GENERATOR, "name": f"{GENERATOR}-{part}", "url": "", "part": f"{part}/{len(generators)}"}
        for part, host in enumerate(generators, 1)
    ]
    (folder / "plan.json").write_text(json.dumps(nodes, indent=1))
    shutil.copy(args.scenario, folder / "scenario.json")
    shutil.copy(__file__, folder)
    print(f"Copy {folder} to each host, and there run: {Path(__file__).name} start HOST --work DIR --logs DIR")


def launcher(folder=HERE):
    return folder / "release" / "shardlog"


def plan(host=None):
    nodes = [node for node in json.loads((HERE / "plan.json").read_text()) if host in (None, node["host"])]
    return nodes or sys.exit(f"the hosts file has no host {host}")


def access(roles=("writer", "indexer")):
    urls = ",".join(node["url"] for node in plan() if node["role"] in roles)
    ca = ["--ca", HERE / "cluster" / "ca.pem"] if urls.startswith("https") else []
    return ["--url", urls, "--token-file", HERE / "cluster" / "token", *ca]


def launch(args, name, command, environment=None, cwd=None):
    """Starts a process that outlives this one, and notes its pid with its start time, since pids are used again."""
    environment = os.environ | {"XDG_CACHE_HOME": str(args.work / "cache")} | (environment or {})
    with open(args.logs / f"{name}.log", "a") as log:
        process = subprocess.Popen(
            command, cwd=cwd, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    (args.work / f"{name}.pid").write_text(f"{process.pid} {stat(Path(f'/proc/{process.pid}'))[1][19]}")
    return process


def stat(task):
    """The name of a process or thread, and the fields after it; see proc_pid_stat(5)."""
    name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
    return name, fields.split()


def running(work):
    """The pids of what the steps have started here, by name."""
    pids = {}
    for file in work.glob("*.pid"):
        try:
            pid, started = file.read_text().split()
            fields = stat(Path("/proc", pid))[1]
        except (OSError, ValueError):
            continue
        if fields[19] == started and fields[0] != "Z":
            pids[file.stem] = int(pid)
    return pids


def jvm_options(args, node):
    """Those of the environment come last, so that they win."""
    weights = sum(WEIGHTS[other["role"]] for other in plan(args.host))
    memory_mib = args.memory_mib or os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    heap_mib = WEIGHTS[node["role"]] * min(MOST_MIB_PER_WEIGHT, memory_mib // 2 // weights)
    own = f"SHARDLOG_{node['role'].upper().replace('-', '_')}_OPTS"
    shared = "SHARDLOG_OPTS" if node["role"] == GENERATOR else "SHARDLOG_NODE_OPTS"
    heap = f"-Xmx{heap_mib}m -Xms{heap_mib}m -XX:+AlwaysPreTouch"
    return {shared: f"{heap} {os.environ.get(shared, '')} {os.environ.get(own, '')}"}


def start(args):
    alive = running(args.work)
    for node in plan(args.host):
        name, home = node["name"], args.work / node["name"]
        if node["role"] != GENERATOR and name not in alive:
            if not home.exists():
                shutil.copytree(HERE / "cluster" / name, home)
                subprocess.run(["chmod", "-R", "go=", home], check=True)
            launch(args, name, [launcher(), "run", "--config", home / "node.yaml"], jvm_options(args, node))
    if "sampler" not in alive:
        launch(
            args, "sampler", [sys.executable, __file__, "sample", args.host, "--work", args.work, "--logs", args.logs]
        )


def generate(args):
    parts = []
    for node in plan(args.host):
        if node["role"] == GENERATOR:
            command = [launcher(), "bench", HERE / "scenario.json", "--part", f"{args.run}:{node['part']}"]
            command += access(args.gateways.split(",")) + args.rest
            parts.append(launch(args, node["name"], command, jvm_options(args, node), cwd=args.logs))
    sys.exit(0 if args.detach else any([part.wait() for part in parts]))


def stop(args):
    while pids := running(args.work):
        for pid in pids.values():
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.2)
    for node in plan(args.host):
        if (args.work / node["name"]).exists():
            shutil.rmtree(args.work / node["name"])


def sample(args):
    """Appends a line for each period, with the cores that were used in it."""
    roles = {node["name"]: node["role"] for node in plan(args.host)}
    before, before_s = read_ticks(args.work, roles), time.time()
    while True:
        time.sleep(SAMPLE_PERIOD_S)
        ticks, now_s = read_ticks(args.work, roles), time.time()
        cores = Counter()
        for (kind, source), count in ticks.items():
            cores[kind] += max(0, count - before.get((kind, source), 0)) / os.sysconf("SC_CLK_TCK") / (now_s - before_s)
        line = {
            "host": args.host,
            "at_s": now_s,
            "cores": {kind: round(used, 3) for kind, used in cores.items() if used},
        }
        with open(args.logs / "cpu.jsonl", "a") as file:
            print(json.dumps(line), file=file)
        before, before_s = ticks, now_s


def read_ticks(work, roles):
    user, nice, system, idle, io_wait, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {
        ("machine.busy", ""): user + nice + system + irq + soft_irq,
        ("machine.idle", ""): idle + io_wait,
        ("machine.stolen", ""): steal,
    }
    for name, pid in running(work).items():
        process = Path(f"/proc/{pid}")
        for task in [process, *process.glob("task/*")] if name in roles else []:
            try:
                thread, fields = stat(task)
            except OSError:
                continue
            thread = re.sub(r"@.*|[-#]\d+", "", thread.replace(name, "")).lower()
            suffix = "" if task == process else "." + (re.sub(r"\W+", "_", thread).strip("_") or "loop")
            ticks[roles[name] + suffix, str(task)] = int(fields[11]) + int(fields[12])
    return ticks


def print_cpu(folders, from_s, to_s):
    """Prints the mean cores of a period for each host, and then for each role and thread over all hosts."""
    samples = defaultdict(list)
    for file in (file for folder in folders for file in folder.rglob("cpu.jsonl")):
        for line in map(json.loads, file.read_text().split("\n")[:-1]):
            if from_s < line["at_s"] <= to_s:
                samples[line["host"]].append(Counter(line["cores"]))
    total = Counter()
    for host, lines in sorted(samples.items()):
        mean = {kind: used / len(lines) for kind, used in sum(lines, Counter()).items()}
        total.update(mean)
        shown = [kind for kind in sorted(mean) if kind in ROLES or kind.startswith("machine.")]
        print(f"{host}: " + ", ".join(f"{kind} {mean[kind]:.2f}" for kind in shown))
    for kind, used in sorted(total.items()):
        if used >= LEAST_CORES_SHOWN:
            print(f"host_cores.{kind} {used:.2f}")


def cpu(args):
    print_cpu(args.folders, time.time() - args.last_s, time.time())


def report(args):
    parts = [
        part for folder in args.folders for part in folder.rglob("*.part") if part.stem.rpartition("-")[0] == args.run
    ]
    if not parts:
        sys.exit(f"these folders hold no part of the run {args.run}")
    args.json.unlink(missing_ok=True)
    merged = subprocess.run([launcher(), "bench-merge", *parts, "--seconds", "--json", args.json], check=False)
    if args.json.exists():
        metrics = json.loads(args.json.read_text())["metrics"]
        print_cpu(args.folders, metrics["full_rate_from_unix_s"], metrics["full_rate_to_unix_s"])
    sys.exit(merged.returncode)


def ask(args):
    sys.exit(subprocess.run([launcher(), *args.rest, *access()], check=False).returncode)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)

    def step(action, summary, on_host=False):
        own = steps.add_parser(action.__name__.replace("_", "-"), help=summary, description=summary)
        own.set_defaults(action=action)
        if on_host:
            own.add_argument("host", help="this host's name in the hosts file")
            own.add_argument("--work", type=folder, required=True, help="for the nodes' data")
            own.add_argument("--logs", type=folder, required=True, help="for logs and results")
            own.add_argument("--memory-mib", type=int, help="the host's memory, if it may not use all of it")
        return own

    def folder(path):
        Path(path).mkdir(parents=True, exist_ok=True)
        return Path(path).resolve()

    own = step(lay_out, "write the folder that every host gets")
    own.add_argument("hosts", type=Path, help=read_hosts.__doc__)
    own.add_argument("scenario", type=Path)
    own.add_argument("folder", type=Path, help="it must not exist")
    own.add_argument("--release", type=Path, required=True, help="the archive that `shardlog release` built")
    own.add_argument("--port", type=int, default=9200, help="each host's first port")
    own.add_argument("--option", action="append", default=[], help="an option of `init`, such as tls=false")
    step(start, "start those of this host's nodes that are not running, and record their CPU", True)
    step(ask, "run the `shardlog` command that follows `--` on the cluster, such as `wait` or `status`")
    own = step(generate, "run this host's generators, with the options of `bench` that follow `--`", True)
    own.add_argument("run", help="a name that the cluster has not seen, the same on every host")
    own.add_argument("--gateways", default="writer,indexer", help="the roles that get the queries")
    own.add_argument("--detach", action="store_true", help="return at once")
    own = step(cpu, "print the recent CPU by host, role and thread")
    own.add_argument("folders", type=Path, nargs="+", help="the logs of one host or of several")
    own.add_argument("--last-s", type=float, default=30)
    own = step(report, "merge the generators' results, and add the hosts' CPU at the full rate")
    own.add_argument("run")
    own.add_argument("folders", type=Path, nargs="+", help="the logs of all hosts")
    own.add_argument("--json", type=Path, default=Path("report.json"))
    step(stop, "kill what the steps have started on this host, and delete its nodes' data", True)
    step(sample, "record this host's CPU until killed; `start` runs it", True)

    words = sys.argv[1:]
    end = words.index("--") if "--" in words else len(words)
    args = parser.parse_args(words[:end], argparse.Namespace(rest=words[end + 1 :]))
    args.action(args)


if __name__ == "__main__":
    main()
