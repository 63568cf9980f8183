"""Judges a history against the promises. It reads nothing but the history.

The log that consumers read is the witness. It must hold each write once and agree with real time. Replaying it by
OpenSearch's rules must then explain every answer, get and search, which shows that they are linearizable.
"""

from judge import documents, feeds, mirrors, operations, searches, timing
from judge.witness import Witness

CHECKS = (
    documents.replay,
    documents.check_reads,
    documents.check_rejections,
    documents.check_deleted_index,
    documents.check_alias,
    feeds.check_takeovers,
    feeds.check_changes,
    feeds.check_exports,
    searches.check_searches,
    searches.check_layouts,
    searches.check_calm,
    operations.check_chains,
    operations.check_audits,
    operations.check_departures,
    operations.check_health,
    operations.check_ends,
    mirrors.check_promotions,
    timing.check_answer_times,
    timing.check_switch_waits,
    timing.check_holds,
    timing.check_keyed_refusals,
    timing.check_progress,
    timing.measure_waits,
)


def judge(events):
    run = Witness(events)
    for check in CHECKS:
        check(run)
    return run
