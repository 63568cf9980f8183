options: {shards: 16}
nodes:
  metadata: {metadata: "metadata:9300"}
  coordinator: {coordinator: "coordinator:9300"}
  writer: {writer: "writer:9300"}
  broker: {broker-1: "broker-1:9300", broker-2: "broker-2:9300", broker-3: "broker-3:9300"}
  object-log: {object-log: "object-log:9300"}
  object-store: {object-store: "object-store:9300"}
  indexer: {indexer: "indexer:9300"}
