# wrong-16: the console shows false figures in an outage

**Open. No fix has been tried.** Found by the tester of the console, a model.

**How it shows.** With the metadata or every indexer down, it shows "Documents: 0" and no warning of rejections. With the writers down, a stalled consumer's lag falls. After `down` and `up`, that consumer "holds back 0 B".
Health says that shards fall back when that is excluded. Old results stay under the form, a silent node keeps its green dots, and the chart's marks use the browser's clock.

**Cause.** What is unknown is shown as zero, or as current. The first figures are already wrong in `GET /_cluster/status`: `LayoutViews` counts 0 for a partition with no report, and
`ConsumerEndpoints` takes the open segment's start for a tail that nobody gave.

**Test.** `HealthTest.theStatusDoesNotCountZeroDocumentsWhileNoIndexerAnswers`, expected to fail. The other figures have none.
