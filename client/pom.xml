<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>larkspur</groupId>
    <artifactId>larkspur</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>client</artifactId>
  <description>The Java client for storefronts: follows the routing map, retries, and waits for changes</description>
  <dependencies>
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
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
