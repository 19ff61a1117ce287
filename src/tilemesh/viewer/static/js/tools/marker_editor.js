// The form for one draft of a marker.

import { createButton, createChoiceField, createElement, createStack } from "../dom.js";
import { formatCount } from "../format.js";
import { MARKER_KINDS } from "../views/symbols.js";

const MAX_TEXT_LENGTH = 500;
const KINDS = Object.entries(MARKER_KINDS).map(([kind, { label }]) => [kind, label]);

export function describeDraft({ base, floor }) {
  return (base ? `Marker ${base.id}` : "New marker") + (floor === null ? "" : ` · floor ${floor}`);
}

/** `actions` has `changeDraft(changes)`, and a handler for each button. */
export function createEditor(draft, { isSaving, isMoving }, actions) {
  const text = createElement("textarea", {
    value: draft.text,
    rows: 3,
    dir: "auto",
    ariaLabel: "Note",
    placeholder: "Note (optional)",
  });
  const problem = createElement("p", { className: "problem" });
  const saveButton = createButton(isSaving ? "Saving…" : "Save", actions.saveDraft, "primary");
  const moveButton = createButton("Move", actions.toggleMove);
  moveButton.ariaPressed = isMoving;
  // The text area has no `maxLength`, which would truncate pasted text silently.
  const validateDraft = () => {
    const excess = [...draft.text].length - MAX_TEXT_LENGTH;
    problem.textContent =
      excess > 0
        ? `${formatCount(excess, "character")} over the limit of ${MAX_TEXT_LENGTH}. ` +
          "Shorten the note, or continue it in a second marker."
        : isMoving
          ? "Tap the new position, on any floor."
          : draft.problem;
    saveButton.disabled = isSaving || excess > 0 || !draft.position;
  };
  text.oninput = () => {
    actions.changeDraft({ text: text.value });
    validateDraft();
  };
  validateDraft();
  return createStack(
    createChoiceField(describeDraft(draft), KINDS, draft.kind, (kind) =>
      actions.changeDraft({ kind }),
    ),
    text,
    problem,
    createElement(
      "div",
      { className: "choice" },
      saveButton,
      createButton("Cancel", actions.cancelDraft),
      moveButton,
      draft.base && createButton("Delete", actions.deleteMarker, "danger"),
    ),
  );
}
