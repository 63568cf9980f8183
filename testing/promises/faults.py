"""Faults. Each is a context: it lasts for its `with` block, and is then undone."""

import contextlib
import threading

ROLES = ("metadata", "coordinator", "writer", "broker", "object-log", "object-store", "indexer")


def any_node(trial, *roles):
    return trial.random.choice(trial.cluster.of(trial.random.choice(roles or ROLES + ("writer", "metadata", "broker"))))


def draw_partition(trial):
    """Returns a name and links as (how, senders, receivers, both ways)."""
    rng, cluster = trial.random, trial.cluster
    everyone, node = cluster.of(), any_node(trial)
    shuffled = rng.sample(everyone, len(everyone))
    zone = [other for other in everyone if other.zone == node.zone]
    rest = [other for other in everyone if other not in zone]
    writer, role, members = any_node(trial, "writer"), rng.choice(ROLES), rng.sample(cluster.of("metadata"), 2)
    far_zone = [other for other in rest if other.zone == rest[0].zone]
    pairs = [("cut", [a], [b], False) for a in everyone for b in everyone if rng.random() < 0.12]
    half = len(everyone) // 2
    backends = cluster.of("broker", "object-log")
    return rng.choice(
        [
            (f"isolate {node}", [("cut", [node], everyone, True)]),
            (f"deafen {node}", [("cut", everyone, [node], False)]),
            (f"mute {node}", [("cut", [node], everyone, False)]),
            (f"nobody can dial {node}", [("nodial", everyone, [node], False)]),
            (f"{node} can dial nobody", [("nodial", [node], everyone, False)]),
            (f"isolate zone {node.zone}", [("cut", zone, rest, True)]),
            (f"bridge: zone {node.zone} | zone {rest[0].zone}", [("cut", zone, far_zone, True)]),
            (
                f"halves: {sorted(map(str, shuffled[:half]))} | the rest",
                [("cut", shuffled[:half], shuffled[half:], True)],
            ),
            ("12% of all links, one way", pairs),
            (f"{writer} | metadata and coordinators", [("cut", [writer], cluster.of("metadata", "coordinator"), True)]),
            (
                f"{writer} and the backends | the rest",
                [
                    (
                        "cut",
                        [writer, *backends],
                        [other for other in everyone if other is not writer and other not in backends],
                        True,
                    )
                ],
            ),
            (f"{node} | every {role}", [("cut", [node], cluster.of(role), True)]),
            (f"{writer} | brokers", [("cut", [writer], cluster.of("broker"), True)]),
            (f"{members[0]} | {members[1]}", [("cut", members[:1], members[1:], True)]),
            (f"{members[0]} | all but the members", [("cut", members[:1], cluster.of(*ROLES[1:]), True)]),
            ("object logs | metadata", [("cut", cluster.of("object-log"), cluster.of("metadata"), True)]),
            (f"zone {node.zone} loses 25% of packets", [("lossy", zone, rest, True)]),
        ]
    )


@contextlib.contextmanager
def partition(trial, drawn=None):
    name, links = drawn or draw_partition(trial)
    with trial.fault("partition: " + name):
        for link in links:
            trial.cluster.impair(*link)
        yield
        trial.cluster.network.heal()


@contextlib.contextmanager
def crash(trial, node=None):
    node = node or any_node(trial)
    with trial.fault(f"kill: {node}"):
        trial.cluster.kill(node)
        yield
        if not node.process and node in trial.cluster.of():
            trial.cluster.start(node)


def isolate(trial, node):
    return partition(trial, (f"isolate {node}", [("cut", [node], trial.cluster.of(), True)]))


@contextlib.contextmanager
def empty_disk(trial, node):
    with trial.fault(f"empty disk: {node}"), crash(trial, node):
        trial.cluster.wipe(node)
        yield


@contextlib.contextmanager
def old_disk(trial, node):
    with trial.fault(f"old disk: {node}"), crash(trial, node):
        trial.cluster.restore(node)
        yield


@contextlib.contextmanager
def pause(trial, node=None):
    node = node or any_node(trial)
    with trial.fault(f"pause: {node}"):
        trial.cluster.pause(node)
        yield
        trial.cluster.resume(node)


@contextlib.contextmanager
def _flicker(stop, go, stopped_s, going_s):
    over = threading.Event()

    def run():
        while not over.is_set():
            stop()
            over.wait(stopped_s)
            go()
            over.wait(going_s)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextlib.contextmanager
def slow_node(trial, node=None):
    node, stopped = node or any_node(trial), trial.random.choice([0.1, 0.3, 0.55, 0.9])
    with (
        trial.fault(f"slow node: {node} runs 30 ms in every {stopped} s"),
        _flicker(lambda: trial.cluster.pause(node), lambda: trial.cluster.resume(node), stopped, 0.03),
    ):
        yield


@contextlib.contextmanager
def slow_disk(trial):
    role = trial.random.choice(["metadata", "broker", "object-store", "indexer"])
    nodes, stalled = (
        trial.random.sample(trial.cluster.of(role), trial.random.choice([1, 1, 2])),
        trial.random.choice([0.25, 0.5, 1.5, 60]),
    )
    with (
        trial.fault(f"slow disk: {nodes} " + ("stall" if stalled == 60 else f"take {stalled} s")),
        _flicker(
            lambda: [node.disk.freeze() for node in nodes], lambda: [node.disk.thaw() for node in nodes], stalled, 0.005
        ),
    ):
        yield


@contextlib.contextmanager
def full_disk(trial):
    role = trial.random.choice(["metadata", "broker", "broker", "object-store", "indexer"])
    nodes = trial.random.sample(trial.cluster.of(role), 1 if role == "metadata" else trial.random.choice([1, 2]))
    with trial.fault(f"full disk: {nodes}"):
        for node in nodes:
            node.disk.fill()
        yield
        trial.cluster.heal()


@contextlib.contextmanager
def wrong_clock(trial, offsets):
    node, offset = any_node(trial, "writer", "writer", "writer", *ROLES), trial.random.choice(offsets)
    with trial.fault(f"clock: {node} by {offset:+d} s"):
        trial.cluster.set_clock(node, offset)
        yield
        trial.cluster.set_clock(node, 0)


def damage_files(rng, node):
    """Spoils a few files of a stopped node, and says how. The files at the top, its label and its copy, are spared."""
    files = sorted(path for path in node.data.glob("*/**/*") if path.is_file() and path.stat().st_size)
    chosen, how = rng.sample(files, min(len(files), 6)), rng.choice(["flipped", "zeroed", "missing", "swapped"])
    if how == "swapped" and len(chosen) < 2:
        how = "missing"
    contents = [path.read_bytes() for path in chosen]
    for path, own, other in zip(chosen, contents, reversed(contents)):
        at = rng.randrange(len(own))
        if how == "flipped":
            path.write_bytes(own[:at] + bytes([own[at] ^ 0x10]) + own[at + 1 :])
        elif how == "zeroed":
            path.write_bytes(own[:at] + bytes(len(own[at : at + 4096])) + own[at + 4096 :])
        elif how == "swapped":
            path.write_bytes(other)
        else:
            path.unlink()
    return f"{how}: {[str(path.relative_to(node.data)) for path in chosen]}"


def mishap(trial):
    """Something to happen in the middle of an operator's procedure."""
    return trial.random.choice([partition, partition, crash, pause])(trial)
