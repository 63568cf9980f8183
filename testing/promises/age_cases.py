"""Made-up histories for the selftest: a deletion, an idle shard, a crash of its writer, and then an older version."""

from judge import documents
from judge.witness import Sent, Witness

# Seconds from the deletion to the crash, the takeover and the write, and the statuses that the judge must accept.
CASES = {
    (70, 72, 73): [201],
    (40, 42, 70): [201],
    (40, 42, 50): [409],
    (10, 100, 101): [409],
    (40, 42, 62): [201, 409],
}
DELETED_AT = 100


def add_write(run, t, verb, version, answer):
    position = len(run.log[0])
    options = {"version": version, "version_type": "external"}
    run.log[0][position] = {"position": position, "timestamp": t * 1e6, "index": "d", "id": "a"}
    run.owner[0, position] = Sent({}, verb, "d", "a", {}, verb, options, t, t, answer)
    run.known_by[0, position] = t


def add_listing(run, t, writer, *segments):
    run.events["chains"].append({"t1": t, "shards": [{"shard": 0, "writer": writer, "segments": segments}]})


def accepts(times, status, is_answered):
    crash, takeover, write = (DELETED_AT + t for t in times)
    run = Witness(
        [
            {"kind": "node", "t": 0, "node": "writer-1", "state": "started", "previous": False},
            {"kind": "node", "t": crash, "node": "writer-1", "state": "killed"},
        ]
    )
    add_listing(run, DELETED_AT, "writer-1", {"id": "0-1-0"})
    add_listing(run, write, "writer-2", {"id": "0-1-0", "ended_at": takeover * 1e6}, {"id": "0-2-0"})
    add_write(run, DELETED_AT, "delete", 9, None)
    answer = {"status": status, "result": "created", "_version": 7, "_seq_no": 1}
    add_write(run, write, "index", 7, answer if is_answered else None)
    found = {"status": 200, "state": [7, 1, {}]} if status == 201 else {"status": 404, "state": None}
    run.events["get"].append({"index": "d", "id": "a", "t0": write + 1, "t1": write + 2} | found)
    documents.replay(run)
    documents.check_reads(run)
    return not run.broken


def misjudged():
    return [
        f"{status} is misjudged after a crash, a takeover and a write at {times}"
        for times, right in CASES.items()
        for status in (201, 409)
        for is_answered in (True, False)
        if accepts(times, status, is_answered) != (status in right)
    ]
