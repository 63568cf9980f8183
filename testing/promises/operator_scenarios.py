"""Scenarios for an operator's procedures under load: rolling upgrades, stops, members, settings, reloads, mirrors."""

import contextlib
import json
import os
import subprocess
from functools import partial

import faults
from clients import KEYS
from cluster import PORT, this_release
from job_scenarios import TITLE, StockFeed, expect_stock
from log_scenarios import write_through
from machines import SUBNET
from outage_scenarios import NOTICE_S, expect_service
from recorder import History, now
from scenarios import await_departure, order, order_loss, order_removal, previous_release, rounds
from workload import Workload

FEW_S = 5  # The runbook's "a few seconds".
OUTAGES = (faults.crash, faults.pause, faults.isolate)
MIRROR = {
    "endpoints": [f"http://{SUBNET}254:9000"],
    "region": "us-east-1",
    "name": "mirror",
    "keys": {"access_key": "checker", "secret_key": "only-in-this-namespace"},
}


def gateways_but(trial, *nodes):
    return [node for node in trial.cluster.gateways() if node not in nodes]


def single_faults(trial):
    """Switches with no fault, and then one node at a time fails in mid-switch. Every shard takes a write in 2 s."""
    trial.boot(latency=trial.random.choice(["local", "s3"]))
    rng, clients = trial.random, trial.clients
    clients.start()
    clients.switching.clear()
    trial.rest(5)
    began = now()
    for backend in ("objects", "brokers") * 4:
        trial.settle_on(backend)
        trial.rest(1)
    trial.history.add("switching", t0=began, t1=now())
    cases = [(role, fault) for role in faults.ROLES for fault in OUTAGES]
    for (role, fault), _ in zip(rng.sample(cases, len(cases)) * 9, rounds()):
        node = faults.any_node(trial, role)
        clients.switch("objects" if trial.shards()[0]["backend"] == "brokers" else "brokers")
        trial.rest(0, 0.1)
        with fault(trial, node):
            for _ in range(2):
                write_through(trial, gateways_but(trial, node))
                trial.rest(0.5, 1)
        trial.await_green(f"after {node} failed")
    trial.finish()


def lost_zones(trial):
    """A whole zone is killed, frozen or cut off, on each backend. The rest must go on by itself, and be yellow."""
    rng, cluster = trial.random, trial.boot(retention=3600)
    trial.clients.start()
    trial.clients.switching.clear()
    cases = [(fault, backend) for fault in ("kill", "pause", "cut") for backend in ("brokers", "objects")]
    for (fault, backend), _ in zip(rng.sample(cases, len(cases)) * 9, rounds()):
        trial.settle_on(backend)
        zone = rng.choice(["z1", "z2", "z3"])
        inside = [node for node in cluster.of() if node.zone == zone]
        outside = gateways_but(trial, *inside)
        with trial.fault(f"zone: {fault} {zone}, on {backend}"):
            if fault == "cut":
                cluster.impair("cut", inside, [node for node in cluster.of() if node not in inside], True)
            else:
                getattr(cluster, fault)(*inside)
            began, status = now(), trial.clients.write_everywhere(rng.choice(outside), timed=False)["status"]
            took = now() - began
            trial.expect(status == 200 and took < FEW_S, "a zone can be lost", f"all shards write after {took:.2f} s")
            trial.rest(NOTICE_S)
            expect_service(trial, "a zone can be lost", f"without {zone}", outside)
            health = trial.api.attempt("GET", "/_cluster/health", node=rng.choice(outside))["body"]
            trial.expect(health.get("status") == "yellow", "health is true", f"yellow: {health.get('reasons')}")
            cluster.heal()
        trial.await_green(f"after {zone} is back")
    trial.finish(cleanup=False)


def can_stop(trial, node, gateway=None):
    return trial.api.attempt("GET", f"/_cluster/nodes/{node}/_can_stop", node=gateway)["body"].get("can_stop")


def stops(trial):
    """While one node is away, another is killed if `can-stop` agrees. The rest must go on."""
    rng, cluster = trial.random, trial.boot(retention=3600)
    trial.clients.start()
    for _ in rounds():
        away = faults.any_node(trial)
        with rng.choice(OUTAGES)(trial, away):
            trial.rest(0, 3)
            gateway = rng.choice(gateways_but(trial, away))
            others = rng.sample(cluster.of(away.role), 2) + rng.sample(cluster.of(), len(cluster.of()))
            node = next((node for node in others if node is not away and can_stop(trial, node, gateway)), None)
            trial.say(f"without {away}, {node} can stop")
            if node:
                with faults.crash(trial, node):
                    trial.rest(NOTICE_S)
                    expect_service(trial, "can-stop is true", f"without {node}", gateways_but(trial, away, node))
        trial.await_green("after both are back")
    trial.finish(cleanup=False)


