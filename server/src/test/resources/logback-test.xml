<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%level %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <root level="WARN"><appender-ref ref="console"/></root>
</configuration>
