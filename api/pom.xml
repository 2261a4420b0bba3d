<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>larkspur</groupId>
    <artifactId>larkspur</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>api</artifactId>
  <description>The HTTP API for storefronts and operators</description>
  <dependencies>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>intake</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
  </dependencies>
</project>
