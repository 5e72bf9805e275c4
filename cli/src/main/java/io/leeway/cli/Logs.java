package io.leeway.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/**
 * Sets up the logs. It is code, since a reader of XML and of patterns would take some of every
 * agent's memory.
 */
public final class Logs extends ContextAwareBase implements Configurator {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  /** Standard output holds only what a command was asked for. */
  private static final class StandardError extends AppenderBase<ILoggingEvent> {
    @Override
    protected void append(ILoggingEvent event) {
      System.err.print(lineOf(event));
    }
  }

  @Override
  public ExecutionStatus configure(LoggerContext logs) {
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    StandardError appender = new StandardError();
    appender.setContext(logs);
    appender.start();
    Logger root = logs.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(appender);
    logs.getLogger("io.leeway").setLevel(levelIn("LEEWAY_LOG", Level.INFO));

    // ZooKeeper warns, with a stack trace, of every attempt to reconnect.
    setZooKeepersLevel(logs, "", Level.ERROR);
    // It logs an error for every failed handshake, with which a stranger could fill the disk.
    setZooKeepersLevel(logs, ".server.NettyServerCnxnFactory", Level.OFF);
    // It logs an error for a catalog of one member, which is as the operator asked.
    setZooKeepersLevel(logs, ".server.quorum.QuorumPeerConfig", Level.OFF);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static String lineOf(ILoggingEvent event) {
    String logger = event.getLoggerName();
    return TIME.format(event.getInstant())
        + " %-5s ".formatted(event.getLevel())
        + logger.substring(logger.lastIndexOf('.') + 1)
        + ": "
        + event.getFormattedMessage()
        + System.lineSeparator()
        + ThrowableProxyUtil.asString(event.getThrowableProxy());
  }

  private static void setZooKeepersLevel(LoggerContext logs, String part, Level byDefault) {
    logs.getLogger("org.apache.zookeeper" + part)
        .setLevel(levelIn("LEEWAY_ZOOKEEPER_LOG", byDefault));
  }

  private static Level levelIn(String variable, Level byDefault) {
    return Level.toLevel(System.getProperty(variable, System.getenv(variable)), byDefault);
  }
}
