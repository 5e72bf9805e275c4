// Small pieces that several views use.

import { html } from "./dom.js";

/** `tone` is an answer's status, an alert's state, or "quiet". The text always says what the colour does. */
export function badge(tone, text = tone) {
  return html(`span.badge.${tone}`, text);
}

/** A link to the same page of another coordinator's console. */
export function consoleLink({ id, http }) {
  return html("a", { href: `${location.protocol}//${http}/${location.hash}` }, id);
}

export function stat(label, value, note) {
  return html("div.stat", html("span.label", label), html("strong", value), html("small", note));
}

export function empty(title, advice) {
  return html("div.empty", html("strong", title), html("p", advice));
}

/** `kind` is a class of parts.css, such as a group's colour. Without one it only takes up room. */
export function swatch(kind = "blank") {
  return html(`i.swatch.${kind}`);
}

/** `keys` maps the class of each swatch to what it stands for. */
export function legend(keys) {
  const item = ([name, meaning]) => html("li", swatch(name), meaning);
  return html("ul.legend", Object.entries(keys).map(item));
}

/** One of a few options, each a value and its label. */
export function choice(options, chosen, onChoose) {
  const button = ([value, label]) =>
    html(
      "button",
      { type: "button", "aria-pressed": String(value === chosen), onclick: () => onChoose(value) },
      label,
    );
  return html("div.choice", options.map(button));
}

/** A heading that begins with # is that of a column of numbers. */
export function table(headings, rows) {
  const cell = (tag, content, column) =>
    html(headings[column].startsWith("#") ? `${tag}.number` : tag, content);
  const head = headings.map((heading, column) => cell("th", heading.replace("#", ""), column));
  const row = (cells) =>
    html(
      "tr",
      cells.map((content, column) => cell("td", content, column)),
    );
  return html("table", html("thead", html("tr", head)), html("tbody", rows.map(row)));
}

const TOKEN = /("(?:\\.|[^"\\])*"|\b(?:within|width) [\d.].*$|\w+(?=\())/;

/** A query's text, with its functions, strings and bound picked out. */
export function expression(text) {
  const kindOf = (token) => {
    if (token.startsWith('"')) {
      return "string";
    }
    return /^(within|width) /.test(token) ? "bound" : "aggregate";
  };
  const piece = (token, index) => (index % 2 ? html(`span.${kindOf(token)}`, token) : token);
  return html("code.expression", text.split(TOKEN).map(piece));
}

/** The API's warnings about a query or its explanation. */
export function labelWarnings({ warnings = [] }) {
  return warnings.map((warning) => html("p.warning.widened", `Warning: ${warning}`));
}
