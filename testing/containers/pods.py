"""Runs the pods of a rendered chart as processes, and does for them what Kubernetes would.

Each pod has a loopback address, which changes when it is rescheduled, and a folder for its mounts.
A file stands in for DNS. Under root, a pod runs as the chart's user, who can write only to its volumes.
"""

import http.client
import itertools
import os
import re
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
from pathlib import Path

READY_SECONDS = 300


def project(folder: Path, files: dict[str, str], mode: int, group: int) -> None:
    """Replaces all files at once, behind a link, as the kubelet does."""
    version = Path(tempfile.mkdtemp(dir=folder, prefix=".."))
    version.chmod(0o755)
    for name, text in files.items():
        (version / name).write_text(text)
        os.chown(version / name, -1, group)
        (version / name).chmod(mode)
        if not (folder / name).is_symlink():
            (folder / name).symlink_to(f"..data/{name}")
    (folder / "..next").symlink_to(version.name)
    (folder / "..next").replace(folder / "..data")


class Namespace:
    def __init__(self, name: str, home: Path, release: Path, manifests: list[dict]) -> None:
        self.name, self.home, self.release = name, home, release
        self.hosts = home / "hosts"
        self.addresses = (f"127.0.{n // 250 + 1}.{n % 250 + 1}" for n in itertools.count())
        self.lock = threading.Lock()
        self.secrets: dict[str, dict[str, str]] = {}
        self.configs = {each["metadata"]["name"]: each["data"] for each in manifests if each["kind"] == "ConfigMap"}
        self.sets = [
            [Pod(self, each, ordinal) for ordinal in range(each["spec"]["replicas"])]
            for each in manifests
            if each["kind"] == "StatefulSet"
        ]
        self.pods = [pod for pods in self.sets for pod in pods]

    def give_address(self, pod: "Pod") -> None:
        with self.lock:
            pod.ip = next(self.addresses)
            draft = self.hosts.with_suffix(".draft")
            draft.write_text("127.0.0.1 localhost\n" + "".join(f"{p.ip} {p.host}\n" for p in self.pods if p.ip))
            draft.replace(self.hosts)

    def set_secret(self, name: str, files: dict[str, str], gap: float = 0) -> None:
        """Each running pod sees it `gap` seconds after the one before."""
        self.secrets[name] = files
        for pod in self.pods:
            if pod.process:
                pod.mount()
                time.sleep(gap)

    def kill(self) -> None:
        for pod in self.pods:
            if pod.process:
                pod.process.kill()
                pod.process.wait()


class Pod:
    def __init__(self, namespace: Namespace, stateful_set: dict, ordinal: int) -> None:
        self.namespace = namespace
        self.name = f"{stateful_set['metadata']['name']}-{ordinal}"
        self.host = f"{self.name}.{stateful_set['spec']['serviceName']}.{namespace.name}.svc"
        self.spec = stateful_set["spec"]["template"]["spec"]
        (self.container,) = self.spec["containers"]
        self.mounts = {each["name"]: each["mountPath"] for each in self.container["volumeMounts"]}
        self.ports = {each["name"]: each["containerPort"] for each in self.container["ports"]}
        self.root = namespace.home / self.name
        context = self.spec["securityContext"]
        self.identity = {}
        if os.getuid() == 0:
            self.identity = {"user": context["runAsUser"], "group": context["fsGroup"], "extra_groups": []}
        self.ip = ""
        self.process: subprocess.Popen | None = None

    def localized(self, text: str) -> str:
        paths = "|".join(self.mounts.values())
        return re.sub(paths, lambda path: f"{self.root}{path[0]}", text).replace("0.0.0.0", self.ip)

    def folder(self, volume: str) -> Path:
        return Path(self.localized(self.mounts[volume]))

    def mount(self) -> None:
        group = self.identity.get("group", -1)
        for name in self.mounts:
            self.folder(name).mkdir(parents=True, exist_ok=True)
            os.chown(self.folder(name), -1, group)
            self.folder(name).chmod(0o2775)
        for volume in self.spec["volumes"]:
            if "secret" in volume:
                files, mode = self.namespace.secrets[volume["secret"]["secretName"]], volume["secret"]["defaultMode"]
            elif "configMap" in volume:
                data = self.namespace.configs[volume["configMap"]["name"]]
                files, mode = {name: self.localized(text) for name, text in data.items()}, 0o644
            else:
                continue
            self.folder(volume["name"]).chmod(0o755)
            project(self.folder(volume["name"]), files, mode, group)

    def spawn(self, arguments: list[str], output) -> subprocess.Popen:
        fields = {"metadata.name": self.name, "spec.nodeName": f"machine-{self.ip}"}
        environment = {
            each["name"]: each["value"] if "value" in each else fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            for each in self.container["env"]
        }
        own = f" -Djdk.net.hosts.file={self.namespace.hosts} -Djava.io.tmpdir={self.folder('tmp')}"
        environment["SHARDLOG_NODE_OPTS"] += own
        environment |= {"SHARDLOG_OPTS": own, "SHARDLOG_NO_CACHE": "1"}
        environment |= {name: os.environ[name] for name in ("PATH", "JAVA_HOME") if name in os.environ}
        return subprocess.Popen(
            [self.namespace.release / "shardlog", *map(self.localized, arguments)],
            env=environment,
            cwd=self.root,
            stdout=output,
            stderr=subprocess.STDOUT,
            text=True,
            **self.identity,
        )

    def start(self) -> None:
        self.namespace.give_address(self)
        self.mount()
        with (self.root / "log").open("a") as log:
            self.process = self.spawn(self.container["args"], log)

    def passes(self, probe: str) -> bool:
        """Like the kubelet, it has no token and does not check the certificate."""
        assert self.process and self.process.poll() is None, f"{self.name} has stopped; see {self.root}/log"
        request = self.container[probe]["httpGet"]
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = http.client.HTTPSConnection(
            self.ip, self.ports[request["port"]], timeout=self.container[probe]["timeoutSeconds"], context=context
        )
        try:
            connection.request("GET", request["path"])
            return connection.getresponse().status == 200
        except OSError:
            return False
        finally:
            connection.close()

    def wait_for(self, probe: str) -> None:
        """It asks far more often than the chart does, so that a probe which passes too early shows."""
        deadline = time.monotonic() + READY_SECONDS
        while not self.passes(probe):
            assert time.monotonic() < deadline, f"{self.name} fails its {probe}; see {self.root}/log"
            time.sleep(0.2)

    def reschedule(self) -> None:
        assert self.process
        if hook := self.container.get("lifecycle"):
            subprocess.run(hook["preStop"]["exec"]["command"], check=True)
        self.process.terminate()
        self.process.wait(self.spec["terminationGracePeriodSeconds"])
        for volume in self.spec["volumes"]:
            if "emptyDir" in volume:
                shutil.rmtree(self.folder(volume["name"]))
        self.start()
        self.wait_for("readinessProbe")
