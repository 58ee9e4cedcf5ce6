// Element construction and value formatting. Strings only ever become text nodes, never markup.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

function updateNode(node, replacement) {
  if (node.nodeName !== replacement.nodeName) return node.replaceWith(replacement);
  if (node instanceof Text) {
    if (node.data !== replacement.data) node.data = replacement.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!replacement.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of replacement.attributes) node.setAttribute(name, value);
  updateChildren(node, [...replacement.childNodes]);
}

// Changes only what differs, so that the focus, a click in progress and selected text stay.
export function updateChildren(element, children) {
  const nodes = [...element.childNodes];
  children.forEach((child, index) => {
    const replacement = child instanceof Node ? child : new Text(child);
    if (index < nodes.length) updateNode(nodes[index], replacement);
    else element.append(replacement);
  });
  for (const node of nodes.slice(children.length)) node.remove();
}

export function formatNumber(value) {
  if (value === null) return "unknown";
  return value.toLocaleString("en-US", { maximumFractionDigits: Math.abs(value) < 100 ? 1 : 0 });
}

export function formatBytes(sizeBytes) {
  if (sizeBytes === null) return "unknown";
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(Math.max(Math.abs(sizeBytes), 1)) / 10);
  return `${formatNumber(sizeBytes / 1024 ** exponent)} ${units[exponent]}`;
}

export function formatByteRate(bytesPerSecond) {
  if (bytesPerSecond === null) return "unknown";
  return `${formatBytes(bytesPerSecond)}/s`;
}

export function formatPercentage(fraction) {
  return `${formatNumber(fraction * 100)}%`;
}

export function formatDuration(seconds) {
  const units = [["years", 31557600], ["days", 86400], ["h", 3600], ["min", 60], ["s", 1]];
  const [unit, unitSeconds] = units.find(([, size]) => seconds >= size) ?? ["ms", 0.001];
  return `${formatNumber(seconds / unitSeconds)} ${unit}`;
}
