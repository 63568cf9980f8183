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
  <artifactId>shardlog-gateway</artifactId>
  <description>The HTTP API that every writer and indexer serves.</description>

  <dependencies>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-query</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-reader</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-compress</artifactId>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.shardlog</groupId>
      <artifactId>shardlog-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
