<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- One line for each event, stack trace included, so that no text of a user's can pass for another event. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %replace(%replace(%msg%n%ex){'\s+\z', ''}){'[\p{Cc}\u2028\u2029]+', ' | '}%n%nopex</pattern>
    </encoder>
  </appender>
  <logger name="io.microraft" level="${LARKSPUR_RAFT_LOG_LEVEL:-ERROR}"/>
  <root level="${LARKSPUR_LOG_LEVEL:-INFO}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
