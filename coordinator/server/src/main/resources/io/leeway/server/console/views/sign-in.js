// Asks for a token for as long as the coordinator refuses to talk without a good one.

import { token } from "../data/api.js";
import { byId, html, show } from "../ui/dom.js";

export class SignIn {
  #dialog = byId("sign-in");

  constructor() {
    this.#dialog.addEventListener("submit", (event) => {
      event.preventDefault();
      token.set(event.target.elements.token.value.trim());
      location.reload();
    });
  }

  draw() {
    if (token.refused && !this.#dialog.open) {
      show(byId("sign-in-problem"), token.get() && html("p.problem", "That token was refused."));
      this.#dialog.showModal();
    }
  }
}
