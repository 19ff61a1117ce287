// Colours and patterns of the map. Those of the plan itself come from the server's legend.

import { state } from "../store.js";

export const CUT_OFF_TINT = "#9c27d036";

/** A walkable pixel takes the first band whose minimum it reaches. */
export const HEADROOM_BANDS = [
  { minimumDm: 22, label: "2.2 m or more", color: "#a8e0b4" },
  { minimumDm: 18, label: "1.8 to 2.2 m", color: "#eef7d2" },
  { minimumDm: 13, label: "1.3 to 1.8 m", color: "#ffd84d" },
  { minimumDm: 1, label: "Under 1.3 m", color: "#f58518" },
];

/** A column of tiles takes the first band whose maximum its oldest observation does not exceed. */
export const AGE_BANDS = [
  { maximumS: 60, label: "Seen under 1 min ago", color: "#ffffff00" },
  { maximumS: 300, label: "Seen 1 to 5 min ago", color: "#ffe08a80" },
  { maximumS: Infinity, label: "Seen earlier", color: "#b8860b8c" },
];

/** What is outstanding covers the age. A column of tiles takes the first that any tile has. */
export const TRUST_STYLES = {
  unavailable: { label: "Unavailable", color: "#c4001a99" },
  outdated: { label: "Newer version on its way", color: "#f56a00a6" },
  stale: { label: "No word from its replicas", color: "#9c27d073" },
  waiting: { label: "No report yet", color: "#2b6fe073" },
  unmapped: { label: "Not mapped yet", color: "#1b202866" },
};

/** A column of tiles takes the first band whose maximum it does not exceed. */
export const UNCERTAINTY_BANDS = [
  { maximumM: 0.15, label: "Within 0.15 m", color: "#1fb85a59" },
  { maximumM: 0.3, label: "Within 0.3 m", color: "#ffd84d99" },
  { maximumM: 0.6, label: "Within 0.6 m", color: "#f5851899" },
  { maximumM: Infinity, label: "Over 0.6 m", color: "#c4001a99" },
];

/** Of walkable floor, by the value of the plan's `searched`. */
export const SEARCH_STYLES = [
  { label: "Not searched for people", color: "#ffd84d" },
  { label: "Searched; a buried person is not seen", color: "#ffffff" },
];

/** While the findings are listed, the plan shows what has been searched. */
export function getPlanStyle() {
  return state.view === "access" && state.tool === "findings" ? "search" : state.view;
}

export function getSpace(name) {
  return state.layout.legend.find((entry) => entry.name === name);
}

export function parseColor(color) {
  return [1, 3, 5].map((start) => parseInt(color.slice(start, start + 2), 16));
}

/** Returns the fill of unknown space. */
export function createHatch(context) {
  const side = 10;
  const tile = new OffscreenCanvas(side, side).getContext("2d");
  tile.fillStyle = getSpace("unknown").color;
  tile.fillRect(0, 0, side, side);
  Object.assign(tile, { strokeStyle: "#646b75", lineWidth: 2 });
  for (const offset of [-side, 0, side]) {
    tile.moveTo(offset - 1, side + 1);
    tile.lineTo(offset + side + 1, -1);
  }
  tile.stroke();
  return context.createPattern(tile.canvas, "repeat");
}
