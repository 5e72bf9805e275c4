<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.leeway</groupId>
    <artifactId>leeway</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>leeway-relay</artifactId>
  <description>The relay, which turns a zone's reports into digests.</description>

  <dependencies>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-link</artifactId>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-network</artifactId>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-protocol</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-link</artifactId>
      <type>test-jar</type>
    </dependency>
  </dependencies>
</project>
