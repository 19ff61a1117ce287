// The form for one draft of a marker.

import {
  createButton,
  createCard,
  createChoiceField,
  createElement,
  createHint,
  createStack,
} from "../dom.js";
import { getAuthor, setAuthor } from "../drafts.js";
import { formatCount } from "../format.js";
import { formatNumber, formatSignature, listVersions } from "../markers.js";
import { MARKER_KINDS } from "../views/symbols.js";

const MAX_TEXT_LENGTH = 500;
const MAX_AUTHOR_LENGTH = 40;
const KINDS = Object.entries(MARKER_KINDS).map(([kind, { label }]) => [kind, label]);

export function describeDraft({ base, pending, floor }) {
  const marker = pending ?? base;
  const name = marker ? `Marker ${formatNumber(marker)}` : "New marker";
  return name + (floor === null ? "" : ` · floor ${floor}`);
}

function createVersionCard(version, actions) {
  const { floor, position, kind, text } = version;
  const [x, y] = position.map((value) => value.toFixed(1));
  return createCard(
    "warning",
    formatSignature(version) || "Unknown author",
    createHint(`${MARKER_KINDS[kind].label} · floor ${floor}, x ${x}, y ${y} m`),
    createElement("p", { className: "note", dir: "auto" }, text),
    createButton("Use this version", () => actions.replaceDraft({ floor, position, kind, text })),
  );
}

function createConflictList(marker, actions) {
  return createStack(
    createHint("These versions were written without knowing of each other. Save replaces all."),
    ...listVersions(marker).map((version) => createVersionCard(version, actions)),
  );
}

function createAuthorField() {
  return createElement("input", {
    type: "text",
    value: getAuthor(),
    maxLength: MAX_AUTHOR_LENGTH,
    dir: "auto",
    ariaLabel: "Author",
    placeholder: "Your name or team",
    oninput: (event) => setAuthor(event.target.value),
  });
}

/** `actions` has `changeDraft(changes)`, `replaceDraft(content)`, and a handler for each button. */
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
  const marker = draft.pending ?? draft.base;
  return createStack(
    marker?.conflicts?.length && createConflictList(marker, actions),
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
      marker && createButton("Delete", actions.deleteMarker, "danger"),
    ),
    createAuthorField(),
  );
}
