<?xml version="1.0" encoding="UTF-8"?>
<!-- target/larkspur: the launcher and its jars, which run on any machine that has a JDK 25. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>folder</id>
  <formats>
    <format>dir</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <files>
    <file>
      <source>../larkspur</source>
      <fileMode>0755</fileMode>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>../adapter/target/lib</directory>
      <outputDirectory>lib/adapter</outputDirectory>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <outputFileNameMapping>${artifact.groupId}.${artifact.artifactId}${dashClassifier?}.jar</outputFileNameMapping>
    </dependencySet>
    <!-- Otherwise these unpack themselves into /tmp, which may be full or noexec, and every killed process leaves its copy behind. -->
    <dependencySet>
      <outputDirectory>lib/native</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
      <includes>
        <include>org.rocksdb:rocksdbjni</include>
        <include>at.yawk.lz4:lz4-java</include>
        <include>com.github.luben:zstd-jni</include>
      </includes>
      <unpack>true</unpack>
      <unpackOptions>
        <includes>
          <include>librocksdbjni-linux64.so</include>
          <include>librocksdbjni-linux-aarch64.so</include>
          <include>net/jpountz/util/linux/amd64/*</include>
          <include>net/jpountz/util/linux/aarch64/*</include>
          <include>linux/amd64/*</include>
          <include>linux/aarch64/*</include>
        </includes>
      </unpackOptions>
    </dependencySet>
  </dependencySets>
</assembly>
