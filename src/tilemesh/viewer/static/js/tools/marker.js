// Adds, edits, moves and deletes markers. Drafts are listed until they are saved or cancelled.

import { NO_CONNECTION, runAction } from "../api.js";
import {
  createElement,
  createHint,
  createStack,
  getElement,
  isDoubleTap,
  updateChildren,
} from "../dom.js";
import {
  ConflictError,
  createDraft,
  detachDraft,
  getAuthor,
  hasChanges,
  isContentKept,
  loadDrafts,
  removeDraft,
  storeDraft,
  submitDeletion,
  submitDraft,
  watchOtherTabs,
} from "../drafts.js";
import { formatClock, formatCount } from "../format.js";
import { findMarkerFloor } from "../grid.js";
import {
  formatLabel,
  formatNumber,
  formatSignature,
  listAllVersions,
  listVersions,
} from "../markers.js";
import { state, updateState, watchState } from "../store.js";
import { refreshStatus } from "../sync.js";
import { getActiveView, showPoint } from "../views/stage.js";
import { MARKER_KINDS } from "../views/symbols.js";
import { createEditor, describeDraft } from "./marker_editor.js";

const TAP_RADIUS_PX = 20;
const CONFIRMATION_INTERVAL_MS = 1000;

/** Returns the marker on the current floor whose symbol is nearest to `point`, if it is tapped. */
function findTappedMarker({ floor, position }) {
  const view = getActiveView();
  const tap = view.projectPoint(position);
  const measureDistance = (marker) => {
    const symbol = marker.floor === floor && view.projectPoint(marker.position);
    return tap && symbol ? Math.hypot(symbol[0] - tap[0], symbol[1] - tap[1]) : Infinity;
  };
  const markers = listAllVersions().filter((marker) => measureDistance(marker) <= TAP_RADIUS_PX);
  return markers.sort((a, b) => measureDistance(a) - measureDistance(b))[0];
}

function getMarkerId({ base, pending }) {
  return (pending ?? base)?.id;
}

/** Returns whether the tablet lists the marker of a pending draft, which then needs no own row. */
function isListed(draft) {
  const markers = state.status?.markers ?? [];
  return draft.pending && !draft.isDeletion && markers.some(({ id }) => id === draft.pending.id);
}

function describeMarker(marker) {
  const { floor, t, conflicts, is_saved: isSaved } = marker;
  const parts = [
    formatLabel(marker),
    `floor ${floor}`,
    formatClock(t),
    formatSignature(marker),
    conflicts?.length && `${conflicts.length + 1} conflicting versions`,
    isSaved === false && "pending, not on the drones yet",
  ];
  return parts.filter(Boolean).join(" · ");
}

