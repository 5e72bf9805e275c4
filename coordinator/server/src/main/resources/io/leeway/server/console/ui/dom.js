// Views build fresh elements from the data, and `show` makes the page match them. Nothing is ever
// parsed as HTML, so an id or a label cannot carry markup.

/**
 * `html("p.note", { title: "x" }, "text")`. Attributes are optional, and false ones left out. An
 * element that is given a `model` draws its own content from that.
 */
export function html(name, ...content) {
  const [tag, ...classes] = name.split(".");
  const element = document.createElement(tag);
  const hasAttributes = content[0]?.constructor === Object;
  const { onclick = null, model, ...attributes } = hasAttributes ? content[0] : {};
  if (classes.length > 0) {
    attributes.class = classes.join(" ");
  }
  for (const [attribute, value] of Object.entries(attributes)) {
    if (value !== false && value !== undefined) {
      element.setAttribute(attribute, value);
    }
  }
  element.onclick = onclick;
  element.model = model;
  element.append(...nodesOf(content.slice(hasAttributes ? 1 : 0)));
  return element;
}

export function byId(id) {
  return document.getElementById(id);
}

/** Changes only what differs, so that focus, selected text and a click in progress all survive. */
export function show(parent, ...children) {
  const wanted = nodesOf(children);
  wanted.forEach((node, index) => {
    const existing = parent.childNodes[index];
    if (!existing) {
      parent.append(node);
    } else if (existing.nodeName !== node.nodeName) {
      existing.replaceWith(node);
    } else {
      update(existing, node);
    }
  });
  while (parent.childNodes.length > wanted.length) {
    parent.lastChild.remove();
  }
}

function update(existing, wanted) {
  if (existing.nodeType === Node.TEXT_NODE) {
    if (existing.data !== wanted.data) {
      existing.data = wanted.data;
    }
    return;
  }
  existing.onclick = wanted.onclick;
  for (const name of existing.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) {
      existing.removeAttribute(name);
    }
  }
  for (const { name, value } of wanted.attributes) {
    if (existing.getAttribute(name) !== value) {
      existing.setAttribute(name, value);
    }
  }
  if (wanted.model) {
    existing.model = wanted.model;
  } else {
    show(existing, [...wanted.childNodes]);
  }
}

function nodesOf(children) {
  return children
    .flat(Infinity)
    .filter((child) => child !== null && child !== undefined && child !== false && child !== "")
    .map((child) => (child instanceof Node ? child : document.createTextNode(child)));
}
