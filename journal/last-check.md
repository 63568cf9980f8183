# The last check of 0.6.0

Testers, which were models that had not written the code, recorded what clients sent and got back on real processes while nodes failed. The last three runs had eight cores to themselves, on a busy machine.

| Commit | Run and seed | Verdict |
|---|---|---|
| `a982716c` | Kills, pauses, cuts, and old and empty disks, 801 | No write was lost, doubled or reordered. The judge refused a job's resend that the manual allows, and was corrected |
| `a982716c` | Power cuts and frozen metadata disks, 802 | It found [hang-801](bugs/hang-801.md) |
| `fb5fba8d` | `testing/promises/run.py three-failures 950` | Passed |
| `fb5fba8d` | The first kind, 951 | Passed |
| `fb5fba8d` | The second kind, 802 | Passed |

The table of promises is from the first two runs and from aimed cases. Its three bugs have been fixed since. Held means that the records show no breach. The recorder judges no waits.

The letters stand for the main job (B), durability (D), order (O), waits (W), switching (S), cleanup (C), documents (X), reads (R), aliases (A), HTTP (H), the Java client (J), loading (L), operating (P), monitoring (M),
security (T), limits (N), the console (K), shops' search (Q), pacing (G), feeds (F), restores (E) and recovery (V).

| Verdict | Promises |
|---|---|
| Broken | X13 (loss-800). W6, W11, E3, F8, H1 (hang-801). P10 (hang-802) |
| Held | B1-B5, B7, B9, B10, D4, O1, O2, O5, O7, O8, O9, X2, X3, X5, X7, X8, R1, R4, R10, A2, A5, F1, F2, F4, F7, E1 |
| Held in the part checked | B6 (nothing dropped), B8 and C1 (a consumer's hold), D1 and D7 (power cuts, with no disk lost at that moment), D5 (brokers, a writer), D8 (old disk), O4 (409), O10 (with As-Of), S2 (late orders), C2 (commits), C4 (never dropped), X10 (deletions), X11 (if_seq_no), R11 (scroll), A3 (after a swap), H2 (5xx), H5 (tails), M1 (status), T2, T4 (revocation), F6 (documents), E4 (counts), V7 (same records), P3 (no node exits by itself) |
| Not checked | B11, B12, D2, D3, D6, D9, O3, O6, O11, W1-W5, W7-W10, S1, S3-S15, C3, C5, X1, X4, X6, X9, X12, X14, X15, R2, R3, R5-R9, A1, A4, H3, H4, J1-J5, L1-L6, P1, P2, P4-P9, P11-P19, M2-M8, T1, T3, T5-T9, N1-N9, K1-K4, Q1-Q7, G1-G3, F3, F5, E2, E5, V1-V6, V8, V9 |

In the first two runs, 31 of 6,512 appends were answered after 2 s. They were not matched against the pauses of their nodes.