function describeUnsavedDraft(draft) {
  const prefix = draft.pending ? `Pending${draft.isDeletion ? " deletion" : ""}` : "Not saved";
  return `${prefix}: ${describeDraft(draft)}`;
}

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
  /** The drafts that another tab has stored last. */
  #foreignDrafts = new WeakSet([...this.#drafts].filter((draft) => draft !== this.#openedDraft));
  #isMoving = false;
  #confirmation = null;
  label = "Markers";
  panel = createStack(this.#editor, this.#list);

  constructor() {
    this.#renderEditor();
    watchState(["tool"], () => this.#selectPoint());
    watchState(["status", "tool"], () => this.#renderList());
    watchState(["isConnected"], () => state.isConnected && this.#forgetOutage());
    watchOtherTabs((stored, isRemoved) => this.#adoptDraft(stored, isRemoved));
    this.#confirmDrafts();
  }

  /** Another tab's change never replaces what this tab's editor has written. */
  #adoptDraft(stored, isRemoved) {
    let draft = [...this.#drafts].find((candidate) => candidate.key === stored.key);
    const isEdited = draft && draft === this.#openedDraft && !this.#foreignDrafts.has(draft);
    if (isEdited && hasChanges(draft) && !isContentKept(draft, stored, isRemoved)) {
      detachDraft(draft);
      updateState({ draftKey: draft.key });
      draft = undefined;
    }
    if (!isRemoved) {
      this.#drafts.add((draft = Object.assign(draft ?? {}, stored)));
      if (draft !== this.#openedDraft) this.#foreignDrafts.add(draft);
    } else if (draft && !this.#savingDrafts.has(draft)) {
      this.#discardDraft(draft);
    }
    if (draft && draft === this.#openedDraft) this.#renderEditor();
    this.#renderList();
  }

  #forgetOutage() {
    for (const draft of this.#drafts) {
      if (!draft.problem?.includes(NO_CONNECTION)) continue;
      if (state.error === draft.problem) updateState({ error: null });
      draft.problem = "The connection is back, and this is not saved yet. Try again.";
      if (draft === this.#openedDraft) this.#renderEditor();
    }
  }

  /**
   * A tap on a marker opens it. Any other positions a new marker until it has a note, and then
   * saves it and starts the next.
   */
  handlePick({ floor: shownFloor, position }) {
    const floor = findMarkerFloor(shownFloor, position[2]);
    const draft = this.#openedDraft;
    if (draft && isDoubleTap()) return;
    const isUnsent = draft && !draft.base && !draft.attempts.length;
    const isMoved = draft?.base && String(draft.position) !== String(draft.base.position);
    const marker = findTappedMarker({ floor: shownFloor, position });
    const isBlank = isUnsent && !draft.text;
    if (draft && (this.#isMoving || isMoved || !draft.position || (isBlank && !marker))) {
      this.#changeDraft(draft, { floor, position, problem: null });
      return this.#openDraft(draft);
    }
    if (marker) {
      this.#openMarker(marker.id);
    } else {
      this.#openDraft(createDraft(null, { floor, position }));
      storeDraft(this.#openedDraft);
    }
    if (isUnsent && !isBlank) this.#saveDraft(draft);
  }

  /** A changed draft is sent only by Save. */
  #changeDraft(draft, changes) {
    this.#foreignDrafts.delete(draft);
    storeDraft(Object.assign(draft, changes, { pending: null, isDeletion: false }));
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
    const isResumed = (draft) =>
      getMarkerId(draft) === markerId && (draft.pending || !this.#foreignDrafts.has(draft));
    const draft = [...this.#drafts].filter(hasChanges).find(isResumed);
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
    Object.assign(draft, { isDeletion: false, author: getAuthor() });
    await this.#runWrite(draft, "The marker was not saved", submitDraft);
  }

  async #deleteMarker(draft) {
    const marker = draft.pending ?? draft.base;
    const texts = listVersions(marker).map(({ text }) => text);
    if (!confirm(`Delete marker ${formatNumber(marker)}?\n\n${texts.join("\n")}`)) return;
    await this.#runWrite(draft, "The marker was not deleted", submitDeletion);
  }

  async #runWrite(draft, failure, submit) {
    await this.#confirmation; // An earlier write of the draft must not overtake this one.
    this.#savingDrafts.add(draft);
    draft.problem = null;
    this.#renderEditor();
    const isWritten = await runAction(failure, () => submit(draft));
    this.#savingDrafts.delete(draft);
    draft.problem = isWritten ? null : state.error;
    if (isWritten && draft.pending && draft === this.#openedDraft) this.#openDraft(null);
    this.#settleDraft(draft);
  }

  #settleDraft(draft) {
    // The draft also has changes if the operator has typed on since the request was sent.
    const isDone = draft.isDeletion ? !draft.pending : !hasChanges(draft);
    const showsProblem = draft.problem && (draft === this.#openedDraft || hasChanges(draft));
    if (this.#drafts.has(draft) && (showsProblem || !isDone)) storeDraft(draft);
    else this.#discardDraft(draft);
    if (draft === this.#openedDraft) {
      updateState({ draftKey: draft.key });
      this.#renderEditor();
    }
    this.#renderList();
    refreshStatus();
  }

  /** Repeats each pending write that the tablet has saved or lost, except that of the editor. */
  async #confirmDrafts() {
    for (const draft of this.#drafts) {
      const isBusy = draft === this.#openedDraft || this.#savingDrafts.has(draft);
      const marker = state.status?.markers.find(({ id }) => id === draft.pending?.id);
      const isWaiting = marker?.is_saved === false && !draft.isDeletion;
      if (draft.pending && state.status && !isBusy && !isWaiting) {
        await (this.#confirmation = this.#repeatWrite(draft));
      }
    }
    setTimeout(() => this.#confirmDrafts(), CONFIRMATION_INTERVAL_MS);
  }

  async #repeatWrite(draft) {
    try {
      await (draft.isDeletion ? submitDeletion : submitDraft)(draft);
    } catch (error) {
      if (!(error instanceof ConflictError)) return;
      draft.problem = `${describeDraft(draft)} was not changed: ${error.message}.`;
      updateState({ error: draft.problem });
    }
    this.#settleDraft(draft);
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
      changeDraft: (changes) => this.#changeDraft(draft, changes),
      replaceDraft: (content) => {
        this.#changeDraft(draft, content);
        this.#renderEditor();
      },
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
    const drafts = [...this.#drafts].filter((d) => d !== this.#openedDraft && !isListed(d));
    const draftRows = drafts.map((draft) =>
      createRow(draft, describeUnsavedDraft(draft), {
        className: "row draft",
        value: draft.key,
        onclick: () => this.#openDraft(draft),
      }),
    );
    const markerRows = (state.status?.markers ?? []).map((marker) =>
      createRow(marker, describeMarker(marker), {
        className: "row",
        onclick: () => this.#openMarker(marker.id),
      }),
    );
    updateChildren(this.#list, ...draftRows, ...markerRows.reverse());
    const unsaved = [...this.#drafts].filter(hasChanges);
    updateState({ drafts: unsaved.filter((d) => d.position && !d.isDeletion && !isListed(d)) });
    const pendingCount = unsaved.filter((draft) => draft.pending).length;
    const counts = { "not saved": unsaved.length - pendingCount, pending: pendingCount };
    getElement("unsaved").textContent = Object.entries(counts)
      .filter(([, count]) => count)
      .map(([name, count]) => `${formatCount(count, "marker")} ${name}`)
      .join(", ");
  }
}
