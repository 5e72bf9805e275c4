// What each reason for an answer that is not bounded means, and what an operator can do about it.

const REASONS = {
  too_wide: {
    title: "Not sharp enough",
    meaning: "Every server reported, but not precisely enough to meet the bound.",
    advice:
      "If it lasts, loosen the bound, or check that the servers' clocks are disciplined and their histograms have the same buckets.",
  },
  clock_uncertain: {
    title: "Clock uncertain",
    meaning: "Every server reported, but values changed while their hosts were unsure of the time.",
    advice: "Run chronyd on a relay of each zone that the Cluster page names, or loosen the bound.",
  },
  no_series: {
    title: "No such series",
    meaning:
      "No server that reported has the series: they do not exist yet, or a name is misspelt.",
    advice:
      "Check the names. A query that is one sum or count, with no “by”, can take none as zero: add “or vector(0)” before its bound.",
  },
  division_by_zero: {
    title: "Division by zero",
    meaning: "The ratio's denominator is zero or too near it to tell, or the value is NaN.",
    advice: "Nothing, if that is expected. Otherwise check the denominator's selector.",
  },
  value_too_large: {
    title: "Value too large",
    meaning: "A value is infinite, or too large to add up exactly, so one end is open.",
    advice:
      "Check that server's input. If the value is real, declare a wider range for the metric.",
  },
  window_incomplete: {
    title: "Window incomplete",
    meaning: "A window over answers lacks some of its steps, or some servers at them.",
    advice: "Wait until those steps have left the window, or have the query tolerate more.",
  },
  agent_outdated: {
    title: "Agent outdated",
    meaning: "The agent of some server is of an earlier release, so only its gauges count.",
    advice: "Upgrade that agent.",
  },
  warming_up: {
    title: "Warming up",
    meaning: "A server has only just been given the expression, or a window has not filled there.",
    advice: "Wait for the length of the longest window.",
  },
  window_too_short: {
    title: "Window too short",
    meaning: "A window is shorter than the time between the samples of some server.",
    advice: "Lengthen the window, or have the agent read its input more often.",
  },
  ambiguous_series: {
    title: "Ambiguous series",
    meaning:
      "On some server, several series stand where the expression needs one, or have a label that it is grouped by.",
    advice: "Add matchers, aggregate the series first, or give the server the label.",
  },
  over_limit: {
    title: "Over a limit",
    meaning: "A server has more series, groups or expressions than an agent may.",
    advice: "Select fewer series, group by fewer labels, or delete queries.",
  },
  value_unknown: {
    title: "Value unknown",
    meaning:
      "An agent is alive, but its value is unset, too old or not a number. If one of its exporters has never answered, what the others gave still counts as reported.",
    advice: "Check the agent's input on that server.",
  },
  not_enrolled: {
    title: "Not enrolled",
    meaning: "The inventory lists a server whose agent has not enrolled.",
    advice:
      "Start its agent, with the id that the inventory gives, or take it out of the inventory.",
  },
  source_late: {
    title: "Source late",
    meaning: "A server's lease ran out, but its report has come and the answer meets its bound.",
    advice: "If this is frequent, look for stalls on the servers or in their network.",
  },
  source_silent: {
    title: "Source silent",
    meaning:
      "A server that did not report may be anywhere in the metric's range, up to its own limit.",
    advice:
      "Check its agent and its network. If it is gone for good, retire it on the Cluster page.",
  },
  duplicate_source: {
    title: "Duplicate source",
    meaning: "Two agents claim the same id, so neither is believed.",
    advice: "Stop one of them, or give it an id of its own.",
  },
  zone_silent: {
    title: "Zone silent",
    meaning: "Nothing was heard of a whole zone: its relays or its coordinator are out of reach.",
    advice: "A failover mends this within seconds. If it lasts, check the zone's relays and link.",
  },
  no_members: {
    title: "No members",
    meaning: "The selector matches no server.",
    advice: "Check its labels against the sources on the Cluster page.",
  },
  too_many_groups: {
    title: "Too many groups",
    meaning: "There are more groups than an answer may list, so some or all of them are left out.",
    advice: "Select fewer servers, or group by fewer labels.",
  },
  over_capacity: {
    title: "Over capacity",
    meaning: "The queries no longer all fit in memory, and this is among the costliest.",
    advice: "Delete or narrow some queries, or give every coordinator a larger heap.",
  },
  overloaded: {
    title: "Shed",
    meaning:
      "The coordinators have more work than time, and have shed this query for more important ones.",
    advice: "Delete or simplify costly queries, or add coordinators. It resumes by itself.",
  },
  too_slow: {
    title: "Too slow",
    meaning:
      "The query takes too much of a coordinator's time, alone or with its token's older queries.",
    advice: "Simplify it, select fewer series, or delete other costly queries of its token.",
  },
  catalog_unconfirmed: {
    title: "Catalog unconfirmed",
    meaning:
      "The coordinator could not confirm that it knows the latest queries and servers. What is shown is over the servers that it last knew.",
    advice: "Check that most of the catalog's members can be reached, or else every coordinator.",
  },
  no_current_answer: {
    title: "No current answer",
    meaning: "The query is new, or its last answer has expired.",
    advice: "If it lasts for more than a few seconds, check this coordinator on the Cluster page.",
  },
  internal_error: {
    title: "Internal error",
    meaning: "A coordinator failed while evaluating this query. Other queries are not affected.",
    advice: "This is a bug. Please report it with the error in the coordinators' logs.",
  },
};

/** A later version of the server may have reasons that this page has not heard of. */
export function explain(reason) {
  return REASONS[reason] ?? { title: reason.replaceAll("_", " "), meaning: "", advice: "" };
}
