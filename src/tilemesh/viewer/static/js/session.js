// Restores what this tab was showing after a reload.

import { state, updateState, watchState } from "./store.js";

const KEYS = ["floor", "view", "tool", "atS", "draftKey"];

export function restoreSession() {
  const storageKey = `tilemesh.session.1.${state.layout.mission_id}`;
  updateState(JSON.parse(sessionStorage.getItem(storageKey)) ?? {});
  watchState(KEYS, () => sessionStorage.setItem(storageKey, JSON.stringify(state, KEYS)));
}
