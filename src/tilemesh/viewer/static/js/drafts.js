// Markers as the operator edits them. A draft stays in local storage until drones have saved it.
//
// A draft has a marker's `floor`, `position`, `kind` and `text`, and:
// - `key`: its storage key, and the idempotency key of the request that creates its marker, unless
//   it is a copy of a draft that another tab has taken over, whose key is then `requestKey`;
// - `author` and `number`: who has sent it, and the number that its new marker got;
// - `base`: the stored marker that it changes, or null. With `isRevisionAssumed`, it is this
//   draft's own write, whose revision the tablet has not said;
// - `attempts`: the contents that it has sent, to recognize its own write after a lost reply;
// - `pending`: null, or the marker that the tablet holds while no quorum has confirmed it;
// - `isDeletion`: the pending write deletes that marker;
// - `problem`: why it is still unsaved after an attempt, or null.

import { fetchJson, sendRequest } from "./api.js";
import { listVersions } from "./markers.js";
import { state } from "./store.js";
import { containsEdit, mergeTexts } from "./text_merge.js";

const STORAGE_PREFIX = "tilemesh.draft.1.";
const SAVE_TIMEOUT_MS = 15_000;
const DEFAULT_KIND = "victim";
const AUTHOR_KEY = "tilemesh.author";
const PENDING_STATUS = 202;
/** The page asks again instead of waiting for the quorum. */
const NO_WAIT = { timeout_s: 0 };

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

/** A new tab starts with the browser's last name, and then keeps its own. */
export function getAuthor() {
  if (sessionStorage.getItem(AUTHOR_KEY) === null) {
    sessionStorage.setItem(AUTHOR_KEY, localStorage.getItem(AUTHOR_KEY) ?? "");
  }
  return sessionStorage.getItem(AUTHOR_KEY);
}

export function setAuthor(author) {
  const name = author.toWellFormed().replace(/\p{Cc}/gu, " ");
  for (const storage of [sessionStorage, localStorage]) storage.setItem(AUTHOR_KEY, name);
}

/** Returns the marker's content, with the texts of all its versions. */
function combineVersions(marker) {
  const texts = listVersions(marker).map((version) => getContent(version).text);
  return { ...getContent(marker), text: [...new Set(texts)].filter(Boolean).join("\n") };
}

/** The editor shows all versions of its marker, so a write may replace them all. */
function getPrecondition({ revision, conflicts }) {
  return { revision, resolves_conflicts: Boolean(conflicts?.length) };
}

function listContents(marker) {
  return marker ? listVersions(marker).map(encodeContent) : [];
}

/** Returns the contents that a write may replace at any revision, since they are its own. */
function listOwnContents(marker) {
  return marker?.isRevisionAssumed ? listContents(marker) : [];
}

/** `base` is the marker to edit, or null for a new marker at `point`. */
export function createDraft(base, point) {
  const content = combineVersions(base ?? { ...point, kind: DEFAULT_KIND, text: "" });
  return { ...content, key: createKey(), base, attempts: [], pending: null, problem: null };
}

export function hasChanges(draft) {
  if (!draft.base || draft.attempts.length || draft.pending) return true;
  return encodeContent(draft) !== encodeContent(combineVersions(draft.base));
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
function decodeDraft(value) {
  const { missionId, draft } = JSON.parse(value);
  // The id of a finished run extends that of its live mission.
  if (state.layout.mission_id.startsWith(missionId)) return draft;
  const problem = "This note is from an earlier mission or replay. Tap its position on the map.";
  const unsent = { base: null, attempts: [], pending: null, isDeletion: false, number: null };
  return { ...draft, ...unsent, floor: null, position: null, problem };
}

export function loadDrafts() {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(STORAGE_PREFIX));
  return keys.map((key) => decodeDraft(localStorage.getItem(key)));
}

/** Calls `callback(draft, isRemoved)` when another tab stores or removes a draft. */
export function watchOtherTabs(callback) {
  addEventListener("storage", ({ key, oldValue, newValue }) => {
    if (!key?.startsWith(STORAGE_PREFIX)) return;
    const value = localStorage.getItem(key); // The event's value may be older.
    if (value || !newValue) callback(decodeDraft(value ?? oldValue), !value);
  });
}

/** Returns whether the other tab's `stored` still has the content of `draft`, or has saved it. */
export function isContentKept(draft, stored, isRemoved) {
  const encoded = encodeContent(draft);
  return isRemoved
    ? stored.attempts.includes(encoded) && !stored.problem
    : encodeContent(stored) === encoded;
}

/** Stores the draft under a key of its own. It still stands for the same marker. */
export function detachDraft(draft) {
  storeDraft(Object.assign(draft, { requestKey: draft.requestKey ?? draft.key, key: createKey() }));
}

