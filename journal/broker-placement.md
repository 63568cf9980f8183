# Dealing shards to brokers

## The problem

Growth from 5 to 40 writers was 69% of linear. The limit was the busiest broker's network: rendezvous hashing of 256 shards over 24 brokers gave
it a third more than the median. Hashing also scattered a writer's 6 or 7 shards over about 14 brokers, so each flush became that many
small messages, and CPU for each write rose by a quarter.

## Options

Only the first and the last were built. The counts are for 256 shards, 40 writers and 24 brokers in three zones.

| Option | Shards on the busiest broker | Brokers for one writer | |
|---|---|---|---|
| Rendezvous hashing (`b1ee728`) | About 42 | About 14 | Needs nothing but the list of brokers |
| The shard's number, modulo the brokers of a zone | 32 | Up to 21 | Even, but the messages stay small |
| Each writer gets three brokers | 35 | 3 | Uneven unless the counts divide, and idle brokers when writers are few |
| The coordinator places by measured load | | | Would follow hot shards, but a takeover must work without a coordinator |
| **Line shards up by owner, and cut the line evenly** (`c52398c`) | 32 | 3, or 6 at a cut | |

## What it costs

- A change of owner shifts the line, so a few shards of other writers cut to other brokers. A cut is bridged and delays no write.
- Adding or removing a broker deals its zone again. Only new segments are affected, and no data moves. A broker that is merely down keeps its
  place in the line, and hashing scatters its shards alone.
- Two dead brokers now stop all of a few writers' shards until they are judged down, and not a few shards of many writers.
- It counts shards, and not their writes. A hot shard's three brokers carry more.
