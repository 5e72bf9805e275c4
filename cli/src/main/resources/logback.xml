<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- Logs go to stderr, so that stdout holds only what a command was asked for. -->
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%date{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %message%n</pattern>
    </encoder>
  </appender>

  <logger name="io.leeway" level="${LEEWAY_LOG:-info}"/>

  <!-- ZooKeeper warns, with a stack trace, of every attempt to reconnect. -->
  <logger name="org.apache.zookeeper" level="${LEEWAY_ZOOKEEPER_LOG:-error}"/>

  <!-- It logs an error for every failed handshake, with which a stranger could fill the disk. -->
  <logger name="org.apache.zookeeper.server.NettyServerCnxnFactory" level="${LEEWAY_ZOOKEEPER_LOG:-off}"/>

  <!-- It logs an error for a catalog of one member, which is as the operator asked. -->
  <logger name="org.apache.zookeeper.server.quorum.QuorumPeerConfig" level="${LEEWAY_ZOOKEEPER_LOG:-off}"/>
  <root level="warn">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