def restart_on(trial, node, launcher):
    """The runbook's step for one node."""
    trial.eventually(f"{node} can stop", lambda: not can_stop(trial, node))
    with trial.fault(f"roll: {node}"):
        trial.cluster.kill(node, gently=True)
        write_through(trial, gateways_but(trial, node))
        expect_service(trial, "can-stop is true", f"without {node}", gateways_but(trial, node))
        node.launcher = launcher
        trial.cluster.start(node)
    trial.await_green(f"after {node} has restarted")


def roll_upgrade(trial):
    """The runbook's loop from a pinned build, with a step back. Then the level is raised, and nodes fail."""
    old, new = str(previous_release(trial.folder.parent)), this_release()
    rng, cluster = trial.random, trial.boot(launcher=old, retention=3600, same_promises=True)
    trial.clients.start()
    nodes = rng.sample(cluster.of(), len(cluster.of()))
    for node in nodes[:-1]:
        restart_on(trial, node, new)
    early = trial.api.insist("PUT", "/_log/settings", {"format": "latest"})
    trial.clients.note_status(early, 409, "a level waits for every node", "a level that one node does not know")
    for node, launcher in ((nodes[0], old), (nodes[0], new), (nodes[-1], new)):
        restart_on(trial, node, launcher)
    order(trial, "PUT", "/_log/settings", {"format": "latest"})
    for _ in range(3):
        with faults.mishap(trial):
            trial.rest(2, 4)
    trial.finish(cleanup=False)


def give_up_if_asked(trial, node, health):
    """One of three members that restarts while another is dead waits, until an operator declares that one lost."""
    if not node.running and f"an answer from {node.ip}:{PORT}, or an operator's word" in str(health):
        order_loss(trial, node)


def seats(trial):
    """Metadata members are added and removed under faults, with no restart: a swap, five, and three again."""
    rng, cluster = trial.random, trial.boot(retention=3600, disks=True)
    trial.clients.start()
    model = rng.choice(cluster.of("metadata"))  # It stays, so each node's file names a current member.
    for adding, removing in ((1, 1), (2, 0), (0, 2), (1, 1)):
        leaving = rng.sample([node for node in cluster.of("metadata") if node is not model], removing)
        with trial.fault(f"members: {adding} more, without {leaving}"):
            added = [cluster.add("metadata", like=model) for _ in range(adding)]
            with faults.mishap(trial):
                cluster.start(*added)
                trial.rest(2, 4)
            trial.await_green("with the new members")
            for node in leaving:
                if rng.random() < 0.4:
                    cluster.kill(node)
                order_removal(trial, node)
                with rng.choice(OUTAGES)(trial, rng.choice([n for n in cluster.of("metadata") if n not in leaving])):
                    trial.rest(1, 3)
                await_departure(trial, node, partial(give_up_if_asked, trial, node))
        trial.await_green("after the change of members")
    with trial.fault("power loss: every member"):
        cluster.cut_power(*cluster.of("metadata"))
    trial.finish(cleanup=False)


def compressions(trial):
    """On objects, the settings for compression and reads between zones change while services and writers fail."""
    rng = trial.random
    trial.boot(retention=3600, backend="objects", shape={"object-log": 3}, latency="s3")
    trial.clients.start()
    choices = {"compression": ["objects", "true", "false"], "zone_reads": ["bucket", "writers"]}
    for _ in rounds():
        order(trial, "PUT", "/_log/settings", {key: rng.choice(values) for key, values in choices.items()})
        with rng.choice(OUTAGES)(trial, faults.any_node(trial, "object-log", "object-log", "writer", "object-store")):
            trial.rest(1, 4)
        trial.rest(2, 4)
    trial.finish(cleanup=False)


