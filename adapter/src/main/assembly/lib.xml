<?xml version="1.0" encoding="UTF-8"?>
<!-- target/lib: the jars that only the adapter needs. A build has them in lib/adapter, and the rest in lib. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>lib</id>
  <formats>
    <format>dir</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <dependencySets>
    <dependencySet>
      <outputFileNameMapping>${artifact.groupId}.${artifact.artifactId}${dashClassifier?}.jar</outputFileNameMapping>
      <useTransitiveFiltering>true</useTransitiveFiltering>
      <excludes>
        <exclude>larkspur:transport</exclude>
        <exclude>tools.jackson.core:*</exclude>
        <exclude>info.picocli:*</exclude>
        <exclude>ch.qos.logback:*</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>
</assembly>
