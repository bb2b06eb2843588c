// Builds elements. Every string becomes a text node, so names and references are never parsed as markup.

/** @typedef {{cells: (string | number)[], isError?: boolean}} Row */
/** @typedef {[label: string, value: string | number]} Field */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/** @param {string} id */
export const getInputValue = (id) => /** @type {HTMLInputElement} */ (getElement(id)).value.trim();

/** @type {(tag: string, ...children: (Node | string | number)[]) => HTMLElement} */
export function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children.map((child) => (typeof child === 'number' ? String(child) : child)));
  return element;
}

/** @type {(parent: Node, children: Node[]) => void} */
function updateChildren(parent, children) {
  const oldChildren = Array.from(parent.childNodes);
  for (const oldChild of oldChildren.slice(children.length)) oldChild.remove();
  for (const [index, child] of children.entries()) {
    const oldChild = oldChildren[index];
    if (!oldChild) parent.appendChild(child);
    else if (child.cloneNode().isEqualNode(oldChild.cloneNode())) updateChildren(oldChild, Array.from(child.childNodes));
    else oldChild.replaceWith(child);
  }
}

/**
 * Replaces only the nodes that differ, which keeps the user's text selection in the others.
 * @type {(id: string, children: Node[]) => void}
 */
export const renderChildren = (id, children) => updateChildren(getElement(id), children);

/** @type {(id: string, headings: string[], rows: Row[]) => void} */
export function renderTable(id, headings, rows) {
  const rowElements = rows.map((row) => {
    const cells = row.cells.map((cell) => createElement('td', cell));
    // A narrow page shows each cell under its own heading.
    for (const [index, cell] of cells.entries()) cell.dataset['heading'] = headings[index];
    const element = createElement('tr', ...cells);
    element.classList.toggle('error', row.isError === true);
    return element;
  });
  const headingRow = createElement('tr', ...headings.map((heading) => createElement('th', heading)));
  renderChildren(id, [createElement('thead', headingRow), createElement('tbody', ...rowElements)]);
}

/** @param {Field} field */
export const createField = ([label, value]) => [createElement('dt', label), createElement('dd', value)];

/** @type {(part: number, total: number) => string} */
export const formatShare = (part, total) => `${((100 * part) / total).toLocaleString('en', { minimumFractionDigits: 1, maximumSignificantDigits: 3 })}%`;

/** @param {number} timeMs */
export const formatTime = (timeMs) => new Date(timeMs).toISOString().slice(11, 19);

/** @param {number} ageMs */
export const formatAge = (ageMs) => (ageMs < 120_000 ? `${Math.floor(ageMs / 1000)} s` : `${Math.floor(ageMs / 60_000)} min`);
