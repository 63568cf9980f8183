# Spot measurements

Small runs that decided nothing. All were on a 32-core machine that was busy with other work.

## Loading a file

One million rows of about 290 bytes loaded in 6.6 s as JSON Lines and 6.4 s as CSV, with the command's heap held to 192 MB
(`SHARDLOG_OPTS=-Xmx192m ./shardlog load`). That is one run each, into `./shardlog up --shards 16 --indexers 0` on the same machine.
With indexers, a load goes at their pace.

## The runbook

`.ci/runbook` followed the runbook at 500 writes a second, and no write or query failed. The longest wait was 3.9 s, when the zone
was lost, and 0.8 s during the rolling restart. Why losing a zone takes longer than losing its writer alone is not established.
