<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.shardlog</groupId>
    <artifactId>shardlog-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>shardlog-simulator</artifactId>
  <description>Runs whole clusters deterministically under faults.</description>

  <dependencies>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-metadata</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-broker</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-object-log</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-writer</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-coordinator</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-archive</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-indexer</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-testkit</artifactId>
    </dependency>
  </dependencies>
</project>
