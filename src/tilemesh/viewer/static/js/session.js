// Restores what this tab was showing after a reload.

import { state, updateState, watchState } from "./store.js";

const KEYS = [
  "floor",
  "deckLevelM",
  "view",
  "tool",
  "atS",
  "draftKey",
  "routeBody",
  "routeStart",
  "routeTarget",
  "changes",
  "dismissedChanges",
  "sinceSortie",
  "ownRegion",
  "replacedRegion",
];

export function restoreSession() {
  const storageKey = `tilemesh.session.2.${state.layout.mission_id}`;
  updateState(JSON.parse(sessionStorage.getItem(storageKey)) ?? {});
  watchState(KEYS, () => {
    const entries = KEYS.map((key) => [key, state[key]]);
    sessionStorage.setItem(storageKey, JSON.stringify(Object.fromEntries(entries)));
  });
}
