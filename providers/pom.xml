<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>larkspur</groupId>
    <artifactId>larkspur</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>providers</artifactId>
  <description>HTTP clients of the payment provider and the warehouse</description>
  <dependencies>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>saga</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>events</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.ethlo.time</groupId>
      <artifactId>itu</artifactId>
    </dependency>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
