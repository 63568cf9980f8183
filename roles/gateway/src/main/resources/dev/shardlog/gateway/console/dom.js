// Builds elements. Strings only ever become text nodes, so nothing that a user named can become markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function update(old, fresh) {
  if (old.isEqualNode(fresh)) {
    return;
  }
  if (old.nodeName !== fresh.nodeName || old.nodeType === Node.TEXT_NODE || old.dataset.order !== fresh.dataset.order) {
    old.replaceWith(fresh);
    return;
  }
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    if (!fresh.hasAttribute(name)) {
      old.removeAttribute(name);
    } else if (name === "style") {
      old.style.cssText = fresh.style.cssText;
    } else {
      old.setAttribute(name, fresh.getAttribute(name));
    }
  }
  show(old, [...fresh.childNodes]);
}

/** Changes the children in place, so that a refresh takes neither the focus nor a click from the user. */
export function show(parent, children) {
  const old = [...parent.childNodes];
  old.forEach((child, at) => {
    if (at < children.length) {
      update(child, children[at]);
    } else {
      child.remove();
    }
  });
  parent.append(...children.slice(old.length));
}

export const key = (style, label) => html("li", {}, html("span", { class: `cell ${style}` }), label);

export const count = (number) => number.toLocaleString("en-US");

export const wait = (micros) => `${(micros / 1000).toFixed(micros < 10_000 ? 1 : 0)} ms`;

export const clock = (millis) => new Date(millis).toLocaleTimeString("en-GB");

export const dayAndClock = (millis) =>
  `${new Date(millis).toLocaleDateString("en-GB", { dateStyle: "medium" })} ${clock(millis)}`;

export function size(bytes) {
  const power = Math.floor((String(bytes).length - 1) / 3);
  return power === 0 ? `${bytes} B` : `${(bytes / 1000 ** power).toFixed(1)} ${"kMGTP"[power - 1]}B`;
}

/** The class that gives a backend its colour. */
export const tint = (status, name) =>
  `tint-${status.switching.backends.findIndex((backend) => backend.name === name) % 6}`;
