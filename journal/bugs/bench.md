# Bugs in the scenario runner

| What it was | What found it | Test |
|---|---|---|
| `writes_per_s_each` was refused as unknown, because the naming strategy turns `writesPerSEach` into `writes_per_seach` | The first run of a scenario with quiet shards | `ScenarioFileTest.theBundledScenariosAreValid` |
| Every thread that checked writes shared one queue of parser buffers in `WriteRules` | A profile of the generator | None: it cost time, not a right answer |
