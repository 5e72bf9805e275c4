<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.leeway</groupId>
    <artifactId>leeway</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>leeway-simulation</artifactId>
  <description>The production state machines in one deterministic thread, and the rivals they are measured against.</description>

  <properties>
    <!-- These tests compute for long enough to repay the optimising compiler. Each planted bug compiles the product again. -->
    <argLine>-XX:+UseParallelGC -XX:ReservedCodeCacheSize=1g</argLine>
    <!-- The planted bugs test the simulation and not Leeway. Run them with -DexcludedGroups=none, as .ci/run does. -->
    <excludedGroups>planted-bugs</excludedGroups>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-agent</artifactId>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-coordinator</artifactId>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-relay</artifactId>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-workload</artifactId>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-link</artifactId>
      <type>test-jar</type>
    </dependency>
  </dependencies>
</project>
