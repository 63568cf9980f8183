apiVersion: v2
name: shardlog
description: A search database whose write-ahead log moves between brokers and object storage under load
version: 0.7.0
appVersion: 0.7.0
