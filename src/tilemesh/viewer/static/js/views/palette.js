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

/** Indexed by tile state. A column of tiles shows the state with the highest `severity`. */
export const TRUST_STYLES = [
  { label: "Current", color: "#1fb85a59", severity: 0 },
  { label: "Stale", color: "#ffb3008c", severity: 3 },
  { label: "Unavailable", color: "#c4001a99", severity: 4 },
  { label: "Not mapped yet", color: "#1b202866", severity: 1 },
  { label: "No report yet", color: "#2b6fe073", severity: 2 },
];

/** A column of tiles takes the first band whose maximum it does not exceed. */
export const UNCERTAINTY_BANDS = [
  { maximumM: 0.15, label: "Within 0.15 m", color: "#1fb85a59" },
  { maximumM: 0.3, label: "Within 0.3 m", color: "#ffd84d99" },
  { maximumM: 0.6, label: "Within 0.6 m", color: "#f5851899" },
  { maximumM: Infinity, label: "Over 0.6 m", color: "#c4001a99" },
];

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
