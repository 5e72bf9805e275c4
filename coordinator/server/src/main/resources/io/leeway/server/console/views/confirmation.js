// Asks before a change that is hard to undo, and stays open if the change fails.

import { describe } from "../data/api.js";
import { byId, html, show } from "../ui/dom.js";

const dialog = byId("confirmation");
const close = () => dialog.close();

/** The change that was last asked about. A late reply to another leaves the page alone. */
let asked;

window.addEventListener("hashchange", close);

/** `onDone` is called only if the user is still waiting for the change. */
export function confirm(question, consequence, verb, change, onDone) {
  asked = change;
  const proceed = async () => {
    const problem = await change().then(() => null, describe);
    if (asked !== change || !dialog.open) {
      return;
    } else if (problem) {
      draw(problem);
    } else {
      close();
      onDone?.();
    }
  };
  const draw = (problem) =>
    show(
      dialog,
      html("h2", question),
      html("p.note", consequence),
      html("div", { role: "alert" }, problem && html("p.problem", problem)),
      html(
        "div.actions",
        html("button", { type: "button", onclick: close }, "Cancel"),
        html("button.danger", { type: "button", onclick: proceed }, verb),
      ),
    );
  draw(null);
  dialog.showModal();
}
