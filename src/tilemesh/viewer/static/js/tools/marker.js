// Adds, edits, moves and deletes markers. Drafts are listed until they are saved or cancelled.

import { runAction, sendRequest } from "../api.js";
import {
  createElement,
  createHint,
  createStack,
  getElement,
  isDoubleTap,
  updateChildren,
} from "../dom.js";
import {
  createDraft,
  hasChanges,
  loadDrafts,
  removeDraft,
  storeDraft,
  submitDraft,
  watchOtherTabs,
} from "../drafts.js";
import { formatClock, formatCount } from "../format.js";
import { state, updateState, watchState } from "../store.js";
import { refreshStatus } from "../sync.js";
import { showPoint } from "../views/stage.js";
import { MARKER_KINDS } from "../views/symbols.js";
import { createEditor, describeDraft } from "./marker_editor.js";

function createRow({ kind, text }, title, properties) {
  const row = createElement("button", properties, title);
  row.append(createElement("span", { dir: "auto" }, text));
  row.style.borderLeft = `8px solid ${MARKER_KINDS[kind].color}`;
  return row;
}

export class MarkerTool {
  #editor = createStack();
  #list = createStack();
  #drafts = new Set(loadDrafts());
  #savingDrafts = new Set();
  #openedDraft = [...this.#drafts].find((draft) => draft.key === state.draftKey);
  #isMoving = false;
  label = "Markers";
  panel = createStack(this.#editor, this.#list);

  constructor() {
    this.#renderEditor();
    watchState(["tool"], () => this.#selectPoint());
    watchState(["status", "tool"], () => this.#renderList());
    watchOtherTabs((key, stored) => this.#adoptDraft(key, stored));
  }

  #adoptDraft(key, stored) {
    const draft = [...this.#drafts].find((candidate) => candidate.key === key);
    if (stored) this.#drafts.add(Object.assign(draft ?? {}, stored));
    else if (draft && !this.#savingDrafts.has(draft)) this.#discardDraft(draft);
    if (draft && draft === this.#openedDraft) this.#renderEditor();
    this.#renderList();
  }

  /** A tap positions a new marker until it has a note. After that it saves it, and starts the next. */
  handlePick({ floor, position }) {
    const draft = this.#openedDraft;
    if (draft && isDoubleTap()) return;
    const isBlank = draft && !draft.base && !draft.text && !draft.attempts.length;
    const isMoved = draft?.base && String(draft.position) !== String(draft.base.position);
    if (draft && (this.#isMoving || isMoved || !draft.position || isBlank)) {
      storeDraft(Object.assign(draft, { floor, position, problem: null }));
      return this.#openDraft(draft);
    }
    this.#openDraft(createDraft(null, { floor, position }));
    storeDraft(this.#openedDraft);
    if (draft && !draft.base && !draft.attempts.length) this.#saveDraft(draft);
  }

  /** Closes the editor if `draft` is null. The previous draft is kept if it has changes. */
  #openDraft(draft) {
    const previous = this.#openedDraft;
    if (previous && previous !== draft && !hasChanges(previous)) {
      this.#drafts.delete(previous);
      removeDraft(previous);
    }
    [this.#openedDraft, this.#isMoving] = [draft, false];
    if (draft) this.#drafts.add(draft);
    if (draft?.position) showPoint(draft);
    updateState({ draftKey: draft?.key ?? null });
    this.#renderEditor();
    this.#renderList();
    this.#editor.scrollIntoView({ block: "nearest" });
  }

  #openMarker(markerId) {
    const marker = state.status.markers.find(({ id }) => id === markerId);
    const draft = [...this.#drafts].filter(hasChanges).find(({ base }) => base?.id === markerId);
    this.#openDraft(draft ?? createDraft(marker));
  }

  #discardDraft(draft) {
    this.#drafts.delete(draft);
    removeDraft(draft);
    if (draft === this.#openedDraft) this.#openDraft(null);
  }

  #cancelDraft(draft) {
    const hasNewText = draft.text && draft.text !== draft.base?.text;
    if (hasNewText && !confirm("Discard the unsaved text?")) return;
    this.#discardDraft(draft);
    updateState({ error: null });
  }

  async #saveDraft(draft) {
    this.#savingDrafts.add(draft);
    draft.problem = null;
    this.#renderEditor();
    const isSaved = await runAction("The marker was not saved", () => submitDraft(draft));
    this.#savingDrafts.delete(draft);
    draft.problem = isSaved ? null : state.error;
    // The draft also has changes if the operator has typed on since the request was sent.
    if (this.#drafts.has(draft) && hasChanges(draft)) storeDraft(draft);
    else this.#discardDraft(draft);
    if (draft === this.#openedDraft) {
      updateState({ draftKey: draft.key });
      this.#renderEditor();
    }
    this.#renderList();
    refreshStatus();
  }

  async #deleteMarker(draft) {
    const { id, revision, text } =
      state.status.markers.find((marker) => marker.id === draft.base.id) ?? draft.base;
    if (!confirm(`Delete marker ${id}?\n\n${text}`)) return;
    const isDeleted = await runAction("The marker was not deleted", () =>
      sendRequest(`markers/${id}`, { method: "DELETE", query: { revision } }),
    );
    if (isDeleted) this.#discardDraft(draft);
    refreshStatus();
  }

  #selectPoint() {
    const { floor, position } = this.#openedDraft ?? {};
    if (state.tool === "marker") updateState({ selection: position ? { floor, position } : null });
  }

  #renderEditor() {
    const draft = this.#openedDraft;
    this.#selectPoint();
    if (!draft) return this.#editor.replaceChildren(createHint("Tap the map to add a marker."));
    const mode = { isSaving: this.#savingDrafts.has(draft), isMoving: this.#isMoving };
    const editor = createEditor(draft, mode, {
      changeDraft: (changes) => storeDraft(Object.assign(draft, changes)),
      saveDraft: () => this.#saveDraft(draft),
      cancelDraft: () => this.#cancelDraft(draft),
      deleteMarker: () => this.#deleteMarker(draft),
      toggleMove: () => {
        this.#isMoving = !this.#isMoving;
        this.#renderEditor();
      },
    });
    const wasTyping = this.#editor.querySelector("textarea:focus");
    this.#editor.replaceChildren(editor);
    if (wasTyping) editor.querySelector("textarea").focus();
  }

  #renderList() {
    const drafts = [...this.#drafts].filter((draft) => draft !== this.#openedDraft);
    const draftRows = drafts.map((draft) =>
      createRow(draft, `Not saved: ${describeDraft(draft)}`, {
        className: "row draft",
        value: draft.key,
        onclick: () => this.#openDraft(draft),
      }),
    );
    const markerRows = (state.status?.markers ?? []).map((marker) => {
      const { id, kind, floor, t } = marker;
      const isUncopied = state.layout.is_live && state.status.uncopied_marker_ids.includes(id);
      const title =
        `${MARKER_KINDS[kind].label} ${id} · floor ${floor} · ${formatClock(t)}` +
        (isUncopied ? " · too few copies on drones yet" : "");
      return createRow(marker, title, { className: "row", onclick: () => this.#openMarker(id) });
    });
    updateChildren(this.#list, ...draftRows, ...markerRows.reverse());
    const unsaved = [...this.#drafts].filter(hasChanges);
    updateState({ drafts: unsaved.filter((draft) => draft.position) });
    const count = unsaved.length;
    getElement("unsaved").textContent = count ? `${formatCount(count, "marker")} not saved` : "";
  }
}
