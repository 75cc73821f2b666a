<configuration>
  <!-- The temporary nodes of the warm-up would be mistaken for members of the cluster. -->
  <turboFilter class="ch.qos.logback.classic.turbo.MDCFilter">
    <MDCKey>warm-up</MDCKey>
    <Value>true</Value>
    <OnMatch>DENY</OnMatch>
  </turboFilter>
  <appender name="standard-error" class="io.tidemark.cli.QueuedConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- One line per event: line breaks in a message or a stack trace become separators. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %replace(%replace(%msg%n%ex){'\s+$', ''}){'\p{Cc}+', ' | '}%nopex%n</pattern>
    </encoder>
  </appender>
  <logger name="io.netty" level="WARN"/>
  <root level="${TIDEMARK_LOG_LEVEL:-INFO}">
    <appender-ref ref="standard-error"/>
  </root>
</configuration>
