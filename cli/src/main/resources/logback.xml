<configuration>
  <!-- The temporary nodes of the warm-up would be mistaken for members of the cluster. -->
  <turboFilter class="ch.qos.logback.classic.turbo.MDCFilter">
    <MDCKey>warm-up</MDCKey>
    <Value>true</Value>
    <OnMatch>DENY</OnMatch>
  </turboFilter>
  <appender name="standard-error" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- One line per event: line breaks in a message or a stack trace become separators. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %replace(%replace(%msg%n%ex){'\s+$', ''}){'\p{Cc}+', ' | '}%nopex%n</pattern>
    </encoder>
  </appender>
  <!-- Replica events are logged on the event loop that carries appends, which must not wait for standard error. -->
  <appender name="queue" class="ch.qos.logback.classic.AsyncAppender">
    <appender-ref ref="standard-error"/>
    <queueSize>16384</queueSize>
    <discardingThreshold>0</discardingThreshold>
    <neverBlock>true</neverBlock>
  </appender>
  <logger name="io.tidemark.server.replica.ReplicaRun" additivity="false">
    <appender-ref ref="queue"/>
  </logger>
  <logger name="io.netty" level="WARN"/>
  <root level="${TIDEMARK_LOG_LEVEL:-INFO}">
    <appender-ref ref="standard-error"/>
  </root>
</configuration>
