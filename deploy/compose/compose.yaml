# The smallest cluster, for trying shardlog on one machine. In this folder:
#
#   docker compose up -d
#   docker compose exec writer shardlog create --config /etc/shardlog/config/node.yaml /etc/shardlog/config/cluster.yaml
#   docker compose cp writer:/etc/shardlog/secrets/token . && docker compose cp writer:/etc/shardlog/secrets/ca.pem .
#   curl --cacert ca.pem -H "Authorization: Bearer $(cat token)" https://localhost:9200/_cluster/health
name: shardlog

x-mounts:
  - &config ./config:/etc/shardlog/config:ro
  - &secrets secrets:/etc/shardlog/secrets:ro

x-container: &container
  image: shardlog:0.8.0
  read_only: true
  # Netty and zstd unpack their native libraries there.
  tmpfs: ["/tmp:exec"]
  cap_drop: [ALL]

x-node: &node
  <<: *container
  command: [run, --config, /etc/shardlog/config/node.yaml]
  depends_on: {secrets: {condition: service_completed_successfully}}
  mem_limit: 1g
  restart: unless-stopped

services:
  secrets:
    <<: *container
    entrypoint: [bash, /etc/shardlog/config/make-secrets, /etc/shardlog/secrets]
    volumes: [*config, "secrets:/etc/shardlog/secrets"]
  metadata:
    <<: *node
    environment: {NAME: metadata, ROLE: metadata, BACKEND: ""}
    volumes: [*config, *secrets, "metadata:/var/lib/shardlog"]
  coordinator:
    <<: *node
    environment: {NAME: coordinator, ROLE: coordinator, BACKEND: ""}
    volumes: [*config, *secrets, "coordinator:/var/lib/shardlog"]
  writer:
    <<: *node
    environment: {NAME: writer, ROLE: writer, BACKEND: ""}
    volumes: [*config, *secrets, "writer:/var/lib/shardlog"]
    ports: ["127.0.0.1:9200:9200"]
  broker-1:
    <<: *node
    environment: {NAME: broker-1, ROLE: broker, BACKEND: brokers}
    volumes: [*config, *secrets, "broker-1:/var/lib/shardlog"]
  broker-2:
    <<: *node
    environment: {NAME: broker-2, ROLE: broker, BACKEND: brokers}
    volumes: [*config, *secrets, "broker-2:/var/lib/shardlog"]
  broker-3:
    <<: *node
    environment: {NAME: broker-3, ROLE: broker, BACKEND: brokers}
    volumes: [*config, *secrets, "broker-3:/var/lib/shardlog"]
  object-log:
    <<: *node
    environment: {NAME: object-log, ROLE: object-log, BACKEND: objects}
    volumes: [*config, *secrets, "object-log:/var/lib/shardlog"]
  object-store:
    <<: *node
    environment: {NAME: object-store, ROLE: object-store, BACKEND: ""}
    volumes: [*config, *secrets, "object-store:/var/lib/shardlog"]
  indexer:
    <<: *node
    environment: {NAME: indexer, ROLE: indexer, BACKEND: ""}
    volumes: [*config, *secrets, "indexer:/var/lib/shardlog"]

volumes:
  secrets:
  metadata:
  coordinator:
  writer:
  broker-1:
  broker-2:
  broker-3:
  object-log:
  object-store:
  indexer:
