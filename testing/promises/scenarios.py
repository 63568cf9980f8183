"""Scenarios that draw faults from a seed, under the whole load."""

import os
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import faults
from cluster import PORT, STATEFUL, this_release
from machines import sh
from recorder import now

SECONDS = int(os.environ.get("PROMISES_SECONDS", 150))
PREVIOUS_RELEASE = os.environ.get("PREVIOUS_RELEASE", "b3f4009")


def rounds(seconds=SECONDS):
    end = now() + seconds
    while now() < end:
        yield


def partitions(trial):
    """Full, one-way, bridge, partial and lossy partitions, some with a takeover in the middle."""
    trial.boot(latency=trial.random.choice(["local", "s3"]), tls=trial.random.random() < 0.4)
    trial.clients.start()
    for _ in rounds():
        with faults.partition(trial):
            trial.rest(1, 4)
            if trial.random.random() < 0.4:
                with trial.random.choice([faults.crash, faults.pause])(
                    trial, faults.any_node(trial, "writer", "writer", "object-log", "broker")
                ):
                    trial.rest(0.5, 3)
            trial.rest(1, 9)
        trial.rest(0.2, 3)
    trial.finish()


def gray(trial):
    """Disks that are slow, stalled or full, and nodes that are slow."""
    trial.boot(disks=True)
    trial.clients.start()
    for _ in rounds():
        with trial.random.choice([faults.slow_disk, faults.slow_disk, faults.slow_node, faults.full_disk])(trial):
            trial.rest(3, 6)
            if trial.random.random() < 0.4:
                with faults.crash(trial, faults.any_node(trial, "writer", "object-log")):
                    trial.rest(0.5, 2)
            trial.rest(3, 6)
        trial.rest(1, 3)
    trial.finish()


def power(trial):
    """Power fails on every machine, unsynced data is dropped, and one disk comes back empty or old."""
    cluster = trial.boot(disks=True, retention=3600)
    trial.clients.start()
    for _ in rounds():
        victim, old = (
            faults.any_node(trial, "broker", "broker", "object-store", "metadata", "indexer"),
            trial.random.random() < 0.5,
        )
        if old:
            cluster.back_up(victim)
        trial.rest(3, 6)
        with faults.mishap(trial) if trial.random.random() < 0.5 else faults.slow_disk(trial):
            trial.rest(0.3, 3)
            for node in cluster.of():  # The fault is cut short, so that the disks can be shut down.
                cluster.pause(node)
        trial.clients.switching.set()
        with trial.fault(f"power loss: everywhere, and {victim} returns {'old' if old else 'empty'}"):
            lost = cluster.cut_power(*cluster.of())
            trial.expect(lost > 0, "the harness works", f"{lost} disks lost their unsynced canary")
            (cluster.restore if old else cluster.wipe)(victim)
            cluster.heal()
            if trial.random.random() < 0.3:
                trial.rest(4, 9)
                with trial.fault("power loss: again, during the recovery"):
                    cluster.cut_power(*cluster.of())
                    cluster.heal()
            trial.await_green("after the power loss")
    trial.finish(cleanup=False)


def old_disks(trial):
    """Every disk is copied early. One after the other then goes back to its copy, as soon as the cluster is green."""
    keeps = trial.random.random() < 0.5
    cluster = trial.boot(retention=3600 if keeps else 8)
    trial.clients.start()
    trial.rest(6)
    for node in cluster.of(*STATEFUL):
        cluster.back_up(node)
    trial.rest(6)
    roles = trial.random.sample(STATEFUL, len(STATEFUL))
    for node, _ in zip([node for role in roles * 2 for node in cluster.of(role)], rounds()):
        with (
            trial.fault(f"old disk: {node}"),
            faults.partition(trial)
            if trial.random.random() < 0.5
            else faults.crash(trial, faults.any_node(trial, "writer", "object-log")),
        ):
            cluster.kill(node)
            cluster.restore(node)
            cluster.start(node)
            trial.rest(2, 5)
        trial.await_green(f"after {node}'s old disk")
    trial.finish(cleanup=not keeps)


