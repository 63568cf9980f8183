# Finding spare packs without a listing

**The problem.** A pack's key holds its end and a nonce, so only a listing led to it ([loss-205](bugs/loss-205.md)). A key may have only one content, and two services may pack one shard at once, with different ends.

Only the last option was built.

| Option | Why not |
|---|---|
| One key for each start | Two services would put two contents, and a late put would cut off the packs that follow the other |
| Ends that follow from the offsets | A turn would leave its last writes uncopied, or need a pack for each bit of its length |
| The copied lengths in the metadata | Writes are copied while the metadata is away, too |
| Wait until a new key is listed | Keys appear in any order |
| One numbered row for each run | A recovery would read every shard's names, and deleting needs a watermark |
| **A numbered row for each run and segment** | Chosen. The metadata has the runs, and a row goes with its segment |

Recovered metadata may lack a new segment, so the first pack of one that is not archived yet is also named in a row for its shard and the week. The week only bounds that row.

Readers still go by listings. A survey that finds more by names makes the shard wait, which kept the read path as it was.
A turn now takes three requests in place of one, so 64 run at once in place of 24.
