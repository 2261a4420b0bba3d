<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <root level="${LARKSPUR_LOG_LEVEL:-OFF}">
    <appender-ref ref="stdout"/>
  </root>
</configuration>
