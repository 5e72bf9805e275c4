<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.zookeeper" level="${zookeeperLogLevel:-OFF}"/>
  <root level="${leewayLogLevel:-WARN}">
    <appender-ref ref="console"/>
  </root>
</configuration>