def damage(trial):
    """Bytes flip, stretches are zeroed, and files vanish or are swapped, on all nodes of each role but one."""
    cluster = trial.boot(retention=3600)
    trial.clients.start()
    victims = [node for role in STATEFUL for node in trial.random.sample(cluster.of(role), len(cluster.of(role)) - 1)]
    trial.rest(10)
    for node, _ in zip(trial.random.sample(victims, len(victims)) * 4, rounds()):
        with faults.crash(trial, node):
            trial.say(faults.damage_files(random.Random(trial.random.random()), node))
        trial.await_green(f"after {node}'s damage")
    trial.finish(cleanup=False)


def _clocks(trial, offsets):
    trial.boot(clocks=True, retention=30)
    trial.clients.start()
    for _ in rounds():
        with faults.wrong_clock(trial, offsets):
            trial.rest(2, 5)
            if trial.random.random() < 0.5:
                with faults.crash(trial, faults.any_node(trial, "writer")):
                    trial.rest(0.5, 2)
            trial.rest(2, 5)
        trial.rest(1.5, 3)
    trial.finish()


def clocks(trial):
    """One node's wall clock at a time jumps by seconds to days, forwards or back, and returns."""
    _clocks(trial, [sign * size for sign in (1, -1) for size in (20, 600, 3600, 3 * 86400)])


def order(trial, method, path, body=None, line=None):
    """Gives an operator's order until the cluster takes it."""

    def obstacle():
        result = trial.clients.act(line, method, path, body) if line else trial.api.attempt(method, path, body)
        return result["status"] not in (200, 202) and result

    trial.eventually(f"{method} {path} is accepted", obstacle)


def order_removal(trial, node):
    order(trial, "DELETE", f"/_cluster/nodes/{node}", line=f"removed {node}")


def order_loss(trial, node):
    order(trial, "POST", f"/_cluster/nodes/{node}/_declare_lost", line=f"declared {node} lost")


def await_departure(trial, node, on_health=lambda health: None):
    def obstacle():
        status = trial.api.attempt("GET", "/_cluster/status")["body"]
        on_health(status.get("health"))
        return any(listed["name"] == node.name for listed in status.get("nodes", [{"name": node.name}])) and (
            status.get("health") or "no answer"
        )

    trial.eventually(f"{node} has left", obstacle)
    trial.cluster.retire(node)


def empty_backend(trial, source, target, servers):
    """Writes to one backend for a while, drains it with three mishaps, and reads the whole log without it."""
    trial.clients.switching.clear()
    trial.rest(1)
    trial.settle_on(source)
    trial.rest(5)
    trial.settle_on(target)
    with trial.fault(f"drain: {source}"):
        order(trial, "PUT", f"/_log/backends/{source}/_drain", {"to": target, "bytes_per_second": 60_000})
        for _ in range(3):
            with (
                faults.crash(trial, trial.cluster["coordinator-1"])
                if trial.random.random() < 0.3
                else faults.mishap(trial)
            ):
                trial.rest(1, 4)
        order(
            trial, "DELETE", f"/_log/backends/{source}/_drain"
        )  # A new rate alone does not reach the copies under way.
        order(trial, "PUT", f"/_log/backends/{source}/_drain", {"to": target, "bytes_per_second": 50_000_000})
    trial.eventually(
        f"{source} is drained",
        lambda: [segment for view in trial.shards() for segment in view["segments"] if segment["backend"] == source][
            :3
        ],
    )
    trial.await_green("after the drain")
    with faults.partition(trial, (f"the drained {source} | the rest", [("cut", servers, trial.cluster.of(), True)])):
        trial.read_to_tails("a reader after the drain")


