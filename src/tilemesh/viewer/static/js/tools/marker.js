// Adds, edits and deletes markers. A note stays in the editor until the tablet has stored it.

import { runAction, sendRequest } from "../api.js";
import {
  createButton,
  createChoiceField,
  createElement,
  createHint,
  createStack,
  updateChildren,
} from "../dom.js";
import { formatClock } from "../format.js";
import { state, updateState, watchState } from "../store.js";
import { refreshStatus, selectFloor } from "../sync.js";
import { MARKER_KINDS } from "../views/symbols.js";

const MAX_TEXT_LENGTH = 500;
const KINDS = Object.entries(MARKER_KINDS).map(([kind, { label }]) => [kind, label]);

/** `marker` is null for a new marker at the selection. */
function createEditor(marker, closeEditor) {
  let kind = marker?.kind ?? "victim";
  const text = createElement("textarea", {
    value: marker?.text ?? "",
    rows: 3,
    maxLength: MAX_TEXT_LENGTH,
    dir: "auto",
    ariaLabel: "Note",
    placeholder: "Note (optional)",
  });
  const submitRequest = async (button, failure, path, options) => {
    button.disabled = true;
    if (await runAction(failure, () => sendRequest(path, options))) closeEditor();
    button.disabled = false;
    refreshStatus();
  };
  const saveMarker = ({ target }) => {
    const body = { kind, text: text.value, ...(marker ? {} : state.selection) };
    const [method, path] = marker ? ["PUT", `markers/${marker.id}`] : ["POST", "markers"];
    submitRequest(target, "The marker was not saved", path, { method, body });
  };
  const deleteMarker = ({ target }) => {
    if (confirm(`Delete marker ${marker.id}?`)) {
      submitRequest(target, "The marker was not deleted", `markers/${marker.id}`, {
        method: "DELETE",
      });
    }
  };
  return createStack(
    createChoiceField(marker ? `Marker ${marker.id}` : "New marker", KINDS, kind, (value) => {
      kind = value;
    }),
    text,
    createElement(
      "div",
      { className: "choice" },
      createButton("Save", saveMarker, "primary"),
      createButton("Cancel", closeEditor),
      marker && createButton("Delete", deleteMarker, "danger"),
    ),
  );
}

function createRow(marker, onclick) {
  const { label, color } = MARKER_KINDS[marker.kind];
  const title = `${label} ${marker.id} · floor ${marker.floor} · ${formatClock(marker.t)}`;
  const row = createElement("button", { className: "row", onclick }, title);
  row.append(createElement("span", { dir: "auto" }, marker.text));
  row.style.borderLeft = `8px solid ${color}`;
  return row;
}

export function createMarkerTool() {
  const [editor, list] = [createStack(), createStack()];
  /** The open editor's point and marker. It is kept while another tool is in use. */
  let draft = null;
  const closeEditor = () => {
    draft = null;
    editor.replaceChildren(createHint("Tap the map to add a marker."));
    updateState({ selection: null });
  };
  const openEditor = (point, marker) => {
    if (marker || !draft || draft.marker) editor.replaceChildren(createEditor(marker, closeEditor));
    draft = { point, marker };
    selectFloor(point.floor);
    updateState({ selection: point });
    editor.scrollIntoView({ block: "nearest" });
  };
  closeEditor();
  watchState(["tool", "selection"], () => {
    if (state.tool === "marker" && draft && !state.selection)
      updateState({ selection: draft.point });
  });
  watchState(["status"], () => {
    const rows = (state.status?.markers ?? []).map((marker) =>
      createRow(marker, () =>
        openEditor({ floor: marker.floor, position: marker.position }, marker),
      ),
    );
    updateChildren(list, ...rows.reverse());
  });
  return {
    label: "Markers",
    panel: createStack(editor, list),
    handlePick: (point) => openEditor(point, null),
  };
}
