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

  <artifactId>leeway-fuzz</artifactId>
  <description>Fuzz targets, and the inputs that once broke them. See docs/internals/fuzzing.md.</description>

  <dependencies>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-catalog-state</artifactId>
      <type>test-jar</type>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-daemon</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-protocol</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.leeway</groupId>
      <artifactId>leeway-link</artifactId>
      <type>test-jar</type>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Gathers what ./run needs. Replaying the findings, as every build does, needs no Jazzer. -->
    <profile>
      <id>jazzer</id>
      <dependencies>
        <dependency>
          <groupId>com.code-intelligence</groupId>
          <artifactId>jazzer</artifactId>
          <version>0.30.0</version>
          <scope>test</scope>
        </dependency>
      </dependencies>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>copy-dependencies</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
