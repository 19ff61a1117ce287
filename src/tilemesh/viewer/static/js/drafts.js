// Markers as the operator edits them. A draft stays in local storage until the tablet has it.
//
// A draft has a marker's `floor`, `position`, `kind` and `text`, and:
// - `key`: its storage key, and the idempotency key of the request that creates its marker;
// - `base`: the stored marker that it changes, or null;
// - `attempts`: the contents that it has sent, to recognize its own write after a lost reply;
// - `problem`: why it is still unsaved after an attempt, or null.

import { fetchJson, sendRequest } from "./api.js";
import { state } from "./store.js";
import { containsEdit, mergeTexts } from "./text_merge.js";

const STORAGE_PREFIX = "tilemesh.draft.1.";
const SAVE_TIMEOUT_MS = 15_000;
const DEFAULT_KIND = "victim";

function createKey() {
  // `randomUUID` requires HTTPS on any address but loopback.
  return STORAGE_PREFIX + crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** Returns the editable fields, with pasted control characters replaced by white space. */
function getContent({ floor, position, kind, text }) {
  const lines = text.toWellFormed().replace(/\r\n|[\r\v\f\x85]/g, "\n");
  return { floor, position, kind, text: lines.replace(/[^\P{Cc}\t\n]/gu, " ") };
}

function encodeContent(marker) {
  return JSON.stringify(getContent(marker));
}

/** `base` is the marker to edit, or null for a new marker at `point`. */
export function createDraft(base, point) {
  const content = getContent(base ?? { ...point, kind: DEFAULT_KIND, text: "" });
  return { ...content, key: createKey(), base, attempts: [], problem: null };
}

export function hasChanges(draft) {
  if (draft.attempts.length) return true;
  if (draft.base) return encodeContent(draft) !== encodeContent(draft.base);
  return draft.text !== "" || draft.kind !== DEFAULT_KIND;
}

/** Each draft has its own entry, so that tabs do not overwrite each other's. */
export function storeDraft(draft) {
  if (draft.base && !hasChanges(draft)) return removeDraft(draft);
  localStorage.setItem(draft.key, JSON.stringify({ missionId: state.layout.mission_id, draft }));
}

export function removeDraft(draft) {
  localStorage.removeItem(draft.key);
}

/** A draft of another mission keeps its text, but its position and its base do not apply. */
function decodeDraft(value) {
  const { missionId, draft } = JSON.parse(value);
  // The id of a finished run extends that of its live mission.
  if (state.layout.mission_id.startsWith(missionId)) return draft;
  const problem = "This note is from an earlier mission or replay. Tap its position on the map.";
  return { ...draft, floor: null, position: null, base: null, attempts: [], problem };
}

export function loadDrafts() {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(STORAGE_PREFIX));
  return keys.map((key) => decodeDraft(localStorage.getItem(key)));
}

/** Calls `callback(key, draft)` when another tab stores a draft, or with null if it removes one. */
export function watchOtherTabs(callback) {
  addEventListener("storage", ({ key }) => {
    if (!key?.startsWith(STORAGE_PREFIX)) return;
    const value = localStorage.getItem(key); // The event's value may be older.
    callback(key, value && decodeDraft(value));
  });
}

/** Returns the marker that the tablet holds after the request, or null if it has been deleted. */
async function sendContent({ key, base }, content) {
  const options = { method: "POST", body: content, timeoutMs: SAVE_TIMEOUT_MS };
  try {
    const headers = { "Idempotency-Key": key };
    if (!base) return await fetchJson("markers", { ...options, headers });
    const { id, revision } = base;
    const body = { ...content, revision };
    await sendRequest(`markers/${id}`, { ...options, method: "PUT", body });
    return { ...base, ...content, revision: revision + 1 };
  } catch (error) {
    if (error.status === 404 || error.status === 410) return null;
    const { markers, may_lack_markers: mayLackMarkers } = state.status;
    const isLost = base && !mayLackMarkers && !markers.some(({ id }) => id === base.id);
    if (error.status === 503 && isLost) return null;
    if (error.status === 409) return error.body;
    throw error;
  }
}

/** Applies the draft's changes to `marker`, and returns sentences on what else differs. */
function rebaseDraft(draft, marker) {
  const [base, remote] = [draft.base && getContent(draft.base), getContent(marker)];
  const differences = [];
  const mergeFields = (names, description) => {
    const [before, theirs, ours] = [base, remote, draft].map((content) =>
      String(names.map((name) => content?.[name])),
    );
    if (theirs === before || theirs === ours) return;
    if (ours === before) for (const name of names) draft[name] = remote[name];
    differences.push(`${description}${ours === before ? "" : ", which Save replaces with yours"}.`);
  };
  const [x, y] = remote.position.map((value) => value.toFixed(1));
  mergeFields(["floor", "position"], `They moved it to floor ${remote.floor}, x ${x}, y ${y} m`);
  mergeFields(["kind"], `They made it a ${remote.kind}`);
  // If the other edit followed an attempt whose reply was lost, both continue that attempt.
  const sentTexts = draft.attempts.map((attempt) => JSON.parse(attempt).text);
  // A marker with this draft's key exists only if an attempt before the last one has arrived.
  const firstTexts = new Set(sentTexts.slice(0, -1));
  const storedTexts = base ? marker.earlier_texts : firstTexts.size === 1 && [...firstTexts];
  const storedText = (storedTexts || []).findLast((text) => sentTexts.includes(text));
  const sharedText =
    base && marker.revision <= draft.base.revision + 1
      ? undefined
      : sentTexts.findLast((text) => containsEdit(remote.text, base?.text ?? "", text));
  const baseText = storedText ?? sharedText ?? base?.text ?? null;
  draft.text = mergeTexts(baseText, getContent(draft).text, remote.text);
  Object.assign(draft, { base: marker, attempts: [] });
  return differences;
}

/** Stores the draft's content on the tablet. Throws after a conflict, with the draft updated. */
export async function submitDraft(draft) {
  const [content, encoded] = [getContent(draft), encodeContent(draft)];
  draft.attempts.push(encoded);
  storeDraft(draft);
  let marker = await sendContent(draft, content);
  const stored = marker && encodeContent(marker);
  // Revisions skip numbers after the tablet's restart, so the base itself can be a conflict.
  const ownContents = [...draft.attempts, draft.base && encodeContent(draft.base)];
  // A lower revision is no other operator's edit: the tablet has started with an old disk.
  const isRolledBack = marker?.revision < draft.base?.revision;
  if (marker && stored !== encoded && (isRolledBack || ownContents.includes(stored))) {
    draft.base = marker;
    marker = await sendContent(draft, content);
  }
  if (!marker) {
    removeDraft(draft); // The tablet never adds a second marker for one key.
    Object.assign(draft, { base: null, key: createKey() });
    throw new Error(
      "someone else has deleted it, or the tablet has lost it. " +
        "Save again to keep your text as a new marker",
    );
  }
  if (encodeContent(marker) !== encoded) {
    const sentences = ["someone else has changed it.", ...rebaseDraft(draft, marker)];
    if (!hasChanges(draft)) return;
    throw new Error([...sentences, "Check the combined note and save again"].join(" "));
  }
  Object.assign(draft, { base: marker, attempts: [] });
}
