"""A cluster made with `shardlog init`, whose nodes are started with `shardlog run`, each on a host of its own."""

import contextlib
import glob
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machines import SUBNET, Cores, Disk, Network, sh
from recorder import now

PORT = 14000
SHAPE = {"metadata": 3, "coordinator": 2, "writer": 3, "broker": 3, "object-log": 2, "object-store": 3, "indexer": 2}
STATEFUL = ("metadata", "broker", "object-store", "indexer")
JVM = "-Xmx448m -Xms64m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"


def this_release():
    return str(Path("shardlog").resolve())


class Node:
    def __init__(self, name, ip, zone, home, launcher):
        self.name, self.ip, self.zone, self.home, self.launcher = name, ip, zone, home, launcher
        self.role = name.rsplit("-", 1)[0]
        self.data = home / "data"
        self.process = self.disk = None
        self.paused = self.runs_previous = False

    def __repr__(self):
        return self.name

    @property
    def running(self):
        return self.process is not None and self.process.poll() is None

    def core_seconds(self):
        """How long its present threads have run, and how long they have waited for a core."""
        ran = queued = 0
        for path in glob.glob(f"/proc/{self.process.pid}/task/*/schedstat"):
            with contextlib.suppress(OSError):  # The thread has ended.
                times = Path(path).read_text().split()
                ran, queued = ran + int(times[0]) / 1e9, queued + int(times[1]) / 1e9
        return {"ran": ran, "queued": queued}


