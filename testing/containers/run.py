#!/usr/bin/env python3
"""Starts what the Helm chart of an unpacked release renders, as processes, and creates the cluster.

With --roll it then rotates every certificate and secret, and reschedules every pod, under a load that checks
every answer. It needs helm and PyYAML.
"""

import argparse
import json
import os
import secrets
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import yaml
from pods import Namespace, Pod

CREATE = "create --config /etc/shardlog/config/node.yaml /etc/shardlog/config/cluster.yaml"
SMALL_JVM = "-Xmx448m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
LIMITS = {"ack_max_ms": 1000, "query_worst_second_p99_ms": 1000, "query_failed_fraction": 0}
SINGLE_ROLES = ("metadata", "coordinator", "writer", "object-log", "object-store", "indexer")


class Trial:
    def __init__(self, options: argparse.Namespace, home: Path) -> None:
        self.options, self.home = options, home
        self.began = time.monotonic()
        values = {
            "ports": {"http": options.port, "binary": options.port + 1},
            "options": {"shards": 16, "backend": options.backend},
            "defaults": {"javaOptions": SMALL_JVM},
            "roles": {} if options.roll else {role: {"replicas": 1} for role in SINGLE_ROLES},
        }
        rendered = subprocess.check_output(
            ["helm", "template", "shop", options.release / "deploy/chart", "--namespace", "search", "--values", "-"],
            input=json.dumps(values),
            text=True,
        )
        self.namespace = Namespace("search", home, options.release, list(filter(None, yaml.safe_load_all(rendered))))
        self.writers = [pod for pod in self.namespace.pods if "writer" in pod.name]

    def say(self, what: str) -> None:
        print(f"{time.monotonic() - self.began:6.1f} s  {what}", flush=True)

    def spawn(self, command: str, token: str = "") -> subprocess.Popen:
        environment = {
            "SHARDLOG_URL": self.urls(),
            "SHARDLOG_CA": "trusted.pem",
            "SHARDLOG_TOKEN": token,
            "SHARDLOG_NO_CACHE": "1",
            "SHARDLOG_OPTS": f"-Xms256m -Xmx1g -Djdk.net.hosts.file={self.namespace.hosts}",
        }
        return subprocess.Popen(
            [self.options.release / "shardlog", *command.split()], cwd=self.home, env=os.environ | environment
        )

    def shardlog(self, command: str, token: str = "") -> None:
        assert self.spawn(command, token).wait() == 0, command

    def urls(self) -> str:
        return ",".join(f"https://{pod.host}:{pod.ports['https']}" for pod in self.writers)

    def new_credentials(self, name: str) -> tuple[dict[str, str], dict]:
        self.shardlog(f"certs --new-authority --authority {name} --out {name}/tls *.shop-nodes.search.svc")
        files = {"ca.crt": "ca.pem", "tls.crt": "node.pem", "tls.key": "node.key"}
        return {key: (self.home / name / "tls" / file).read_text() for key, file in files.items()}, {
            "secret": secrets.token_hex(24),
            "token": secrets.token_hex(24),
            "bucket": {"access_key": "shardlog", "secret_key": secrets.token_hex(24)},
        }

    def publish(self, tls: dict[str, str], known: dict, gap: float = 0) -> None:
        self.namespace.secrets["shop-tls"] = tls
        self.namespace.set_secret("shop-secrets", {"secrets.yaml": json.dumps(known)}, gap)

    def create(self) -> str:
        return self.writers[0].spawn(CREATE.split(), subprocess.PIPE).communicate()[0]

    def run(self) -> None:
        tls, known = self.new_credentials("first")
        (self.home / "trusted.pem").write_text(tls["ca.crt"])
        self.publish(tls, known)
        for pod in self.namespace.pods:
            pod.start()
        for pod in self.namespace.pods:
            pod.wait_for("startupProbe")
        assert not any(pod.passes("readinessProbe") for pod in self.namespace.pods), "empty disks made a cluster"
        said = self.create()
        assert "is created" in said, said
        for pod in self.namespace.pods:
            pod.wait_for("readinessProbe")
        self.say(f"{len(self.namespace.pods)} pods are ready")
        self.shardlog("wait", known["token"])
        said = self.create()
        assert "is not new" in said, said
        if self.options.roll:
            self.change_under_load(tls, known)
        else:
            broker = next(pod for pod in self.namespace.pods if "broker" in pod.name)
            self.roll([broker])
            assert "told to stop" in (broker.root / "log").read_text()

    def change_under_load(self, old_tls: dict[str, str], old: dict) -> None:
        new_tls, new = self.new_credentials("second")
        both = {"ca.crt": old_tls["ca.crt"] + new_tls["ca.crt"]}
        (self.home / "trusted.pem").write_text(both["ca.crt"])
        self.shardlog("token create load --rights read,write,operate --out load.token", old["token"])
        scenario = json.loads((self.options.release / "scenarios/steady.json").read_text())
        scenario["duration_s"] = self.options.seconds
        scenario["queries"]["rate"] = [[0, 50]]
        scenario["checks"] = [{"metric": metric, "at_most": limit} for metric, limit in LIMITS.items()]
        (self.home / "load.json").write_text(json.dumps(scenario))
        load = self.spawn(
            f"bench load.json --url {self.urls()} --no-cleanup-wait --seconds",
            (self.home / "load.token").read_text().strip(),
        )
        self.began = time.monotonic()
        try:
            time.sleep(15)
            for tls, known in (
                (old_tls | both, old | {"also": new}),
                (new_tls | both, new | {"also": old}),
                (new_tls, new),
            ):
                self.publish(tls, known, gap=0.2)
                time.sleep(3)
            self.say("every certificate and secret is rotated")
            with ThreadPoolExecutor(len(self.namespace.sets) if self.options.roll == "together" else 1) as pool:
                list(pool.map(self.roll, self.namespace.sets))
            assert time.monotonic() - self.began < self.options.seconds, "the load ended first; raise --seconds"
            assert load.wait() == 0, "the load's checks failed"
        finally:
            load.kill()
        (self.home / "trusted.pem").write_text(new_tls["ca.crt"])
        self.shardlog("wait", new["token"])
        assert self.spawn("status", old["token"]).wait() != 0, "the old token still works"

    def roll(self, pods: list[Pod]) -> None:
        for pod in reversed(pods):
            pod.reschedule()
            self.say(f"{pod.name} is ready at {pod.ip}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release", type=lambda path: Path(path).resolve(), help="a folder that any user can read")
    parser.add_argument(
        "--roll", choices=["in-turn", "together"], help="whether the roles roll at once, as after helm upgrade"
    )
    parser.add_argument("--backend", choices=["brokers", "objects"], default="brokers")
    parser.add_argument("--seconds", type=int, default=240, help="how long the load lasts")
    parser.add_argument("--port", type=int, default=20800)
    options = parser.parse_args()
    home = Path(tempfile.mkdtemp(prefix="pods-"))
    home.chmod(0o755)
    trial = Trial(options, home)
    try:
        trial.run()
    finally:
        trial.namespace.kill()
    shutil.rmtree(home)


if __name__ == "__main__":
    main()
