apiVersion: v2
name: shardlog
description: A search database whose write-ahead log moves between brokers and object storage under load
version: 0.8.0
appVersion: 0.8.0
