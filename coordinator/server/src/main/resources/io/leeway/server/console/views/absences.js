// Maintenance windows, and what automatic retirement has taken or is holding back.

import { sequenceOf, write } from "../data/api.js";
import { html } from "../ui/dom.js";
import { counted } from "../ui/format.js";
import { badge, table } from "../ui/parts.js";
import { confirm } from "./confirmation.js";

const NAMES_SHOWN = 5;

/** Nothing, if there is nothing to say. */
export function absences(status, maintenance) {
  const windows = maintenance?.windows ?? [];
  const row = (window) => windowRow(window, sequenceOf(maintenance));
  const { unconfirmed, held_back: heldBack } = status.retirements;
  return (
    (windows.length > 0 || unconfirmed > 0 || heldBack > 0) &&
    html(
      "section.card",
      html("div.toolbar", html("h2", "Maintenance and retirement")),
      heldBack > 0 &&
        html(
          "p",
          badge("widened", "held back"),
          ` Not retiring ${counted(heldBack, "silent source")}, since so many may be a partition.`,
        ),
      unconfirmed > 0 &&
        html(
          "p",
          `Retired for silence: ${counted(unconfirmed, "source")}. `,
          html(
            "button",
            { type: "button", onclick: () => confirmRetirements(sequenceOf(status)) },
            "Confirm",
          ),
        ),
      windows.length > 0 && table(["Window", "Until", "Sources", "#"], windows.map(row)),
    )
  );
}

function windowRow({ name, sources, until_us: untilUs }, sequence) {
  const more = sources.length > NAMES_SHOWN && ` and ${sources.length - NAMES_SHOWN} more`;
  return [
    html("strong", name),
    new Date(untilUs / 1000).toLocaleString(),
    html("span.note", sources.slice(0, NAMES_SHOWN).join(", "), more),
    html("button", { type: "button", onclick: () => end(name, sequence) }, "End"),
  ];
}

function end(name, sequence) {
  confirm(
    `End ${name}?`,
    "Its sources will count again. Any that is not reporting will be missing.",
    "End",
    () => write("DELETE", `v1/maintenance/${encodeURIComponent(name)}`, undefined, sequence),
  );
}

function confirmRetirements(sequence) {
  confirm(
    "Confirm the retirements?",
    "Do this only if those servers are gone. Automatic retirement may then take others.",
    "Confirm",
    () => write("DELETE", "v1/retirements", undefined, sequence),
  );
}
