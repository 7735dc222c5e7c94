<?xml version="1.0" encoding="UTF-8"?>
<!-- Logs go to standard error. INTERLOCK_LOG_FORMAT is "text" or "json" (one object a line). -->
<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <turboFilter class="ch.qos.logback.classic.turbo.MDCFilter">
    <MDCKey>phase</MDCKey>
    <Value>warm-up</Value>
    <OnMatch>DENY</OnMatch>
  </turboFilter>
  <appender name="text" class="io.interlock.cli.logging.QueuedConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSXXX"} %-5level [%thread] %logger{0}: %replace(%msg %kvp){'\p{Cntrl}', ' '}%n</pattern>
    </encoder>
  </appender>
  <appender name="json" class="io.interlock.cli.logging.QueuedConsoleAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withSequenceNumber>false</withSequenceNumber>
      <withNanoseconds>false</withNanoseconds>
      <withContext>false</withContext>
      <withMDC>false</withMDC>
      <withFormattedMessage>true</withFormattedMessage>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <logger name="com.powsybl" level="ERROR"/>
  <root level="${INTERLOCK_LOG_LEVEL:-INFO}">
    <appender-ref ref="${INTERLOCK_LOG_FORMAT:-text}"/>
  </root>
</configuration>
