"""Made-up histories in which a document is written again long after its deletion. The sample is too short for that."""

from judge import documents
from judge.witness import Witness

# When the write follows, the fault's span, when a takeover ends, whether other writes land, and what may be answered.
CASES = {
    "a fresh deletion": (59, None, None, True, {"remembered"}),
    "a fresh deletion after an outage": (59, (10, 30), None, False, {"remembered"}),
    "an old deletion": (61, None, None, True, {"forgotten"}),
    "an idle shard with no fault": (61, None, None, False, {"forgotten"}),
    "a fault that stalls nothing": (61, (10, 30), None, True, {"forgotten"}),
    "a stall of 2 s": (61, (10, 12), None, False, {"forgotten"}),
    "an outage that may have kept it": (79, (10, 30), None, False, {"remembered", "forgotten"}),
    "an outage that was too short": (81, (10, 30), None, False, {"forgotten"}),
    "a takeover that may have kept it": (79, (10, 30), 30, False, {"remembered", "forgotten"}),
    "a fresh deletion after a takeover": (59, (10, 30), 30, False, {"remembered"}),
    "a takeover that was too short": (81, (10, 30), 30, False, {"forgotten"}),
}


def history(at, fault, takeover, is_busy, is_external, is_remembered):
    def external(version):
        return {"version": version, "version_type": "external"}

    def created(version):
        return {"status": 201, "result": "created", "_version": version}

    conflict = {"status": 409, "error": "version_conflict_engine_exception"}
    answer = (conflict if is_external else created(8)) if is_remembered else created(1)
    others = [t for t in range(1, at) if is_busy or (fault and not fault[0] < t < fault[1])]
    writes = [
        (0, "delete", "a", external(7), {"status": 404, "result": "not_found", "_version": 7}),
        *((t, "index", str(t), {}, created(1)) for t in others),
        (at, "index", "a", external(1) if is_external else {}, answer),
    ]
    events = [{"kind": "fault", "name": "a fault", "t": fault[0], "t1": fault[1]}] if fault else []
    if takeover:
        segments = [{"id": "0-1-0", "ended_at": takeover * 10**6}, {"id": "0-2-0", "ended_at": None}]
        events.append({"kind": "chains", "shards": [{"shard": 0, "segments": segments}]})
    for position, (t, verb, id_, options, item) in enumerate(writes):
        write = {"index": "e", "id": id_, "doc": {"u": position} if verb == "index" else None}
        item = item | {"_index": "e", "_id": id_} | ({"_seq_no": position} if "result" in item else {})
        tried = {"t0": t, "t1": t + 0.01, "previous": False, "status": item["status"], "items": [item]}
        record = write | {"op": "upsert" if verb == "index" else verb, "position": position, "timestamp": t * 10**6}
        record |= {"segment": "0-1-0", "backend": "brokers"}
        read = {"kind": "read", "reader": "one", "status": 200, "shard": 0, "start": position, "t1": t + 0.01}
        events.append(read | {"records": [record]})
        action = write | {"verb": verb, "options": options}
        events.append({"kind": "write", "key": None, "actions": [action], "tries": [tried]})
    return events


def misjudged():
    for name, (*course, allowed) in CASES.items():
        for is_external in (False, True):
            for answer in ("remembered", "forgotten"):
                run = Witness(history(*course, is_external, answer == "remembered"))
                documents.replay(run)
                if run.broken if answer in allowed else "true answers" not in run.broken:
                    yield f"{name}, answered as {answer}, breaks {list(run.broken)}"