def drain(trial):
    source, target = trial.random.sample(["brokers", "objects"], 2)
    empty_backend(trial, source, target, trial.cluster.of("broker" if source == "brokers" else "object-log"))
    order(trial, "PUT", f"/_log/backends/{source}/_fallback", {"excluded": False})
    trial.clients.switching.set()


def replace(trial):
    role = trial.random.choice(["broker", "broker", "indexer", "indexer", "writer", "object-log"])
    node, dead = faults.any_node(trial, role), trial.random.random() < 0.4
    with trial.fault(f"remove: {node}, {'dead' if dead else 'alive'}"):
        trial.cluster.start(trial.cluster.add(role, like=node))
        trial.rest(4)
        if dead:
            trial.cluster.kill(node)
        order_removal(trial, node)
        for _ in range(2):
            with faults.partition(trial):
                trial.rest(1, 5)
    await_departure(trial, node)


def declare_lost(trial):
    """The node is only cut off from the metadata, so writers still use it. It comes back with its disk or without."""
    cluster, node = trial.cluster, faults.any_node(trial, "broker", "broker", "object-log", "writer")
    with trial.fault(f"declare lost: {node}"):
        with faults.partition(trial, (f"{node} | metadata", [("cut", [node], cluster.of("metadata"), True)])):
            order_loss(trial, node)
            with faults.crash(trial, faults.any_node(trial, "writer")):
                trial.rest(1, 3)
            if trial.random.random() < 0.5:
                cluster.kill(node)
                cluster.wipe(node)
                cluster.start(node)
            trial.rest(1, 3)


def changes(trial):
    """Drains, removals and declare-lost, each with partitions and crashes in the middle."""
    trial.boot(retention=3600, shape={"broker": 4})
    trial.clients.start()
    trial.rest(10)
    for step, _ in zip(trial.random.sample([drain, replace, declare_lost, replace], 4) * 3, rounds()):
        step(trial)
        trial.await_green(f"after {step.__name__}")
    trial.finish(cleanup=False)


def remove_together(trial, nodes, mishaps):
    """Each node is turned off as soon as it has left. The whole log is then read without them."""
    with trial.fault(f"remove: {nodes} at once"), ThreadPoolExecutor(len(nodes)) as pool:
        list(pool.map(partial(order_removal, trial), nodes))
        departures = pool.map(partial(await_departure, trial), nodes)
        for _ in range(mishaps):
            with faults.partition(trial):
                trial.rest(1, 4)
        list(departures)
    trial.history.add("departure", nodes=[node.name for node in nodes])
    trial.read_to_tails("a reader after the removal")


def fleets(trial):
    """Every broker is replaced at once, and so is every node of two other roles, under partitions.

    Then a disk is lost.
    """
    cluster = trial.boot(retention=3600)
    trial.clients.start()
    others = trial.random.sample(["indexer", "writer", "object-log", "coordinator"], 4)
    for roles, _ in zip([["broker", *others[:2]], ["broker", *others[2:]]], rounds()):
        trial.settle_on("brokers")
        trial.rest(6)
        old = cluster.of(*roles)
        with trial.fault(f"new nodes: {roles}"):
            cluster.start(*[cluster.add(node.role, like=node) for node in old])
            expected = {node.name for node in cluster.of()}
            trial.eventually(
                "the new nodes have joined",
                lambda expected=expected: (
                    expected
                    - {
                        node["name"]
                        for node in trial.api.attempt("GET", "/_cluster/status")["body"].get("nodes", [])
                        if node["liveness"] == "up"
                    }
                ),
            )
        remove_together(trial, old, mishaps=2)
        victim = faults.any_node(trial, "broker")
        with faults.crash(trial, victim):
            cluster.wipe(victim)
        trial.await_green(f"after {roles} were replaced")
    trial.finish(cleanup=False)


