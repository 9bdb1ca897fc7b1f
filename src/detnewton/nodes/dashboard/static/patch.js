// Updates the document in place. A node that remains keeps its focus, its text selection and its scroll position.

const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

// A selection survives in the characters that are not replaced.
function patchText(node, text) {
  const commonLength = Math.min(node.length, text.length);
  let [prefixLength, suffixLength] = [0, 0];
  while (prefixLength < commonLength && node.data[prefixLength] === text[prefixLength]) prefixLength += 1;
  while (prefixLength + suffixLength < commonLength && node.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) {
    suffixLength += 1;
  }
  const replacement = text.slice(prefixLength, text.length - suffixLength);
  node.replaceData(prefixLength, node.length - prefixLength - suffixLength, replacement);
}

function patchNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (node.nodeType === Node.TEXT_NODE) return patchText(node, source.data);
  for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of source.attributes) {
    // The content security policy forbids setting the style attribute.
    if (name === "style") node.style.cssText = value;
    else if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  patchChildren(node, source);
}

// Children are matched by tag and `data-key`, in order. The children of `source` may be moved to `parent`.
export function patchChildren(parent, source) {
  const unmatched = Map.groupBy(parent.childNodes, getKey);
  const children = [...source.childNodes].map((child) => {
    const match = unmatched.get(getKey(child))?.shift();
    if (match) patchNode(match, child);
    return match ?? child;
  });
  for (const node of [...unmatched.values()].flat()) node.remove();
  // Moving a node resets its state, so the one with the focus or the selection stays while the others move.
  const activeNodes = [getSelection().anchorNode, document.activeElement];
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next || (child.parentNode === parent && activeNodes.some((node) => child.contains(node)))) {
      next = child.nextSibling;
    } else {
      parent.insertBefore(child, next);
    }
  }
}
