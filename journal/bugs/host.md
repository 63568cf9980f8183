# Bugs in the host, the node and the command

| Bug | Found by | Test |
|---|---|---|
| A writer's process listened and did nothing: the switch over roles lacked its case. It is now a switch expression, which must be exhaustive. `up` then waited five minutes in silence, and now says what it waits for | The first `up` | `EndToEndTest` |
| An indexer resolved its folder against the working directory, so all local indexers would have shared one | Reading the code | `EndToEndTest` |
| Health stayed yellow for ever after a restart, waiting for brokers to record new incarnations on ended segments, which they never do | `down`, then `up` | `EndToEndTest` |
| `test` skipped Error Prone on every class that the launcher had already compiled. Linted builds now have a folder of their own | Modules that took 0.1 s in a CI run | None: it is the build's own layout |
| A token with only the right to write could read a document, by asking an update to return it | Checking the new routes against the rights | `TokensTest` |
| A killed indexer could not listen again, on a machine whose ephemeral ports begin at 16,384: a socket that dialled its port had drawn that port, and connected to itself. Which client held it was not shown. Nodes now drop such a connection at once, and since the JDK's HTTP client does not, `bench` keeps below that range | The soak | `SelfConnectionGuardTest` |
