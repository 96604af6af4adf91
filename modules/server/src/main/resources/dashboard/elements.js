// Builds the page's elements. Keys and ids are users' text, so they only ever become text nodes.
const WRAPPING_COLUMNS = new Set(["Node", "Database", "Key", "Id", "Cause", "Problem", "Awaits", "Holders", "Waiters", "Replicas", "Status/code"]);

export const getElement = (id) => document.getElementById(id);
export const formatCount = (count) => Math.round(count).toLocaleString("en-US");
export const formatRate = (rate) => (rate > 0 && rate < 10 ? rate.toFixed(1) : formatCount(rate));

/** The no-break space keeps a number and its unit on one line. */
export const formatDuration = (ms) => (ms < 1000 ? `${ms}\u00a0ms` : `${Number((ms / 1000).toFixed(ms < 10_000 ? 1 : 0))}\u00a0s`);

/** Matches a control or format character, except a joiner between the parts of an emoji. */
const ESCAPED_CHARACTER = /((?!(?<=\p{Extended_Pictographic}[\ufe0f\p{Emoji_Modifier}]?)\u200d\p{Extended_Pictographic})[\p{Cc}\p{Cf}])/u;

/** Shows control and bidirectional characters as escapes, so that they cannot disguise a key. */
function createText(text) {
  return text.split(ESCAPED_CHARACTER).map((part, index) => {
    if (index % 2 === 0) {
      return part;
    }
    // The style sheet draws the escape, so that a copy of the text has the character itself.
    const escape = createElement("span", "escape", createElement("span", ""));
    escape.dataset.escape = `\\u${part.codePointAt(0).toString(16).padStart(4, "0")}`;
    escape.firstChild.append(part);
    return escape;
  });
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.flat().flatMap((child) => (child instanceof Node ? child : createText(String(child ?? "-")))));
  return element;
}

/** Replaces an element's children, unless that would clear the user's selection. */
export function renderChildren(id, ...children) {
  const element = getElement(id);
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(element, true);
  element.classList.toggle("frozen", isSelected);
  if (!isSelected) {
    element.replaceChildren(...children.flat());
  }
}

// A selection stops the updates of its list, so it is cleared once it has been copied.
document.addEventListener("copy", () => {
  if (!(document.activeElement instanceof HTMLInputElement)) {
    setTimeout(() => getSelection().removeAllRanges());
  }
});

/** Renders `rows`, and says so if they are only the first of more. */
export function renderTable(id, headings, rows, isTruncated = false) {
  const createCell = (content, index) => {
    const cell = createElement("td", WRAPPING_COLUMNS.has(headings[index]) ? "wrap" : "", createElement("div", "", content));
    cell.dataset.heading = headings[index];
    return cell;
  };
  const table = createElement(
    "table",
    "",
    createElement("tr", "", headings.map((heading) => createElement("th", "", heading))),
    rows.map((row) => createElement("tr", "", row.map(createCell))),
  );
  const notice = isTruncated ? [createElement("p", "note", `Only the first ${rows.length} are listed; there may be more.`)] : [];
  renderChildren(id, notice, rows.length > 0 ? table : createElement("p", "note", "None"));
}
