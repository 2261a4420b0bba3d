<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>larkspur</groupId>
    <artifactId>larkspur</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>payment</artifactId>
  <description>Holds, captures and releases money</description>
  <dependencies>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>step</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
