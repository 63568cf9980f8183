"""Scenarios with a full stop under load, by the manual's steps: a recovery, and an upgrade."""

import shutil

import faults
from cluster import this_release
from machines import sh
from scenarios import previous_release, rounds


def command(trial, *words):
    cluster = trial.cluster
    writer = cluster.of("writer")[0]
    url = f"http://{writer.ip}:{cluster.connection_to(writer, 1).port}"
    said = sh(writer.launcher, *words, "--url", url, "--token-file", cluster.homes / "token")
    trial.say(f"shardlog {' '.join(words)}: {said.strip().splitlines()[-1:]}")


def recover(trial, spoil, *options):
    """Every node is down. The members' disks are spoiled first."""
    cluster = trial.cluster
    members, folder = cluster.of("metadata"), cluster.folder / "members"
    cluster.start(*(node for node in cluster.of() if node not in members))
    folder.mkdir(exist_ok=True)
    for member in members:
        spoil(member)
        shutil.move(member.home, folder)
    trial.rest(15)
    trial.say(sh(cluster.launcher, "recover", "--dir", folder, *options))
    for member in members:
        shutil.move(folder / member.name, member.home)
    cluster.start(*members)
    trial.await_green("after the recovery")


def recoveries(trial):
    """Every node dies. The metadata's disks are all empty or old, a broker's is empty, and `recover` loses nothing."""
    rng, cluster = trial.random, trial.boot(retention=3600)
    members = cluster.of("metadata")
    trial.clients.start()
    for _ in rounds():
        for member in members:
            cluster.back_up(member)
        trial.clients.switching.set()
        trial.rest(8, 14)
        trial.clients.switching.clear()  # An order from the last second may be undone, which the judge does not allow.
        trial.settle_on(rng.choice(["brokers", "objects"]))
        trial.rest(3, 5)
        spoil, broker = rng.choice([cluster.wipe, cluster.restore]), faults.any_node(trial, "broker")
        with trial.fault(f"recovery: after a {spoil.__name__} of the metadata, without the disk of {broker}"):
            cluster.kill(*cluster.of())
            indexers = rng.sample(cluster.of("indexer"), rng.randint(0, 2))
            for node in [broker, *indexers]:
                cluster.wipe(node)
            # Two indexers and the members can be all the witnesses of a write, so an operator has to give them up.
            lost = indexers if len(indexers) > 1 else []
            recover(trial, spoil, *(f"--lost={node}" for node in lost))
    trial.finish(cleanup=False)


def runbook_upgrade(trial):
    """The previous release stops under load, with a trimmed log on both backends. This one switches there and back."""
    cluster = trial.boot(launcher=str(previous_release(trial.folder.parent)))
    api, clients = trial.api, trial.clients
    clients.start()
    kept, revoked = (
        {"Authorization": "Bearer " + api.insist("PUT", f"/_tokens/{name}", {"rights": ["read"]})["body"]["token"]}
        for name in ("kept", "revoked")
    )
    api.insist("DELETE", "/_tokens/revoked")
    clients.revoked.append(revoked)
    trial.eventually(
        "indexes can come only from snapshots",
        lambda: min(view["head"] for view in trial.shards()) == 0,
        promise="the harness works",
    )
    api.insist("PUT", "/_log/consumers/warehouse", headers=kept)
    clients.switching.clear()
    trial.rest(1)
    trial.settle_on("brokers")
    command(trial, "switch", "--to", "objects", "--shards", "0-3")
    trial.rest(3)

    def settled_facts():
        commit = "POST", "/_log/consumers/warehouse/_commit", {"positions": {}}
        consumers = api.insist("GET", "/_log/consumers")["body"]["consumers"]
        unlimited = {"indexes": [], "expires_at": None}  # 0.4.0 lists neither.
        tokens = [unlimited | token for token in api.insist("GET", "/_tokens")["body"]["tokens"]]
        return {
            "consumer": [(c["owner"], c["positions"]) for c in consumers if c["name"] == "warehouse"],
            "commits": [api.insist(*commit, headers=headers)["status"] for headers in (kept, revoked, None)],
            "a reader's write": api.insist("PUT", "/d/_doc/k0", {}, headers=kept)["status"],
            "tokens": [token for token in tokens if not token["name"].startswith("owned-")],  # Those come and go.
            "mappings": [api.insist("GET", f"/{index}/_mapping")["body"] for index in "ads"],
        }

    before = settled_facts()
    with trial.fault("upgrade: one full stop"):
        cluster.kill(*cluster.of(), gently=True)
        for node in cluster.of():
            node.launcher = this_release()
        cluster.start(*cluster.of())
        command(trial, "wait")
    after = settled_facts()
    trial.expect(before == after and after["commits"] == [200, 401, 403], "old data opens whole", f"{before}, {after}")
    trial.read_to_tails("a reader after the upgrade")
    command(trial, "set", "format=latest")
    for backend in ("objects", "brokers"):
        command(trial, "switch", "--to", backend)
        trial.rest(5)
    api.insist("DELETE", "/_log/consumers/warehouse")
    trial.finish()
