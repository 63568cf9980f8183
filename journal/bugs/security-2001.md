# security-2001: a failed job's reason showed a hidden value

**Fixed** in 0.8.0. **Found by** a tester, a model.

**How it showed.** A reindex failed since the new mapping had a hidden field as a number. `GET /_log/jobs` quoted the value to a read token, and so did two nodes' logs.

**Cause.** The job stored the rejection's text. That also kept it in the metadata and its archive until 32 more jobs had ended, however long ago the document was deleted.

**Fix.** A failure tells only the shard and the position of the write. `JobViews` looks up the id and the reason for each caller, by the rules of the log and of rejections, so both expire with those.
Storing the id was rejected, since it may be personal data, and erasing it later would leave it in the metadata's files.
What 0.7.0 has stored is never shown, and is overwritten within seconds. The lines that indexers log of failed and partly indexed writes have no reason now.

**Cost.** Listing a failed job asks a writer and the indexers, for 2 s at most. A token without `read` gets only the position.

**Left.** A text that 0.7.0 stored stays in the metadata's own files and the archive until those are next compacted.

**Tests.** `HiddenWordTest`, `RoundOutcomesTest`.
