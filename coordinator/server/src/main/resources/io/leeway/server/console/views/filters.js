// How a query's width is spent: the leeway that each cell or server has, against how much it moves.

import { pointedTitle, scatterChart } from "../charts/scatter.js";
import { queryPath } from "../data/api.js";
import { Poll } from "../data/poll.js";
import { byId, html, show } from "../ui/dom.js";
import { brief, counted, fixed, withUnit } from "../ui/format.js";
import { choice, empty } from "../ui/parts.js";

const EVERY_MS = 3600;
const LEVELS = [
  ["pools", "Cells"],
  ["sources", "Servers"],
];

export class Filters {
  #poll = new Poll(EVERY_MS);
  #preferred = "pools";

  draw(query) {
    const reply = this.#poll.read(queryPath(query.id, "/filters"));
    const pooled = reply?.pools.length > 0;
    const level = pooled ? this.#preferred : "sources";
    const dots =
      reply?.[level].filter(({ noise }) => noise > 0).map((one) => dotOf(one, reply.unit)) ?? [];
    show(
      byId("filters-head"),
      html(
        "div.toolbar",
        html("h2", "Filter width against noise"),
        pooled && choice(LEVELS, level, (chosen) => (this.#preferred = chosen)),
      ),
    );
    const chart = byId("filters-chart");
    show(chart, dots.length > 0 ? scatterChart(dots) : this.#whyEmpty(reply));
    show(
      byId("filters-foot"),
      dots.length > 0 && html("p.note", pointedTitle(chart, dots) ?? caption(reply, level)),
    );
  }

  #whyEmpty(reply) {
    if (!reply) {
      return this.#poll.problem && empty("Not known", this.#poll.problem);
    }
    if (reply.members === 0) {
      return empty("None", "No server reports to this query itself.");
    }
    return reply.owned_members > 0
      ? empty("Steady", "Nothing has been seen to move, or this kind of query has no chart.")
      : empty("None here", `${reply.coordinator} owns none of its servers.`);
  }
}

function dotOf({ source, zone, noise, width }, unit) {
  const figures = `${withUnit(brief(width), unit)} wide, moves about ${brief(noise)} a beat`;
  return { noise, width, title: `${source ?? zone}: ${figures}` };
}

function caption(reply, level) {
  const { coordinator, members, owned_members: owned, sources } = reply;
  const axes = "Below the dashes, it is narrower than its noise.";
  const scope = `${coordinator} sees only its own zones: ${fixed(owned)} of ${counted(members, "server")}.`;
  if (level === "pools") {
    return `A dot is a cell, which pools a zone's servers. ${axes} ${scope}`;
  }
  const some = sources.length < owned ? `, for ${fixed(sources.length)} of them` : "";
  return `A dot is a server's own filter between beats${some}, which its queries share. ${axes} ${scope}`;
}
