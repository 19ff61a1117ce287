// A banner for each region that has stopped saving, and the operator's recovery of it.

import { runAction, sendRequest } from "../api.js";
import { createButton, createElement, getElement, updateChildren } from "../dom.js";
import { formatCount, formatDuration, formatFloors } from "../format.js";
import { state, updateState, watchState } from "../store.js";

function describeRegion({ floors, minimum, maximum, since_s }) {
  const [x, y] = [0, 1].map((axis) => `${minimum[axis].toFixed(0)} to ${maximum[axis].toFixed(0)}`);
  const duration = formatDuration(state.status.t - since_s);
  return `Stalled: ${formatFloors(floors)}, x ${x} m, y ${y} m. Nothing saved there for ${duration}.`;
}

function* describeLoss(region) {
  const { survivor, silent_members: silentMembers, lost_entry_count: lostCount } = region;
  yield `Mapping continues from ${formatCount(region.entry_count, "saved update")} on ${survivor}.`;
  if (lostCount) yield `At least ${formatCount(lostCount, "later update")} will be lost.`;
  else if (region.is_survivor_current) yield "It had every update when the region stalled.";
  else yield "It may lack later updates, which will then be lost.";
  const others = silentMembers.length ? silentMembers.join(" and ") : "other drones";
  yield `If ${others} are only out of range, whatever they have saved since will be lost too.`;
  yield "The tablet keeps what it shows now.";
}

function createActions(region) {
  const { recovery_id: id } = region;
  if (!state.layout.is_live || state.status.has_ended) return [];
  if (region.is_approved) return [createElement("span", {}, "Recovering…")];
  if (state.recoveryId !== id) {
    return [createButton("Recover…", () => updateState({ recoveryId: id }))];
  }
  const approve = () =>
    runAction("Cannot recover", () => sendRequest(`recoveries/${id}`, { method: "PUT" }));
  return [
    createElement("span", {}, [...describeLoss(region)].join(" ")),
    createButton("Accept the loss and recover", approve),
    createButton("Cancel", () => updateState({ recoveryId: null })),
  ];
}

export function startStalls() {
  const container = getElement("stalls");
  watchState(["status", "recoveryId"], () => {
    const regions = state.status?.stalled_regions ?? [];
    while (container.children.length > regions.length) container.lastChild.remove();
    regions.forEach((region, index) => {
      const banner =
        container.children[index] ??
        container.appendChild(createElement("div", {}, createElement("p"), createElement("div")));
      banner.firstChild.textContent = describeRegion(region);
      const id = `recovery-${region.recovery_id}`; // Equal buttons may differ in their handlers.
      updateChildren(banner.lastChild, createElement("div", { id }, ...createActions(region)));
    });
  });
}
