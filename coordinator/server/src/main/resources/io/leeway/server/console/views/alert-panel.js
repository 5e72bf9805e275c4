// What an alert's own page says of it: the groups that are not clear, or else its labels and runbook.

import { Poll } from "../data/poll.js";
import { html } from "../ui/dom.js";
import { fixed, labelsText } from "../ui/format.js";
import { alertRows, annotationLines, chips } from "./alert-rows.js";

const EVERY_MS = 1000;
const MOST_SHOWN = 20;

/** A chosen group may be any of the alert's, and this is the most that the coordinator lists. */
const MOST_READ = 1000;

export class AlertPanel {
  #data;
  #poll = new Poll(EVERY_MS);

  constructor(data) {
    this.#data = data;
  }

  /** `whole` is the query's current answer, if it has one. */
  contents(query, whole, groupName) {
    const isTroubled = whole?.alert && whole.alert !== "clear";
    const wanted = new URLSearchParams({
      query: query.id,
      limit: groupName ? MOST_READ : MOST_SHOWN,
    });
    const reply = isTroubled ? this.#poll.read(`v1/alerts?${wanted}`) : null;
    const isChosen = ({ group }) => !groupName || labelsText({ labels: group }) === groupName;
    const listed = reply?.alerts.filter(isChosen) ?? [];
    const inAll = reply && !groupName ? reply.firing + reply.unknown : 0;
    const problem = isTroubled && this.#poll.problem;
    const note = problem
      ? `Its servers at fault are not known: ${problem}.`
      : inAll > listed.length &&
        `${listed.length} of ${fixed(inAll)} are listed. Choose a group to see it alone.`;
    const body = [
      ...(listed.some(({ state }) => state === "firing") ? [] : asRegistered(query)),
      ...alertRows(listed, this.#data),
    ];
    return (
      (note || body.length > 0) && [
        html("div.toolbar", html("h2", "Alert"), html("span.note", note)),
        html("div.scrolling", body),
      ]
    );
  }
}

/** A template is filled in only for a group that fires, so those are left out. */
function asRegistered({ labels = {}, annotations = {} }) {
  const isPlain = ([name, text]) => !name.startsWith("leeway_") && !text.includes("{{");
  const plain = (all) => Object.fromEntries(Object.entries(all).filter(isPlain));
  const facts = html("dl.facts", annotationLines(plain(annotations)));
  return [html("div.chips", chips(plain(labels))), facts].filter((part) => part.hasChildNodes());
}