class Cluster:
    def __init__(
        self,
        folder: Path,
        history,
        shape=None,
        shards=8,
        retention=8,
        backend="brokers",
        disks=False,
        clocks=False,
        launcher="./shardlog",
        latency="local",
        tls=False,
        indexer_zones=3,
        same_promises=False,
    ):
        """With `same_promises`, the judge excuses nothing that another launcher's nodes do."""
        self.same_promises = same_promises
        self.folder, self.history, self.shards, self.clocks = folder, history, shards, clocks
        self.launcher = str(Path(launcher).resolve())
        self.network, self.nodes, self.retired = Network(), {}, []
        self.retiring, self.paces, self.started_at = threading.Lock(), False, 0
        history.add("cluster", shards=shards, retention=retention, latency=latency, tls=tls, rules=6)
        hosts = [
            (role, f"z{n % (indexer_zones if role == 'indexer' else 3) + 1}")
            for role, count in (SHAPE | (shape or {})).items()
            for n in range(count)
        ]
        folder.mkdir(parents=True)
        (folder / "hosts.yaml").write_text(
            f"options: {{shards: {shards}, port: {PORT}, retention: {retention}s, tls: {str(tls).lower()},"
            f" backend: {backend},"
            f" object_latency: {latency}}}\nhosts:\n"
            + "".join(
                f"  - {{host: {SUBNET}{n + 1}, zone: {zone}, roles: [{role}]}}\n"
                for n, (role, zone) in enumerate(hosts)
            )
        )
        self.homes = folder / "nodes"
        sh(self.launcher, "init", folder / "hosts.yaml", "--out", self.homes)
        self.tls = ssl.create_default_context(cafile=self.homes / "ca.pem") if tls else None
        self.token = (self.homes / "token").read_text().strip()
        for line in (self.homes / "hosts").read_text().splitlines():
            node = self._house(*line.split())
            if disks and node.role in STATEFUL:
                node.disk = Disk(node.data)

    def _house(self, name, ip, zone):
        self.network.add_host(ip)
        node = Node(name, ip, zone, self.homes / name, self.launcher)
        self.nodes = self.nodes | {name: node}  # Clients iterate over it meanwhile.
        (node.home / "clock").write_text("+0\n")
        return node

    def __getitem__(self, name):
        return self.nodes[name]

    def of(self, *roles):
        return [node for node in self.nodes.values() if not roles or node.role in roles]

    def gateways(self):
        return self.of("writer", "indexer")

    def is_upgraded(self):
        return not any(node.runs_previous for node in self.of())

    def start(self, *nodes, at_once=False):
        for node in nodes:
            if self.paces and not at_once and now() < self.started_at + 1:
                Cores().await_room()
            self.started_at = now()
            environment = os.environ | {"SHARDLOG_NODE_OPTS": JVM}
            if self.clocks:
                environment |= {
                    "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                    "FAKETIME_TIMESTAMP_FILE": str(node.home / "clock"),
                    "FAKETIME_CACHE_DURATION": "1",
                    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                    "NO_FAKE_STAT": "1",
                }
            node.runs_previous = node.launcher != this_release() and not self.same_promises
            with open(node.home / "log", "ab") as log:
                node.process = subprocess.Popen(
                    [*self.network.enter(node.ip), node.launcher, "run", "--config", str(node.home / "node.yaml")],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=environment,
                    start_new_session=True,  # As `shardlog up` does: Linux shares busy cores among sessions.
                )
            self.history.add("node", node=node.name, state="started", previous=node.runs_previous)

    def kill(self, *nodes, gently=False):
        self.note_exits()
        victims = [node for node in nodes if node.process]
        for node in victims:
            self.history.add("cores", node=node.name, **node.core_seconds())
        for node in victims:
            self.history.add("node", node=node.name, state="killed")
            node.process.send_signal(signal.SIGTERM if gently else signal.SIGKILL)
        for node in victims:
            if node.disk:
                node.disk.thaw()
            node.process.wait()
            node.process, node.paused = None, False

    def note_exits(self):
        for node in self.of():
            if node.process and not node.running:
                log = (node.home / "log").read_text(errors="replace")
                self.history.add("exit", node=node.name, code=node.process.returncode, log=log[-1500:])
                self.history.add("node", node=node.name, state="killed")
                node.process = None

    def pause(self, *nodes):
        for node in nodes:
            if node.running:
                self.history.add("node", node=node.name, state="paused")
                node.paused = True
                node.process.send_signal(signal.SIGSTOP)

    def resume(self, *nodes):
        for node in nodes:
            if node.paused and node.running:
                node.process.send_signal(signal.SIGCONT)
                node.paused = False
                self.history.add("node", node=node.name, state="resumed")

    def impair(self, how, senders, receivers, both_ways=False):
        pairs = [(a.ip, b.ip) for a in senders for b in receivers]
        self.network.impair(how, pairs + ([(b, a) for a, b in pairs] if both_ways else []))

    def set_clock(self, node, offset_s):
        """Moves one process's wall clock, within a second. Its monotonic clock, and the machine's, stay right."""
        (node.home / "clock.next").write_text(f"{offset_s:+d}\n")
        (node.home / "clock.next").replace(node.home / "clock")
        self.history.add("clock", node=node.name, offset=offset_s)

    def back_up(self, node):
        self.pause(node)
        time.sleep(0.05)
        shutil.rmtree(node.home / "backup", ignore_errors=True)
        subprocess.run(["cp", "-a", node.data, node.home / "backup"], capture_output=True)
        self.resume(node)

    def wipe(self, node):
        sh("find", node.data, "-mindepth", "1", "-not", "-name", "lost+found", "-delete")
        if node.disk:
            sh("sync", "-f", node.data)

    def restore(self, node):
        self.wipe(node)
        sh("cp", "-a", f"{node.home}/backup/.", node.data)
        if node.disk:  # Or the next power loss would tear the copy.
            sh("sync", "-f", node.data)

    def cut_power(self, *nodes):
        """Returns how many of their disks provably lost unsynced data."""
        self.pause(*nodes)
        disks = [node.disk for node in nodes if node.disk]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(Disk.lose_power, disks))
            self.kill(*nodes)
            return sum(pool.map(Disk.regain_power, disks))

    def add(self, role, *options, like=None):
        number = 1 + sum(node.role == role for node in self.of() + self.retired)
        name, ip, zone = (
            f"{role}-{number}",
            f"{SUBNET}{len(self.nodes) + len(self.retired) + 1}",
            f"z{(number - 1) % 3 + 1}",
        )
        sh(
            self.launcher,
            "add",
            role,
            "--dir",
            self.homes,
            "--like",
            (like or self.of("metadata")[0]).home / "node.yaml",
            "--name",
            name,
            "--host",
            ip,
            "--port",
            PORT,
            "--zone",
            zone,
            *options,
        )
        return self._house(name, ip, zone)

    def promote(self, bucket):
        """Makes a new cluster from a mirror alone, on the hosts of this one, which is down. Returns what was said."""
        for node in self.of():
            self.retire(node)
        lines = (self.folder / "hosts.yaml").read_text().splitlines(keepends=True)
        description, self.homes = self.folder / "promoted.yaml", self.folder / "promoted"
        kept = "".join(line for line in lines if "object-store" not in line)
        description.write_text(f"{kept}bucket: {json.dumps(bucket)}\n")
        said = sh(self.launcher, "init", description, "--out", self.homes, "--promote")
        self.token = (self.homes / "token").read_text().strip()
        for name, ip, zone in map(str.split, (self.homes / "hosts").read_text().splitlines()):
            self.nodes = self.nodes | {name: Node(name, ip, zone, self.homes / name, self.launcher)}
        return said.split("Move each folder")[0]

    def namesake(self, node):
        """Another run of a node, with an empty disk and a new address. The cluster's list keeps the old one."""
        ip, home = f"{SUBNET}{100 + len(self.network.holders)}", node.home.with_name(f"{node}-moved")
        shutil.copytree(node.home, home, ignore=shutil.ignore_patterns("data", "log"))
        (home / "node.yaml").write_text(re.sub(re.escape(node.ip) + r"\b", ip, (home / "node.yaml").read_text()))
        self.network.add_host(ip)
        return Node(node.name, ip, node.zone, home, node.launcher)

    def retire(self, node):
        with self.retiring:
            self.kill(node)
            self.nodes = {name: other for name, other in self.nodes.items() if other is not node}
            self.retired.append(node)

    def windows(self):
        """The keys of the object log's windows, from the headers of the object store's larger files."""
        keys = set()
        for path in (path for node in self.of("object-store") for path in node.data.glob("state/*.object")):
            with contextlib.suppress(FileNotFoundError):
                if path.stat().st_size > 200_000:
                    with open(path, "rb") as file:
                        keys.update(re.findall(rb"shared/[^/]+/w-[0-9a-f]+", file.read(512)))
        return keys

    def connection_to(self, node, timeout):
        port = int(re.search(r"^http_port: (\d+)", (node.home / "node.yaml").read_text(), re.M)[1])
        if self.tls:
            return http.client.HTTPSConnection(node.ip, port, timeout=timeout, context=self.tls)
        return http.client.HTTPConnection(node.ip, port, timeout)

    def heal(self):
        self.network.heal()
        self.note_exits()
        for node in self.of():
            if node.disk:
                node.disk.thaw()
                node.disk.unfill()
            self.resume(node)
            if not node.process:
                self.start(node)

    def close(self, keep_logs_in: Path):
        self.kill(*self.of())
        keep_logs_in.mkdir(parents=True, exist_ok=True)
        for node in self.of() + self.retired:
            if (node.home / "log").exists():
                shutil.copy(node.home / "log", keep_logs_in / f"{node.name}.log")
            if node.disk and os.path.ismount(node.data):
                node.disk.unmount()
        shutil.rmtree(self.folder)
