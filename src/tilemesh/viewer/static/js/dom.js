// Element construction. Strings become text nodes and are never parsed as HTML.

const DOUBLE_TAP_MS = 500;
const DOUBLE_TAP_PX = 24;

function isRepeatedTap(event, previous) {
  return (
    previous &&
    event.timeStamp - previous.timeStamp < DOUBLE_TAP_MS &&
    Math.hypot(event.x - previous.x, event.y - previous.y) < DOUBLE_TAP_PX
  );
}

let lastReleases = [];

/** Returns whether the newest tap is the second of a double tap. */
export function isDoubleTap() {
  return Boolean(isRepeatedTap(...lastReleases));
}

/** Drops the second tap of a double tap if another button has appeared under the finger. */
export function ignoreRepeatedTaps() {
  let previous = null;
  const checkTap = (event) => {
    if (!event.detail) return; // From the keyboard or a script.
    const { timeStamp, clientX: x, clientY: y } = event;
    const label = event.target.closest("button")?.textContent;
    const isRepeated = isRepeatedTap(event, previous);
    if (isRepeated && label && label !== previous.label) event.stopPropagation();
    else previous = { timeStamp, x, y, label };
  };
  document.addEventListener("click", checkTap, { capture: true });
  const recordRelease = (event) => {
    lastReleases = [event, lastReleases[0]];
    const { timeStamp, clientX: x, clientY: y, target } = event;
    if (target instanceof HTMLCanvasElement) previous = { timeStamp, x, y }; // It has no click.
  };
  document.addEventListener("pointerup", recordRelease, { capture: true });
}

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(Boolean));
  return element;
}

export function createButton(label, onclick, className = "") {
  return createElement("button", { onclick, className }, label);
}

export function createStack(...children) {
  return createElement("div", { className: "stack" }, ...children);
}

export function createHint(text) {
  return createElement("p", { className: "hint" }, text);
}

/** `variant` is "good", "bad", "warning" or "". */
export function createCard(variant, title, ...children) {
  const heading = createElement("h2", {}, title);
  return createElement("div", { className: `card stack ${variant}` }, heading, ...children);
}

/** `definitions` maps labels to values; a null value is left out. */
export function createDefinitionList(definitions) {
  const rows = Object.entries(definitions).filter(([, value]) => value !== null);
  const cells = rows.flatMap(([label, value]) => [
    createElement("dt", {}, label),
    createElement("dd", {}, String(value)),
  ]);
  return createElement("dl", {}, ...cells);
}

/** Fills `container` with one button for each [value, label], of which one is pressed. */
export function fillChoice(container, options, selected, onSelect) {
  const selectValue = (value) =>
    options.forEach(([option], index) => {
      container.children[index].setAttribute("aria-pressed", option === value);
    });
  container.replaceChildren(
    ...options.map(([value, label]) =>
      createButton(label, () => {
        selectValue(value);
        onSelect(value);
      }),
    ),
  );
  selectValue(selected);
  return container;
}

export function createChoiceField(label, options, selected, onSelect) {
  const group = createElement("div", { className: "choice", role: "group", ariaLabel: label });
  fillChoice(group, options, selected, onSelect);
  return createElement("div", { className: "field" }, createElement("span", {}, label), group);
}

/** Replaces the children only if they differ, since a replaced button loses a tap in progress. */
export function updateChildren(container, ...children) {
  const next = container.cloneNode();
  next.append(...children.filter(Boolean));
  if (!next.isEqualNode(container)) container.replaceChildren(...next.childNodes);
}
