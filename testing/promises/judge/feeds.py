"""Judges what named producers are told, exports and the feed of changes, by the replay of the log."""

from collections import defaultdict

from recorder import TRANSIENT


def check_takeovers(run):
    """What a takeover is told of each earlier request is final, unless that is pending and so is sent again."""
    requests = defaultdict(list)
    for sent in run.sent:
        if "feed" in sent.request:
            requests[sent.request["feed"], sent.request["sequence"], sent.request["t"]].append(sent)
    for told in run.events["takeover"]:
        run.require(told["status"] in (200, *TRANSIENT), "a feed learns where it was", lambda: f"{told}")
        if told["status"] != 200:
            continue
        run.counts["takeovers of names"] += 1
        run.counts["pending requests"] += told["pending"] is not None
        earlier = {
            sequence: writes
            for (feed, sequence, t), writes in requests.items()
            if feed == told["feed"] and t < told["t0"]
        }
        logged = [0] + [sequence for sequence, writes in earlier.items() if any(sent.place for sent in writes)]
        whole = [0] + [sequence for sequence, writes in earlier.items() if all(sent.place for sent in writes)]
        expected = logged[-1:] if told["pending"] is None else logged[-2:]
        run.require(
            logged == whole and expected == [n for n in (told["sequence"], told["pending"]) if n is not None],
            "a feed learns where it was",
            lambda: f"{told}, but the log has {logged[-3:]}, and of {whole[-3:]} every write",
        )


def check_changes(run):
    done = defaultdict(dict)
    for (index, id_), timeline in run.timelines.items():
        for (shard, position), state in timeline if not index.startswith("x") else []:
            done[shard][position] = [index, id_, state and [state[0], state[2]]]
    for page in run.events["changes"]:
        run.require(page["status"] in (200, *TRANSIENT), "changes are exact", lambda: f"{page}")
        found = {c["position"]: [c["index"], c["id"], c["doc"] and [c["version"], c["doc"]]] for c in page["changes"]}
        expected = {
            at: done[page["shard"]][at] for at in range(page["start"], page["next"]) if at in done[page["shard"]]
        }
        run.counts["changes"] += len(found)
        run.require(
            list(found.items()) == list(expected.items()) and len(found) == len(page["changes"]),
            "changes are exact",
            lambda: f"from {page['shard']}:{page['start']} came {found}, not {expected}",
        )


def check_exports(run):
    for export in run.events["export"]:
        run.require(export["status"] == 200, "an export is one view", lambda: f"{export}")
        if export["status"] != 200:
            continue
        run.counts["exports"] += 1
        expected = {}
        for (index, id_), timeline in run.timelines.items():
            for place, state in timeline if index == export["index"] else []:
                if place[1] < export["positions"][str(place[0])]:
                    expected[id_] = state and [state[0], state[2]]
                else:
                    run.require(
                        run.known_by[place] >= export["t0"],
                        "an export is one view",
                        lambda: f"an export of {index} from {export['t0']:.2f} lacks {place}",
                    )
        found = sorted((line["_id"], [line["_version"], line["_source"]]) for line in export["lines"])
        run.require(
            found == sorted((id_, state) for id_, state in expected.items() if state),
            "an export is one view",
            lambda: f"{export['index']} at {export['positions']} is {found}, not {expected}",
        )
