"""Checks a promoted mirror against the old cluster's log, and against each lag that its health reported."""


def check_promotions(run):
    lags = [health for health in run.events["health"] if health.get("mirror_lag") is not None]
    for promotion in run.events["promotion"]:
        promised = max(health["t0"] - health["mirror_lag"] / 1000 for health in lags)
        ends = [own["head"] + len(own["records"]) for own in promotion["log"]]
        for shard, own in enumerate(promotion["log"]):
            for position, copy in enumerate(own["records"], own["head"]):
                run.counts["records of a promoted mirror"] += 1
                record = run.record_at((shard, position)) or {}
                run.require(
                    copy == [record.get(key) for key in ("position", "timestamp", "op", "id")],
                    "a mirror is whole",
                    lambda: f"{shard}:{position} is {copy}, and was {record}",
                )
            missing = run.known_by.get((shard, ends[shard]))
            run.require(
                missing is None or missing >= promised,
                "a mirror's lag is true",
                lambda: f"{shard}:{ends[shard]} is missing. It was known at {missing:.2f}, before {promised:.2f}",
            )
        for index, id_, state in promotion["documents"]:
            steps = [step for (shard, position), step in run.timelines[index, id_] if position < ends[shard]]
            expected = steps[-1] if steps else None
            run.require(state == expected, "a mirror is whole", lambda: f"{index}/{id_} is {state}, not {expected}")
