// All values from the server or the user reach the page as text nodes.

export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => value.toLocaleString("en-US");
export const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

// setText leaves unchanged text alone, which keeps the user's selection.
export function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// createFieldList omits empty values, and escapes the invisible characters that can reorder text.
export function createFieldList(valueByName) {
  const escapeText = (text) => text.replace(/\p{Bidi_Control}/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
  return createElement("dl", "fields", ...Object.entries(valueByName).filter(([, value]) => value).flatMap(([name, value]) =>
    [createElement("dt", "", name), createElement("dd", "", typeof value === "string" ? escapeText(value) : value)]));
}

export const createVerdict = (className, title, explanation) =>
  createElement("div", `verdict ${className}`, createElement("strong", "", title), createElement("p", "", explanation));

// fetchPath takes a relative path, so that the page also works under a proxy's prefix.
// The error of a response has its HTTP status.
export async function fetchPath(path, timeoutMS = 5000) {
  const response = await fetch(path, { cache: "no-cache", signal: AbortSignal.timeout(timeoutMS) });
  if (!response.ok) throw Object.assign(new Error(`GET ${path}: status ${response.status}`), { status: response.status });
  return response;
}

export const fetchJSON = async (path, timeoutMS) => (await fetchPath(path, timeoutMS)).json();
export const fetchText = async (path) => (await fetchPath(path)).text();
