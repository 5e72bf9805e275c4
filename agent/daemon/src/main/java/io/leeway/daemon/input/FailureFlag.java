package io.leeway.daemon.input;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.value.MetricNames;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A series by which an exporter says that it has failed, and the metrics that it speaks for. */
record FailureFlag(String name, Labels labels) {
  private static final String COLLECTOR = "collector";
  private static final String DEVICE_ERROR = "_device_error";
  private static final String NODE_COLLECTORS = "node_scrape_collector_success";
  private static final String TEXT_FILES = "textfile";

  /** The JMX exporter's metrics are named after the application that it reads. */
  private static final String JMX_ERROR = "jmx_scrape_error";

  /** A flag with such a name is about collecting, whatever labels it has. */
  private static final Pattern ABOUT_COLLECTING =
      Pattern.compile("^([^_]+_|php_fpm_)?up$|scrape|collect|exporter|probe|_device_error$");

  private static final MetricNames OF_OTHER_RUNTIMES =
      new MetricNames(List.of("jvm_*", "nodejs_*", "python_*"));

  /**
   * Nothing has failed to be read when one of these is 0. A link that is down has no speed, and a
   * proxy keeps its backends' counters itself.
   */
  private static final Set<String> MERE_STATES =
      Set.of("node_network_up", "haproxy_server_up", "haproxy_backend_up");

  /** These exporters give no metric of their targets that does not begin as their flags do. */
  private static final Pattern KEEPS_TO_ITS_PREFIX =
      Pattern.compile(
          "(apache|bind|consul|haproxy|memcached|mongodb|mysql|nginx|nginxplus|pg|pgbouncer"
              + "|php_fpm|phpfpm|postfix|rabbitmq|redis|squid|unbound|varnish)_up");

  /** The node exporter's collectors whose metrics all begin with {@code node_COLLECTOR_}. */
  private static final Pattern REGULAR_NODE_COLLECTORS =
      Pattern.compile(
          "arp|bcache|bonding|btrfs|dmi|drbd|drm|edac|entropy|fibrechannel|filefd|filesystem|hwmon"
              + "|infiniband|ipvs|kernel_hung|ksmd|logind|netstat|nfs|nfsd|ntp|nvme|os|pressure"
              + "|rapl|schedstat|selinux|sockstat|softnet|systemd|timex|watchdog|wifi|xfs|zfs");

  private static final Map<String, List<String>> IRREGULAR_NODE_COLLECTORS =
      Map.of(
          "conntrack", List.of("node_nf_conntrack_*"),
          "cpufreq", List.of("node_cpu_frequency_*", "node_cpu_scaling_*"),
          "diskstats", List.of("node_disk_*"),
          "mdadm", List.of("node_md_*"),
          "powersupplyclass", List.of("node_power_supply_*"),
          "tapestats", List.of("node_tape_*"),
          "thermal_zone", List.of("node_thermal_zone_*", "node_cooling_device_*"));

  static boolean mayBe(String metric) {
    return metric.equals(PageParser.UP)
        || (metric.endsWith("_up") && !MERE_STATES.contains(metric))
        || metric.endsWith("_success")
        || metric.endsWith("_scrape_error")
        || metric.endsWith(DEVICE_ERROR);
  }

  /** Returns whether a metric that is named as a flag of success has a value that no flag has. */
  static boolean isACount(String metric, Family family) {
    return !metric.endsWith("_error")
        && Arrays.stream(family.values(), 0, family.series().size()).anyMatch(value -> value > 1);
  }

  /** Whether it is about collecting, and not about some link, as {@code node_network_up} is. */
  boolean isAboutCollecting() {
    return ABOUT_COLLECTING.matcher(name).find()
        || !collector().isEmpty()
        || (name.endsWith("_up") && labels.equals(Labels.NONE));
  }

  /**
   * Whether it is the state of a pool, a backend or the like. Only that part's series tell whether
   * the exporter could read it.
   */
  boolean isAboutAPart() {
    return name.endsWith("_up") && !isAboutCollecting();
  }

  /** Whether it is about all that the exporter reads. */
  boolean isAboutTheTarget() {
    return name.endsWith("_up") && collector().isEmpty() && isAboutCollecting();
  }

  boolean isAboutANodeCollector() {
    return name.equals(NODE_COLLECTORS);
  }

  /** Whether it is about the collector of text files, which may hold metrics of any name. */
  boolean isAboutTextFiles() {
    return name.contains(TEXT_FILES) || collector().equals(TEXT_FILES);
  }

  /** Whether it is a scraper's verdict on a target, which may have metrics of any name. */
  boolean isAboutAFederatedTarget() {
    return name.equals(PageParser.UP);
  }

  /** Another flag of success, such as {@code backup_success}, covers only {@code backup_*}. */
  boolean covers(String metric) {
    return sharesItsPrefixWith(metric) || isAboutCollecting();
  }

  boolean sharesItsPrefixWith(String metric) {
    return metric.regionMatches(0, name, 0, name.lastIndexOf('_') + 1);
  }

  /** Returns the patterns of every metric that it could have kept off the page. */
  List<String> mayOwn(MetricNames expected) {
    if (isAboutTextFiles() || isAboutAFederatedTarget() || name.equals(JMX_ERROR)) {
      return expected.patterns();
    }
    boolean isKnownCollector =
        isAboutANodeCollector()
            && (REGULAR_NODE_COLLECTORS.matcher(collector()).matches()
                || IRREGULAR_NODE_COLLECTORS.containsKey(collector()));
    if (isKnownCollector) {
      return namedAfterCollector();
    }
    if (name.endsWith(DEVICE_ERROR)) {
      return List.of(name.replace(DEVICE_ERROR, "_*"));
    } else if (isAboutAPart()) {
      return List.of(name.replaceFirst("up$", "*"));
    }
    Stream<String> listed =
        expected.equals(MetricNames.ANY) ? Stream.empty() : expected.patterns().stream();
    return Stream.concat(Stream.of(prefix() + "*"), listed).toList();
  }

  /**
   * Whether a metric that is on the page comes from its collector, which may have stopped midway.
   */
  boolean mayHaveCutShort(String metric) {
    if (isAboutTextFiles()) {
      return !exportersOwn().test(metric);
    }
    return !collector().isEmpty() && new MetricNames(namedAfterCollector()).test(metric);
  }

  /** Whether a page with these metrics tells no more of its target than one that cannot be read. */
  boolean leavesNoClueIn(Set<String> page) {
    return isAboutTheTarget()
        && labels.equals(Labels.NONE)
        && !KEEPS_TO_ITS_PREFIX.matcher(name).matches()
        && page.stream().allMatch(exportersOwn().or(OF_OTHER_RUNTIMES));
  }

  private MetricNames exportersOwn() {
    return new MetricNames(List.of(prefix() + "*", "go_*", "process_*", "promhttp_*"));
  }

  /** Returns the labels of the one device or server that it is about, if it is about one. */
  Map<String, String> part() {
    Map<String, String> part = new HashMap<>(labels.toMap());
    part.keySet().removeIf(label -> label.endsWith("error") || label.equals(COLLECTOR));
    return part;
  }

  private List<String> namedAfterCollector() {
    List<String> regular = List.of(prefix() + collector() + "_*");
    return isAboutANodeCollector()
        ? IRREGULAR_NODE_COLLECTORS.getOrDefault(collector(), regular)
        : regular;
  }

  private String prefix() {
    int end = name.indexOf('_');
    return (end < 0 ? name : name.substring(0, end)) + "_";
  }

  String collector() {
    return labels.get(COLLECTOR);
  }
}
