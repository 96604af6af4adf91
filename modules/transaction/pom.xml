<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twofold</groupId>
    <artifactId>twofold-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>twofold-transaction</artifactId>
  <description>The participant protocol, attempt ids and the lock table.</description>

  <dependencies>
    <dependency>
      <groupId>io.twofold</groupId>
      <artifactId>twofold-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.twofold</groupId>
      <artifactId>twofold-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.twofold</groupId>
      <artifactId>twofold-simulated-runtime</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
