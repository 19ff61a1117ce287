// One banner for the regions that have stopped saving, and a dialog in which to recover each.

import { describeError, sendRequest } from "../api.js";
import { createButton, createElement, getElement, updateChildren } from "../dom.js";
import { formatCount, formatDuration, formatFloors } from "../format.js";
import { TileState } from "../grid.js";
import { state, updateState, watchState } from "../store.js";

const WAIT_TEXTS = {
  single_copy: "Nothing can be saved until a second replica is in range.",
  no_commit: "Waiting for its replicas to confirm that they save again…",
  failing_disks: "The replicas' disks are full or failing.",
};

function describeRegion({ shard, floors, minimum, maximum }) {
  const [x, y] = [0, 1].map((axis) => `${minimum[axis].toFixed(0)} to ${maximum[axis].toFixed(0)}`);
  return `Region ${shard}: ${formatFloors(floors)}, x ${x} m, y ${y} m.`;
}

function* describeLoss(region) {
  const { survivor, silent_members: silentMembers, lost_entry_count: lostCount } = region;
  yield `Mapping continues from ${formatCount(region.entry_count, "saved update")} on ${survivor}.`;
  if (lostCount) yield `At least ${formatCount(lostCount, "later update")} will be lost.`;
  else if (region.is_survivor_current) yield "It had every update when the region stalled.";
  else yield "It may lack later updates, which will then be lost.";
  const others = silentMembers.length ? silentMembers.join(" and ") : "other drones";
  yield `What only ${others} have saved will be lost, unless they come back into range.`;
  yield state.rolledBackTileCount
    ? "The tablet has lost data, and tiles that are only on this page will become unknown."
    : "The tablet keeps what it shows now.";
  yield "Mark the region as Priority to map the rest again.";
  if (!state.status.can_save) yield "Fewer than two replicas can save, so saving will not resume.";
}

/** Arms one recovery, or none. An error belongs to the previous attempt. */
function selectRecovery(id) {
  getElement("stall-problem").textContent = "";
  updateState({ recoveryId: id });
}

async function approveRecovery(id) {
  selectRecovery(id);
  await sendRequest(`recoveries/${id}`, { method: "PUT" }).catch((error) => {
    getElement("stall-problem").textContent = `Cannot recover: ${describeError(error)}.`;
  });
}

/** A restarted tablet lists no stall until it has surveyed the replicas again. */
function describeUnlistedRegion({ tiles, hadOutage }) {
  const hasAnswered = (tile) =>
    [TileState.RECEIVED, TileState.UNMAPPED].includes(state.status.tile_states[tile]);
  if (hadOutage && !tiles.some(hasAnswered)) return "Waiting for its replicas to confirm the map…";
  return "No longer stalled.";
}

function createActions(region) {
  const { recovery_id: id } = region;
  if (!state.layout.is_live || state.status.has_ended) return [];
  if (id === null) return [createElement("span", {}, WAIT_TEXTS[region.cause])];
  if (region.is_approved) return [createElement("span", {}, "Recovering…")];
  if (state.recoveryId !== id) {
    return [createButton("Recover…", () => selectRecovery(id))];
  }
  return [
    createElement("span", {}, [...describeLoss(region)].join(" ")),
    createButton("Accept the loss and recover", () => approveRecovery(id)),
    createButton("Cancel", () => selectRecovery(null)),
  ];
}

/** While the dialog is open, rows are only appended, so that no button moves under a finger. */
function renderRows(rows) {
  const regions = new Map(state.status.stalled_regions.map((region) => [region.shard, region]));
  for (const [shard, region] of regions) {
    if (rows.has(shard)) continue;
    rows.set(shard, { row: createElement("div"), tiles: region.tiles });
    const title = createElement("p", {}, describeRegion(region));
    getElement("stalls").append(createElement("div", {}, title, rows.get(shard).row));
  }
  for (const [shard, entry] of rows) {
    const region = regions.get(shard);
    if (!state.isConnected) entry.hadOutage = true;
    const id = `recovery-${shard}-${region?.recovery_id}`; // Equal buttons differ in their handlers.
    const actions = region
      ? createActions(region)
      : [createElement("span", {}, describeUnlistedRegion(entry))];
    updateChildren(entry.row, createElement("div", { id }, ...actions));
  }
}

export function startStalls() {
  const [dialog, rows] = [getElement("stall-dialog"), new Map()];
  getElement("stall-review").onclick = () => {
    selectRecovery(null);
    rows.clear();
    getElement("stalls").replaceChildren();
    renderRows(rows);
    dialog.showModal();
  };
  getElement("stall-close").onclick = () => dialog.close();
  watchState(["status", "recoveryId", "isConnected"], () => {
    const regions = state.status?.stalled_regions ?? [];
    if (dialog.open) renderRows(rows);
    getElement("stall-banner").hidden = !regions.length;
    if (!regions.length) return;
    const floors = [...new Set(regions.flatMap((region) => region.floors))].sort((a, b) => a - b);
    const sinceS = Math.min(...regions.map((region) => region.since_s));
    getElement("stall-text").textContent =
      `Stalled: ${formatCount(regions.length, "region")} on ${formatFloors(floors)}. ` +
      `Nothing saved there for ${formatDuration(state.status.t - sinceS)}.`;
  });
}
