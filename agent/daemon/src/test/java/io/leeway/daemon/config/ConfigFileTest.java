package io.leeway.daemon.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.daemon.input.Input;
import io.leeway.protocol.time.ClockError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
  private final ConfigFile reader = new ConfigFile(Path.of("."), address -> address);

  @Test
  void theDocumentedExampleIsValid() throws IOException {
    DaemonConfig config = reader.parse(Files.readString(Path.of("../../examples/agent.toml")));

    assertThat(config.source().id()).isEqualTo("cache-17");
    assertThat(config.source().labels()).containsEntry("site", "ams-3");
    assertThat(config.source().relays()).hasSize(2);
    assertThat(config.source().gauges())
        .contains("egress_mbps", "error_rate", "load", "jobs_queued");
    assertThat(config.inputs())
        .extracting(Input::name)
        .hasSize(5)
        .contains("host", "nginx", "statsd", "otlp");
    assertThat(config.retireOnStop()).isFalse();
    assertThat(config.source().limits().byMetric()).containsEntry("connections", 65_536.0);
  }

  @Test
  void theWallClockIsBelievedOnlyAsFarAsASettingSays() {
    String plain = "id='a'\nrelays=['r:1']\n[host]";

    assertThat(reader.parse(plain).source().clockError()).isSameAs(ClockError.UNKNOWN);
    assertThat(reader.parse("clock_error='none'\n" + plain).source().clockError())
        .isSameAs(ClockError.UNKNOWN);
    assertThat(reader.parse("clock_error='7ms'\n" + plain).source().clockError().boundUs())
        .hasValue(7_000);
  }

  @Test
  void aValueStandsForTwoIntervals() {
    DaemonConfig config =
        reader.parse("id='a'\nrelays=['r:1']\ninterval='250ms'\nwindow='1m'\n[host]");

    assertThat(config.source().maxAgeUs()).isEqualTo(500_000);
    assertThat(config.sampling().window()).isEqualTo(Duration.ofMinutes(1));
  }

  @Test
  void aPageMayHaveItsOwnPaceAndAnUnderscoreInItsHost() {
    Input page =
        reader
            .parse(
                "id='a'\nrelays=['r:1']\n[[prometheus]]\nurl='http://node_1:9100/m'\ninterval='30s'\ntimeout='20s'")
            .inputs()
            .get(0);

    assertThat(page.interval()).contains(Duration.ofSeconds(30));
    assertThat(page.timeout()).contains(Duration.ofSeconds(20));
  }

  @Test
  void aNameThatCannotBeLookedUpIsNoMistakeInTheFile() {
    ConfigFile withoutNames =
        new ConfigFile(
            Path.of("."),
            address -> {
              throw new IllegalArgumentException("cannot find the host");
            });

    assertThatThrownBy(() -> withoutNames.parse("id='a'\nrelays=['r:1']\n[otlp]\nlisten='me:1'"))
        .isInstanceOf(UncheckedIOException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          intervall='1s';[host]                       | line 3: intervall: there is no such key
          [host];interface=['eth0']                   | line 4: host.interface: there is no such key: remove it, or use one of interfaces
          [host];interfaces='eth0'                    | line 4: host.interfaces: give a list
          interval=1;[host]                           | line 3: interval: give text in quotes
          window='5 s';[host]                         | line 3: window: '5 s' is not a duration
          window='10ms';[host]                        | give a window between the interval and 10m
          retire_on_stop='yes';[host]                 | give true or false
          key_file='no-such.key';[host]               | line 3: key_file:
          [host                                       | line 3:
          [labels];site='a'                           | there is nothing to report
          [labels];'a-b'='c';[host]                   | the label name "a-b" may hold only
          [nginx]                                     | nginx.status_url is missing
          [nginx];status_url='localhost/status'       | line 4: nginx.status_url: give a URL
          [prometheus];url='http://a'                 | headed [[prometheus]]
          [[prometheus]];url='http://a:pw@b'          | any password in password_file
          [[prometheus]];url='http://a';username='u'  | prometheus.password_file is missing
          [[prometheus]];url='http://a';timeout='0s'  | line 5: prometheus.timeout:
          [[prometheus]];url='http://a';metrics=['a_.*'] | a prefix such as node_*
          [[prometheus]];url='http://a';interval='5s';gauges.x='y' | at the agent's interval
          [[prometheus]];url='http://a';job='lb';keep=[{job='lb'}] | line 6: prometheus.keep.job: a rule sees only
          [[prometheus]];url='http://a';drop=[{regex='go_.*'}] | not as in Prometheus
          [[prometheus]];url='http://a';drop=[{state='('}] | line 5: prometheus.drop.state:
          [statsd];job='a';labels.job='b'             | line 4: statsd.job: give it here or in labels
          [otlp];port=4318                            | line 4: otlp.port: there is no such key
          [[prometheus]];url='http://a';rates.x='y{'  | line 5: prometheus.rates.x: expected a series
          [host];[statsd];gauges.connections='c'      | a gauge is named twice
          [limits];load=1;[host]                      | limits are given for
          [limits];cpu_pct='all';[host]               | line 4: limits.cpu_pct: give a number
          [host];[relay];zone='z';listen='a:1'        | relay.coordinators is missing
          """)
  void aMistakeIsRefusedWithAdvice(String lines, String advice) {
    String text = "id='a'\nrelays=['r:1']\n" + lines.replace(';', '\n');
    assertThatIllegalArgumentException()
        .isThrownBy(() -> reader.parse(text))
        .withMessageContaining(advice);
  }
}
