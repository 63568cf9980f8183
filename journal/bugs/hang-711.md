# hang-711: small rests of hang-304

**Open in part,** as [hang-304](hang-304.md). **Found by** a tester, a model, on real processes.

A refresh that matched no index waited for every index. It no longer does; that has no test.

The rejections of a name that was deleted behind a backlog get 503 until the drop's turn. And 14 of 71 fresh searches got 503 on three busy cores, which was not traced. Neither has a test.
