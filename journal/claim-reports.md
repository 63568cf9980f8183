# Partitions report their own claims

**The problem.** The earliest write that is not rejected [chooses a field's type](field-order.md). To keep to that, each replica read all shards' unapplied log, which multiplied a backlog by the number of copies ([hang-2000](bugs/hang-2000.md)).

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| One scan for all replicas of an indexer | No help where each indexer has one partition. It is what runs below format 6, since it needs no message |
| Wait until each partition has applied what is earlier | No read at all, but a partition that is away would stop every new field |
| One node scans for the whole cluster | All of the backlog passes through one heap and one link, and the node has to be elected |
| Only a partition's open replicas report | After a power loss many are not open for minutes, and a lost partition has none |
| **Any indexer can report on any partition, and all ask the same few in the same order** | Chosen. A report takes only the log and the metadata. The replicas come first, and then two stand-ins |

## Why the order holds

The rule is the same: an asker has its write in hand, then asks for all tails, and then learns the claims below them. Only the reader has changed, so three things needed care.

- A reporter that has not heard of an index would find no claims. A question names the version of the asker's mappings, and the reporter reaches it first.
- A reporter may know more than the asker, and leave out a field that is mapped by now. The asker's proposal then conflicts.
- Claims outlive the asker for whom they were read. A write that did not fit an earlier mapping may fit a later one, so an index with such a write is read again when its mapping changes.

A report that is too large is cut, and names the place from which it knows nothing. Later writes yield to that place.

## What keeps the work from multiplying

- A reporter answers "still reading" within 100 ms, so only silence or failure sends an asker on. With a plain timeout, a long backlog would have started a scan on each candidate.
- It notes where each index first occurs in what it has read. A new index then begins near the end.
- Each index has claims of its own, so one with thousands makes no other index's writes yield.
- A replica that yields asks only the partition that it waits for, and ever more seldom.

## Numbers

Real processes on 4 cores of a busy machine, with 48 partitions on one indexer and 600,000 writes behind. Each is one run. With no new field the indexer returns in 7 to 10 s.

| | With a new field |
|---|---|
| Each replica scans (0.7.0, on two cores) | 60 to 72 s |
| Reports, with applied positions taken once for each pass | 31 s |
| Reports, with those positions taken at each page, and hurried reads | Under 15 s, by samples of the process |

**A wrong guess** was that reading is always quicker than applying. A page at a time it was not, and the scan went on through writes that had long been applied.
A second was to wait up to 0.5 s for a partition's replicas to tell their positions. With both paused, each scan took a second, and `FieldOrderTest` failed.

## What is left

Each replica that meets a new field still asks every writer for its tails and every partition for a report, once. That is 80 small messages at 40 writers and 40 partitions. No run at full size has been made since.