/** Returns the marker that the tablet holds after the request, or null if it has been deleted. */
async function sendContent({ key, requestKey, base, author, number }, content) {
  const body = { ...content, author: author ?? getAuthor(), ...(!base && number && { number }) };
  const options = { method: "POST", query: NO_WAIT, body, timeoutMs: SAVE_TIMEOUT_MS };
  try {
    const headers = { "Idempotency-Key": requestKey ?? key };
    if (!base) return await fetchJson("markers", { ...options, headers });
    const { id, revision } = base;
    Object.assign(body, getPrecondition(base));
    const { status } = await sendRequest(`markers/${id}`, { ...options, method: "PUT" });
    const isSaved = status !== PENDING_STATUS;
    const assumed = { revision: revision + 1, isRevisionAssumed: true };
    return { ...base, ...content, ...assumed, conflicts: [], is_saved: isSaved };
  } catch (error) {
    if (error.status === 404 || error.status === 410) return null;
    if (error.status === 409) return error.body;
    throw error;
  }
}

/** Applies the draft's changes to `marker`, and returns sentences on what else differs. */
function rebaseDraft(draft, marker) {
  const [base, remote] = [draft.base && combineVersions(draft.base), combineVersions(marker)];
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
  Object.assign(draft, { base: marker, attempts: [], pending: null });
  return differences;
}

export class ConflictError extends Error {}

/** Returns whether `marker` has the content `encoded`, as the result of this draft's write. */
function hasWrite(marker, draft, encoded) {
  const isNewVersion = !marker.conflicts?.length || !listContents(draft.base).includes(encoded);
  return isNewVersion && listContents(marker).includes(encoded);
}

/**
 * Stores the draft's content on the tablet, and sets `pending` unless a quorum has it. It can be
 * repeated. Throws a ConflictError after a conflict, with the draft updated.
 */
export async function submitDraft(draft) {
  const [content, encoded] = [getContent(draft), encodeContent(draft)];
  if (draft.attempts.filter((attempt) => attempt === encoded).length < 2) {
    draft.attempts.push(encoded);
  }
  storeDraft(draft);
  let marker = await sendContent(draft, content);
  // Revisions skip numbers after the tablet's restart, so the base itself can be a conflict.
  const seenContents = [...draft.attempts, ...listOwnContents(draft.base)];
  const isSeen = listContents(marker).every((version) => seenContents.includes(version));
  if (marker && isSeen && !hasWrite(marker, draft, encoded)) {
    draft.base = marker;
    marker = await sendContent(draft, content);
  }
  if (!marker) {
    removeDraft(draft); // The tablet never adds a second marker for one key.
    Object.assign(draft, { base: null, key: createKey(), pending: null });
    Object.assign(draft, { requestKey: null, number: null });
    throw new ConflictError(
      "someone else has deleted it, or the tablet has lost it. " +
        "Save again to keep your text as a new marker",
    );
  }
  if (hasWrite(marker, draft, encoded)) {
    draft.number = marker.number;
    // Text that was typed since the request must not be sent by an automatic repetition.
    const isUnchanged = encodeContent(draft) === encoded;
    draft.pending = isUnchanged && !marker.is_saved ? marker : null;
    // The base omits other versions, and has no revision then, since the editor has not shown them.
    const unknown = marker.conflicts?.length && { revision: 0, isRevisionAssumed: true };
    const base = { ...marker, ...content, conflicts: [], ...unknown };
    if (marker.is_saved) Object.assign(draft, { base, attempts: [] });
    return;
  }
  // A lower revision does not continue the base: the tablet has started with an old disk.
  if (marker.revision < draft.base?.revision) {
    Object.assign(draft, { base: marker, pending: null });
    const { kind, text } = combineVersions(marker);
    throw new ConflictError(
      `the tablet has another version, a ${kind}: "${text}". Save again to replace it`,
    );
  }
  const sentences = ["someone else has changed it.", ...rebaseDraft(draft, marker)];
  if (!hasChanges(draft)) return;
  throw new ConflictError([...sentences, "Check the combined note and save again"].join(" "));
}

/** Deletes the marker as the draft has shown it. Sets `pending` and throws like `submitDraft`. */
export async function submitDeletion(draft) {
  const shown = draft.pending ?? draft.base;
  const sendDeletion = (marker) =>
    sendRequest(`markers/${marker.id}`, {
      method: "DELETE",
      query: { ...NO_WAIT, ...getPrecondition(marker) },
      timeoutMs: SAVE_TIMEOUT_MS,
    });
  const handleConflict = (error) => {
    if (error.status !== 409) throw error;
    const marker = error.body;
    const isSeen = listContents(marker).every((text) => listOwnContents(shown).includes(text));
    if (isSeen) return sendDeletion(marker).catch(handleConflict);
    const differences = rebaseDraft(Object.assign(draft, { isDeletion: false }), marker);
    const sentences = ["someone else has changed it.", ...differences, "Check it first"];
    throw new ConflictError(sentences.join(" "));
  };
  const isPending = (await sendDeletion(shown).catch(handleConflict)).status === PENDING_STATUS;
  Object.assign(draft, { isDeletion: true, pending: isPending ? shown : null });
}
