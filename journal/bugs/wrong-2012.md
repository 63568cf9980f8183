# wrong-2012: the console showed old figures as current

**Fixed. Found by** a tester, a model, in a browser.

| What it showed | Cause | Now |
|---|---|---|
| A silent node's last rates, waits and tail | Silence redrew only the tables | Each is "unknown" |
| A stopped indexer's searches and p99 | Figures were summed over all nodes | Only those that are up count |
| A green "done" beside "0 of 8 shards" | The plan's state ignores a later fallback | A yellow "fallen back" |
| An empty page of rejections after cleanup | It kept its place beyond the last | The first page |
| Times with no dates in the history | | Dates too |

**Cost.** None. **Tests.** Three in `ConsoleTest`, in Chromium.