def backends(trial):
    """A backend of each kind is added, used under partitions, drained and removed."""
    cluster = trial.boot(retention=3600)
    trial.clients.start()
    for name, role, count in trial.random.sample([("east", "broker", 3), ("archive", "object-log", 2)], 2):
        with trial.fault(f"new backend: {name}"):
            servers = [cluster.add(role, "--backend", name) for _ in range(count)]
            cluster.start(*servers)
            trial.rest(5)
        trial.clients.switching.clear()
        trial.await_green(f"with {name}")
        trial.settle_on(name)
        for _ in range(5):
            with faults.mishap(trial):
                trial.rest(2, 6)
        empty_backend(trial, name, trial.random.choice(["brokers", "objects"]), servers)
        for node in servers:
            order_removal(trial, node)
            await_departure(trial, node)
        trial.clients.switching.set()
    trial.finish(cleanup=False)


def members(trial):
    """The metadata goes from three members to five, back to another three, and swaps one, as changing.md says."""
    cluster = trial.boot()
    trial.clients.start()
    trial.rest(5)
    for adding, dropping in ((2, 0), (0, 2), (1, 1)):
        before = cluster.of("metadata")
        dropped = trial.random.sample(before, dropping)
        staying = [node for node in before if node not in dropped]
        number, host = len(before) + len(cluster.retired), len(cluster.nodes) + len(cluster.retired)
        listed = {node.name: node.ip for node in staying} | {
            f"metadata-{number + n + 1}": f"127.1.0.{host + n + 1}" for n in range(adding)
        }

        def write_list(node, listed=listed):
            file, draft = node.home / "node.yaml", node.home / "node.next"  # Clients read the file meanwhile.
            draft.write_text(
                re.sub(
                    r"^metadata:\n(?: .*\n)+",
                    "metadata:\n" + "".join(f'  {name}: "{ip}:{PORT}"\n' for name, ip in listed.items()),
                    file.read_text(),
                    flags=re.M,
                )
            )
            shutil.copymode(file, draft)
            draft.replace(file)

        with trial.fault(f"members: {sorted(listed)}"):
            for node in staying:
                write_list(node)
            added = [cluster.add("metadata", like=staying[0]) for _ in range(adding)]
            with faults.partition(trial):
                for node in trial.random.sample(before, len(before)):
                    cluster.kill(node)
                    trial.rest(0, 1)
                for node in trial.random.sample(staying + added, len(listed)):
                    cluster.start(node)
                    trial.rest(0, 1.5)
                with faults.crash(trial, faults.any_node(trial, "writer")):
                    trial.rest(2, 4)
            with faults.crash(trial, trial.random.choice(staying + added)):
                trial.rest(0.5, 3)
            for node in dropped:
                order_removal(trial, node)
                await_departure(trial, node)
        for node in cluster.of():
            write_list(node)
        trial.await_green("after the change of members")
        for _ in range(2):
            with faults.partition(trial):
                trial.rest(2, 6)
    trial.finish()


def zones(trial):
    """The runbook's "Lose a zone".

    A member restarts meanwhile, nodes are declared lost, and the zone returns with old or empty disks.
    """
    keeps = trial.random.random() < 0.5
    cluster = trial.boot(retention=3600 if keeps else 8, shape={"broker": 6})
    trial.clients.start()
    for _ in rounds():
        zone = trial.random.choice(["z1", "z2", "z3"])
        inside = [node for node in cluster.of() if node.zone == zone]
        spoil = trial.random.choice([cluster.wipe, cluster.restore])
        for node in inside:
            cluster.back_up(node)
        trial.rest(3, 6)
        with trial.fault(f"zone: {zone} is lost, and returns after a {spoil.__name__}"):
            cluster.kill(*inside)
            trial.rest(2, 4)
            with faults.crash(
                trial, trial.random.choice([node for node in cluster.of("metadata") if node not in inside])
            ):
                trial.rest(0, 1)
            trial.rest(4)
            for node in inside:
                if node.role in ("metadata", "broker"):
                    order_loss(trial, node)
            with faults.crash(
                trial, trial.random.choice([node for node in cluster.of("writer") if node not in inside])
            ):
                trial.rest(1, 3)
            trial.rest(2, 5)
            for node in inside:
                spoil(node)
            cluster.start(*inside)
        trial.await_green(f"after zone {zone} returned")
    trial.finish(cleanup=not keeps)


