# Many changes at once on one machine

Recovery, shops' features, pacing and the first speed work of 0.5.0 were built at the same time on 32 cores, of which 16 were kept for measuring.

| What went wrong | What helped, or would |
|---|---|
| The load average was 60 to 175. A small real cluster takes 4 to 5 cores while it starts, and builds beside several got a quarter of a core each | Fewer changes at once, and one real cluster at a time for all of them |
| For its first 15 minutes, speed work shared its cores with the test suite | Those figures were discarded. Later ones still varied by 30%, so only their ratios count |
| Linting through Maven took 9 minutes from cold | One `javac` of the whole tree, and Error Prone on the changed files, took 70 s |
| Each change ran only its own tests, and main broke four times: the indexers' fake metadata, a writer's warm-up, a test's retention, and an answer that could not cross the wire | Only the whole suite and a tester found them. Run the quick tier on main without pause |
| Long runs hit their timeouts under that load, and gave no verdict | Run them once, on a quiet machine |
