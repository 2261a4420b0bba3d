<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>larkspur</groupId>
    <artifactId>larkspur</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>loyalty</artifactId>
  <description>The fifth service of examples/loyalty/README.md. It is not part of the product</description>
  <dependencies>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>orders</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>engine</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>larkspur</groupId>
      <artifactId>testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
