// Builds elements and merges them into the document. Strings become text nodes, never markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// Sets the data attributes of `element` from `data`, and returns `element`.
export function setData(element, data) {
  Object.assign(element.dataset, data);
  return element;
}

function patchNode(target, source) {
  if (target.nodeType === Node.TEXT_NODE) {
    if (target.data !== source.data) target.data = source.data;
    return;
  }
  for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    if (value === target.getAttribute(name)) continue;
    if (value === null) {
      target.removeAttribute(name);
    } else if (name === "style") {
      target.style.cssText = value;  // The content security policy forbids setting the attribute.
    } else {
      target.setAttribute(name, value);
    }
  }
  patchChildren(target, [...source.childNodes]);
}

// Makes the children of `parent` equal to `children`. An existing child with the same tag and the
// same data-key, or else the same index, is updated in place. So it keeps the focus, the selected
// text and a click in progress.
export function patchChildren(parent, children) {
  const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? `#${index}`}`;
  const keys = new Set(children.map(getKey));
  const existingNodes =
    new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  for (const [key, node] of existingNodes) {
    if (!keys.has(key)) node.remove();
  }
  let nextNode = parent.firstChild;
  children.forEach((child, index) => {
    const node = existingNodes.get(getKey(child, index)) ?? child;
    if (node !== child) patchNode(node, child);
    // Moving a node drops its focus and its selection, so the others move around such a node.
    if (node === nextNode || node.contains(document.activeElement)) {
      nextNode = node.nextSibling;
    } else {
      parent.insertBefore(node, nextNode);
    }
  });
}