def previous_release(runs: Path):
    """Builds the previous release once, in a clone. This runs before the network is left, since Maven may need it."""
    clone = runs / PREVIOUS_RELEASE
    if not clone.exists():
        sh("git", "clone", "-q", ".", clone)
        sh("git", "-C", clone, "checkout", "-q", PREVIOUS_RELEASE)
    return clone / "shardlog"


def upgrade(trial):
    """The previous release trims its log, and stops under load with shards on both backends.

    Power fails twice while this one takes its disks.
    """
    cluster = trial.boot(launcher=str(previous_release(trial.folder.parent)), disks=True)
    trial.clients.start()
    for role in ("writer", "broker", "indexer"):  # Pauses and partitions would show the previous release's own faults.
        with faults.crash(trial, faults.any_node(trial, role)):
            trial.rest(2, 5)
    trial.await_green("on the previous release")

    def unready():
        views = trial.shards()
        return (
            min(view["head"] for view in views) == 0
            or len({segment["backend"] for view in views for segment in view["segments"]}) < 2
        )

    trial.eventually(
        "indexes cannot be rebuilt from the log, and both backends hold segments", unready, promise="the harness works"
    )
    with trial.fault("upgrade: all at once"):
        cluster.kill(*cluster.of())
        for node in cluster.of():
            node.launcher = this_release()
        for role in trial.random.sample(STATEFUL, 2):

            def stamps(role=role):
                return sh(
                    "find",
                    *(node.data for node in cluster.of(role)),
                    "-ignore_readdir_race",
                    "-type",
                    "f",
                    "-printf",
                    "%p %T@\n",
                )

            before, deadline = stamps(), now() + 40
            cluster.start(*cluster.of(), at_once=True)
            while stamps() == before and now() < deadline:
                trial.rest(0.01)
            trial.say(f"power loss: {'as a file of a ' + role + ' changes' if now() < deadline else 'while idle'}")
            trial.expect(cluster.cut_power(*cluster.of()) > 0, "the harness works", "disks lost their unsynced canary")
        cluster.heal()
    trial.await_green("after the upgrade")
    trial.read_to_tails("a reader after the upgrade")
    sh(
        "./shardlog",
        "set",
        "format=latest",
        "--url",
        f"http://{cluster.of('writer')[0].ip}:{PORT}",
        "--token-file",
        cluster.homes / "token",
    )
    for _ in range(4):
        with faults.crash(trial):
            trial.rest(2, 4)
    trial.finish()


def rolling_upgrade(trial):
    """For a release that may run beside the one before.

    Its nodes are upgraded one by one, with partitions between, and then all go back.
    """
    old, new = str(previous_release(trial.folder.parent)), this_release()
    cluster = trial.boot(launcher=old, retention=3600)
    trial.clients.start()
    for _ in range(3):
        with faults.mishap(trial):
            trial.rest(2, 5)
    trial.await_green("on the previous release")
    for n, node in enumerate(trial.random.sample(cluster.of(), len(cluster.of()))):
        with trial.fault(f"upgrade: {node}"), faults.crash(trial, node):
            node.launcher = new
        if n % 2:
            with faults.partition(trial):
                trial.rest(2, 4)
        trial.await_green(f"after {node} was upgraded")
    trial.read_to_tails("a reader after the upgrade")
    for zone in ("z1", "z2", "z3"):
        with trial.fault(f"downgrade: zone {zone}"):
            for node in [node for node in cluster.of() if node.zone == zone]:
                with faults.crash(trial, node):
                    node.launcher = old
        trial.await_green(f"after zone {zone} went back")
    with trial.fault("upgrade: all at once"):
        cluster.kill(*cluster.of())
        for node in cluster.of():
            node.launcher = new
    trial.finish(cleanup=False)
