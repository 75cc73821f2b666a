package io.tidemark.simulation.runtime;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Sends what the production code logs to the trace of the simulation that runs on the calling thread. */
public final class TraceLoggerProvider implements SLF4JServiceProvider {
  private static final ScopedValue<Output> OUTPUT = ScopedValue.newInstance();

  /** Receives what a task logs. {@code onException} gets the exception of each message at the level ERROR. */
  public record Output(Trace trace, String hostName, Consumer<Throwable> onException) {}

  private static final class TraceLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return OUTPUT.isBound();
    }

    @Override
    public boolean isInfoEnabled() {
      return OUTPUT.isBound();
    }

    @Override
    public boolean isWarnEnabled() {
      return OUTPUT.isBound();
    }

    @Override
    public boolean isErrorEnabled() {
      return OUTPUT.isBound();
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(Level level, Marker marker, String pattern, Object[] arguments,
        @Nullable Throwable throwable) {
      Output output = OUTPUT.get();
      output.trace().writeLine(() -> output.hostName() + " " + level + " "
          + MessageFormatter.basicArrayFormat(pattern, arguments) + (throwable == null ? "" : ": " + throwable));
      if (level == Level.ERROR && throwable != null) {
        output.onException().accept(throwable);
      }
    }
  }

  /** Runs {@code task}, and passes what it logs to {@code output}. */
  public static void runWithOutput(Output output, Runnable task) {
    ScopedValue.where(OUTPUT, output).run(task);
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return _ -> new TraceLogger();
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {
    // The provider has no state.
  }
}
