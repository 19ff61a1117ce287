// Writes that only the tablet has. They stay in local storage, to be sent again if it loses them.

import { state } from "./store.js";

function getPrefix(kind) {
  return `tilemesh.pending.1.${state.layout.mission_id}.${kind}.`;
}

/** Replaces the earlier write of that `kind` and `id`. */
export function storePendingWrite(kind, write) {
  localStorage.setItem(getPrefix(kind) + write.id, JSON.stringify(write));
}

export function removePendingWrite(kind, id) {
  localStorage.removeItem(getPrefix(kind) + id);
}

export function listPendingWrites(kind) {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(getPrefix(kind)));
  return keys.map((key) => JSON.parse(localStorage.getItem(key)));
}
