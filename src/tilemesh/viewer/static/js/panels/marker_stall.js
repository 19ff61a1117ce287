// A banner while the markers' holders have lost their quorum, with their replacement in two taps.

import { describeError, sendRequest } from "../api.js";
import { createButton, createElement, getElement, updateChildren } from "../dom.js";
import { state, updateState, watchState } from "../store.js";

const STALL_TEXT = "Markers cannot be saved: most drones that store them are lost or out of range.";
const LOSS_TEXT =
  "Other drones will store them. Markers that are not on this tablet now will be missing, " +
  "without a warning. If the silent drones may only be out of range, restore the radio path.";

async function approveRecovery(id) {
  try {
    await sendRequest(`recoveries/${id}`, { method: "PUT" });
    updateState({ markerRecovery: { id, isApproved: true } });
  } catch (error) {
    updateState({ markerRecovery: { id, problem: `Cannot move them: ${describeError(error)}.` } });
  }
}

function createChildren(id) {
  const createText = (text) => createElement("p", { id: `marker-recovery-${id}` }, text);
  const selectRecovery = (markerRecovery) => () => updateState({ markerRecovery });
  if (state.markerRecovery?.id !== id) {
    return [createText(STALL_TEXT), createButton("Move markers…", selectRecovery({ id }))];
  }
  if (state.markerRecovery.isApproved) return [createText("Moving the markers…")];
  return [
    createText(state.markerRecovery.problem ?? LOSS_TEXT),
    createButton("Accept and move", () => approveRecovery(id)),
    createButton("Cancel", selectRecovery(null)), // Under the first button, for a double tap.
  ];
}

export function startMarkerStall() {
  const banner = getElement("marker-stall-banner");
  watchState(["status", "markerRecovery"], () => {
    const id = state.status?.marker_recovery_id ?? null;
    banner.hidden = id === null || state.status.has_ended;
    updateChildren(banner, ...(banner.hidden ? [] : createChildren(id)));
  });
}
