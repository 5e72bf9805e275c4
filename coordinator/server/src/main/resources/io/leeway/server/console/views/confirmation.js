// Asks before a change that is hard to undo, and stays open if the change fails.

import { describe } from "../data/api.js";
import { byId, html, show } from "../ui/dom.js";

export function confirm(question, consequence, verb, change) {
  const dialog = byId("confirmation");
  const close = () => dialog.close();
  const proceed = () => change().then(close, (failure) => draw(describe(failure)));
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
