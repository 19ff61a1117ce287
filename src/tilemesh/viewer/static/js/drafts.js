// Markers as the operator edits them. A draft stays in local storage until the tablet has it.
//
// A draft has a marker's `floor`, `position`, `kind` and `text`, and:
// - `key`: its storage key, and the idempotency key of the request that creates its marker;
// - `base`: the stored marker that it changes, or null;
// - `attempts`: the contents that it has sent, to recognize its own write after a lost reply;
// - `problem`: why it is still unsaved after an attempt, or null.

import { fetchJson, sendRequest } from "./api.js";
import { state } from "./store.js";

const STORAGE_PREFIX = "tilemesh.draft.1.";
const SAVE_TIMEOUT_MS = 15_000;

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
  const content = getContent(base ?? { ...point, kind: "victim", text: "" });
  return { ...content, key: createKey(), base, attempts: [], problem: null };
}

export function hasChanges(draft) {
  if (draft.attempts.length) return true;
  return draft.base ? encodeContent(draft) !== encodeContent(draft.base) : draft.text !== "";
}

/** Each draft has its own entry, so that tabs do not overwrite each other's. */
export function storeDraft(draft) {
  if (!hasChanges(draft)) return removeDraft(draft);
  localStorage.setItem(draft.key, JSON.stringify({ missionId: state.layout.mission_id, draft }));
}

export function removeDraft(draft) {
  localStorage.removeItem(draft.key);
}

/** A draft of another mission keeps its text, but its position and its base do not apply. */
export function loadDrafts() {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(STORAGE_PREFIX));
  return keys.map((key) => {
    const { missionId, draft } = JSON.parse(localStorage.getItem(key));
    if (missionId === state.layout.mission_id) return draft;
    const problem = "This note is from an earlier mission or replay. Tap its position on the map.";
    return { ...draft, floor: null, position: null, base: null, attempts: [], problem };
  });
}

/** Returns the marker that the tablet holds after the request, or null if it has been deleted. */
async function sendContent({ key, base }, content) {
  const options = { method: "POST", body: content, timeoutMs: SAVE_TIMEOUT_MS };
  if (!base) return fetchJson("markers", { ...options, headers: { "Idempotency-Key": key } });
  const { id, revision } = base;
  // A tablet that has lost its disk can give the same id and revision to another marker.
  const listed = state.status.markers.find((marker) => marker.id === id);
  if (listed && listed.t !== base.t) return null;
  try {
    const body = { ...content, revision };
    await sendRequest(`markers/${id}`, { ...options, method: "PUT", body });
    return { ...base, ...content, revision: revision + 1 };
  } catch (error) {
    if (error.status === 404) return null;
    if (error.status === 409) return error.body;
    throw error;
  }
}

function mergeTexts(base, local, remote) {
  if (local === base || local === remote) return remote;
  if (remote === base) return local;
  return `${remote}\n${local}`;
}

/** Applies the draft's changes to `marker`. If both have changed the text, both texts are kept. */
function rebaseDraft(draft, marker) {
  const base = draft.base ? getContent(draft.base) : JSON.parse(draft.attempts[0]);
  const { floor, position, kind, text } = getContent(marker);
  if (String(draft.position) === String(base.position)) Object.assign(draft, { floor, position });
  if (draft.kind === base.kind) draft.kind = kind;
  Object.assign(draft, { text: mergeTexts(base.text, draft.text, text), base: marker });
}

/** Stores the draft's content on the tablet. Throws after a conflict, with the draft updated. */
export async function submitDraft(draft) {
  const [content, encoded] = [getContent(draft), encodeContent(draft)];
  draft.attempts.push(encoded);
  storeDraft(draft);
  let marker = await sendContent(draft, content);
  const stored = marker && encodeContent(marker);
  if (stored !== encoded && draft.attempts.includes(stored)) {
    draft.base = marker;
    marker = await sendContent(draft, content);
  }
  if (!marker) {
    draft.base = null;
    throw new Error("someone else has deleted it. Save again to keep your text as a new marker");
  }
  if (encodeContent(marker) !== encoded) {
    rebaseDraft(draft, marker);
    throw new Error("someone else has changed it. Check the combined note and save again");
  }
  Object.assign(draft, { base: marker, attempts: [] });
}