def reloads(trial):
    """`load --replace` runs under a feed and switches, while it and nodes are killed. Each later `add` counts once."""
    rng, cluster = trial.random, trial.boot(retention=200)
    trial.api.insist("PUT", "/v0", {"aliases": {"shop": {}}})
    feed, file = StockFeed(trial), trial.folder / "catalog.jsonl"
    urls = ",".join(f"http://{node.ip}:{PORT}" for node in cluster.gateways())
    feed.start()
    for _ in rounds():
        trial.rest(3, 5)
        _, since = feed.stop()
        feed.stock = {id_: stock + 1000 for id_, stock in feed.stock.items()}  # Only the file can have added these.
        rows = ({"id": id_, "title": TITLE, "stock": stock} for id_, stock in feed.stock.items())
        file.write_text("".join(json.dumps(row) + "\n" for row in rows))
        feed.start()
        trial.rest(2, 4)
        words = [this_release(), "load", "shop", file, "--replace", "--since", since, "--id-field", "id"]
        words += ["--url", urls, "--token-file", cluster.homes / "token"]
        for is_interrupted in (True, False):
            with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
                trial.rest(1, 3)
                trial.clients.switch(rng.choice(["brokers", "objects"]))
                with rng.choice(OUTAGES)(trial, faults.any_node(trial, "writer", "indexer", "metadata", "broker")):
                    trial.rest(1, 3)
                    if is_interrupted:
                        load.kill()
                said = load.communicate(timeout=120)[0]
        trial.expect(load.returncode == 0, "a reload converges", f"the repeated command succeeds: {said[-400:]}")
        latest, _ = feed.stop()
        trial.api.insist("POST", "/shop/_refresh")
        expect_stock(trial, "shop", latest, "a reload loses and doubles nothing")
        feed.start()
        trial.await_green("after the reload")
    feed.stop()


@contextlib.contextmanager
def mirror_server(trial):
    """A MinIO on the clients' host, which is killed at the end."""
    folder = trial.cluster.folder / "minio"
    (folder / "data" / MIRROR["name"]).mkdir(parents=True, exist_ok=True)
    environment = os.environ | dict(zip(("MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"), MIRROR["keys"].values()))
    environment |= dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off")
    words = ["minio", "server", "--address", f"{SUBNET}254:9000", "--certs-dir", "certs", "--quiet", "data"]
    with subprocess.Popen(words, cwd=folder, env=environment, stdout=subprocess.DEVNULL) as server:
        try:
            trial.rest(2)
            yield
        finally:
            server.kill()


def look_at_promoted(trial):
    """Records the new cluster's log up to its gaps, and its documents."""
    api, log = trial.api, {}
    for view in trial.shards():
        shard, at = view["shard"], view["head"]
        own = log[shard] = {"head": at, "records": []}
        while (page := api.insist("GET", f"/_log/shards/{shard}/records?from={at}&limit=5000"))["body"].get("records"):
            own["records"] += [[r["position"], r["timestamp"], r["op"], r["id"]] for r in page["body"]["records"]]
            at = page["body"]["next"]
        trial.expect(page["status"] == 410, "a mirror is whole", f"shard {shard} has its gap at {at}")
    documents = []
    for index, id_ in ((index, f"k{n}") for index, count in KEYS.items() for n in range(count)):
        body = api.insist("GET", f"/{index}/_doc/{id_}")["body"]
        documents.append([index, id_, [body["_version"], body["_seq_no"], body["_source"]] if body["found"] else None])
    return {"log": list(log.values()), "documents": documents}


def mirrors(trial):
    """A mirror is kept under faults, and then cut short. Promoted, it has all that its lag has ever promised."""
    cluster = trial.boot(retention=3600)
    trial.clients.start()
    with mirror_server(trial):
        order(trial, "PUT", "/_cluster/mirror", MIRROR)
        trial.eventually("the first copy is whole", lambda: (trial.clients.health() or {}).get("mirror_lag") is None)
        for _ in rounds():
            with faults.mishap(trial) if trial.random.random() < 0.6 else faults.crash(trial, cluster["object-log-1"]):
                trial.rest(1, 5)
            trial.rest(2, 6)
    order(trial, "DELETE", "/_cluster/mirror")
    trial.finish(cleanup=False)
    with mirror_server(trial):
        cluster.kill(*cluster.of())
        cluster.history = History()  # The new cluster's nodes have the old names, and no part in the old record.
        trial.clients = Workload(trial.api, cluster.history)
        trial.say(cluster.promote(MIRROR))
        cluster.start(*cluster.of())
        trial.await_green("after the promotion")
        trial.history.add("promotion", **look_at_promoted(trial))
        trial.clients.probe_ids = [f"p{n}" for n in range(20 * cluster.shards)]
        expect_service(trial, "a mirror is whole", "after the promotion")
