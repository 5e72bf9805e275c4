<?xml version="1.0" encoding="UTF-8"?>
<!-- This is no part of the build. It lists the jars that Shop.java runs with. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.leeway</groupId>
  <artifactId>leeway-otlp-sender</artifactId>
  <version>0</version>

  <dependencies>
    <dependency>
      <groupId>io.opentelemetry</groupId>
      <artifactId>opentelemetry-exporter-otlp</artifactId>
      <version>1.66.0</version>
    </dependency>
    <dependency>
      <groupId>io.opentelemetry</groupId>
      <artifactId>opentelemetry-sdk-extension-autoconfigure</artifactId>
      <version>1.66.0</version>
    </dependency>
  </dependencies>
</project>
