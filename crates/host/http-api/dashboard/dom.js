// Builds elements and formats figures. Text only ever goes in as text, so no name can inject markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}
export const el = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const figure = (label, value, kind = "") => el("div", { class: kind }, el("dt", {}, label), el("dd", {}, value));
export const link = (kind, name) => el("a", { href: `#${kind}/${name}` }, name);

/** As `replaceChildren`, but keeps each element that is still of the right kind, and with it the focus. It copies no handlers. */
export function update(parent, children) {
  children.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (old?.nodeName !== next.nodeName) return old ? old.replaceWith(next) : parent.append(next);
    if (!next.attributes) return void (old.data === next.data || (old.data = next.data));
    for (const { name } of [...old.attributes]) if (!next.hasAttribute(name)) old.removeAttribute(name);
    // The page's policy forbids setting a style as an attribute.
    for (const { name, value } of next.attributes) name === "style" ? (old.style.cssText = value) : old.setAttribute(name, value);
    update(old, [...next.childNodes]);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** Tests a name against what is typed in a search field, in either case. */
export function searchIn(id) {
  const wanted = byId(id).value.trim().toLowerCase();
  return (name) => name.toLowerCase().includes(wanted);
}

/** `columns` are the headings, and those that begin with a space are of figures. */
export function fillTable(id, columns, rows, ifEmpty) {
  const row = (tag, cells) => el("tr", {}, cells.map((cell, i) => el(tag, { class: columns[i][0] === " " ? "figure" : "" }, cell)));
  update(byId(id), [row("th", rows.length ? columns : [ifEmpty]), ...rows.map((cells) => row("td", cells))]);
}

function scaled(value, step, units) {
  let power = 0;
  for (; value >= 999.5 && power < units.length - 1; power++) value /= step;
  return Number(value.toPrecision(3)) + units[power];
}
export const bytes = (value) => scaled(Math.round(value), 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
export const rate = (value) => `${bytes(value)}/s`;
export const amount = (value) => scaled(Math.round(value), 1000, ["", "k", "M", "G"]);
export const micros = (value) => scaled(value, 1000, [" µs", " ms", " s"]);
export const count = (value, noun) => `${value.toLocaleString("en")} ${noun}${value === 1 ? "" : "s"}`;
export const duration = (seconds) =>
  seconds < 120 ? `${seconds} s` : seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
export const date = (seconds) => new Date(seconds * 1000).toLocaleString("sv");
