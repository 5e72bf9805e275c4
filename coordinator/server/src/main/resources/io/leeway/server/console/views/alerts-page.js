// The alerts that are firing or unknown. The coordinator is asked which they are, but a reply could
// expire before the next, so each one's state and value come from the stream of answers.

import { Poll } from "../data/poll.js";
import { byId, html, show } from "../ui/dom.js";
import { counted, fixed } from "../ui/format.js";
import { empty } from "../ui/parts.js";
import { wordsOf } from "../ui/search.js";
import { alertRows } from "./alert-rows.js";

const EVERY_MS = 1000;
const MOST_SHOWN = 100;

export class AlertsPage {
  #data;
  #poll = new Poll(EVERY_MS);

  /** How many of the newest of each state the user has paged past. */
  #skip = 0;

  constructor(data) {
    this.#data = data;
    byId("alert-search").addEventListener("input", () => (this.#skip = 0));
  }

  draw() {
    const search = wordsOf(byId("alert-search").value).join(" ");
    const reply = this.#poll.read(
      `v1/alerts?${new URLSearchParams({ search, limit: MOST_SHOWN, skip: this.#skip })}`,
    );
    if (reply?.alerts.length === 0 && this.#skip > 0) {
      this.#skip = 0;
      return this.draw();
    }
    const isLive = this.#data.watch.state === "live";
    show(byId("alerts"), reply && isLive ? this.#sections(reply, search) : this.#notKnown());
    return reply?.alerts.map(({ query }) => query) ?? [];
  }

  #notKnown() {
    const problem = this.#data.watch.state === "lost" ? "no connection" : this.#poll.problem;
    return html(
      "section.card",
      problem ? empty("The alerts are not known", `Why: ${problem}.`) : empty("Loading", ""),
    );
  }

  #sections({ rules, firing, unknown, alerts }, search) {
    if (alerts.length === 0) {
      return html(
        "section.card",
        search
          ? empty(
              "None matches",
              "Give a server's whole id to find the alerts in which it is at fault. A sum or an average is found only by those that it names.",
            )
          : quiet(rules),
      );
    }
    const section = (state, title, count, meaning) => {
      const listed = alerts.filter((alert) => alert.state === state);
      const cut = listed.length < count && this.#pager(listed.length, count);
      return (
        count > 0 &&
        html(
          "section.card",
          html(
            "div.toolbar",
            html("h2", `${title}: ${fixed(count)}`),
            html("span.note", meaning, cut),
          ),
          alertRows(listed, this.#data),
        )
      );
    };
    return [
      section("firing", "Firing", firing, "The condition certainly holds."),
      section("unknown", "Unknown", unknown, "The condition may or may not hold."),
    ];
  }

  #pager(listed, count) {
    const skip = this.#skip;
    const button = (label, to) =>
      html("button.link", { type: "button", onclick: () => (this.#skip = to) }, label);
    const which =
      skip === 0 ? `The newest ${listed}` : `After the newest ${fixed(skip)}, ${listed}`;
    return [
      listed > 0 ? ` ${which} are listed. ` : " All are on the pages of newer ones. ",
      skip > 0 && [button("Newer", skip - MOST_SHOWN), " "],
      skip + listed < count && button("Older", skip + MOST_SHOWN),
    ];
  }
}

/** For the top bar. Nothing while all are clear. */
export function alertCounts({ firing, unknown }) {
  const count = (state, number) =>
    number > 0 && html(`span.badge.${state}`, { title: `${number} ${state}` }, fixed(number));
  return [count("firing", firing), count("unknown", unknown)];
}

function quiet(rules) {
  return rules > 0
    ? empty("Nothing is firing", `${counted(rules, "alert is", "alerts are")} clear.`)
    : empty("No alerts yet", "A query with a condition is an alert, as in: max(load) > 5 for 10s");
}
