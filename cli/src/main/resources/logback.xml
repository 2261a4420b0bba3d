<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- One of the two appenders is always unused, of which Logback would warn at every start. -->
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <contextName>process-${larkspur.machine.place:-0}</contextName>
  <turboFilter class="ch.qos.logback.classic.turbo.DynamicThresholdFilter">
    <!-- A node's warm-up runs a made-up cluster, whose elections and connections would pass for real ones. -->
    <key>phase</key>
    <defaultThreshold>ALL</defaultThreshold>
    <MDCValueLevelPair>
      <value>rehearsal</value>
      <level>ERROR</level>
    </MDCValueLevelPair>
  </turboFilter>
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <immediateFlush>${larkspur.log.flush:-true}</immediateFlush>
    <encoder>
      <!-- One line for each event, stack trace included, so that no text of a user's can pass for another event. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level ${larkspur.log.tag:-}%logger{0}: %replace(%replace(%msg%n%ex){'\s+\z', ''}){'[\p{Cc}\u2028\u2029]+', ' | '}%n%nopex</pattern>
    </encoder>
  </appender>
  <appender name="json" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <immediateFlush>${larkspur.log.flush:-true}</immediateFlush>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withFormattedMessage>true</withFormattedMessage>
      <withSequenceNumber>false</withSequenceNumber>
      <withNanoseconds>false</withNanoseconds>
      <withContext>${larkspur.log.context:-false}</withContext>
      <withMDC>false</withMDC>
    </encoder>
  </appender>
  <logger name="io.microraft" level="${larkspur.raft.log.level:-ERROR}"/>
  <!-- The feed says once why it can't send. Kafka's client would say so at every attempt. -->
  <logger name="org.apache.kafka" level="${larkspur.kafka.log.level:-OFF}"/>
  <!-- At DEBUG, Apache's client would log whole requests, with their keys. -->
  <logger name="org.apache.hc" level="WARN"/>
  <!-- Netty would warn on a machine without a network card, though it only wants a number for its channels' names. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <root level="${larkspur.log.level:-INFO}">
    <appender-ref ref="${larkspur.log.format:-text}"/>
  </root>
</configuration>
