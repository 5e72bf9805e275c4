<?xml version="1.0" encoding="UTF-8"?>
<!-- The release archive. Paths are relative to cli, which builds it. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0"
          xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
          xsi:schemaLocation="http://maven.apache.org/ASSEMBLY/2.2.0 https://maven.apache.org/xsd/assembly-2.2.0.xsd">
  <id>release</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
    </dependencySet>
  </dependencySets>
  <files>
    <file>
      <source>../leeway</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>../examples/agent.toml</source>
      <outputDirectory>config</outputDirectory>
    </file>
  </files>
  <fileSets>
    <fileSet>
      <directory>../packaging</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>config/*</include>
        <include>systemd/*</include>
        <include>monitoring/*</include>
      </includes>
    </fileSet>
    <fileSet>
      <directory>..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>*.md</include>
        <include>LICENSE*</include>
        <include>docs/**</include>
        <include>journal/**</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
