<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.shardlog</groupId>
    <artifactId>shardlog-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>shardlog-reader</artifactId>
  <description>Reads shards across joins, from writers and backends.</description>

  <dependencies>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
