// The floor's name, the choice of view, the mission clock and the connection state.

import { fillChoice, getElement } from "../dom.js";
import { formatClock } from "../format.js";
import { state, updateState, watchState } from "../store.js";

const VIEWS = [
  ["access", "Plan"],
  ["headroom", "Headroom"],
  ["trust", "Trust"],
  ["uncertainty", "Accuracy"],
  ["photo", "Photo"],
  ["scene", "3D"],
];

function describeConnection() {
  if (state.layout.is_live && state.status?.has_ended) {
    return [state.timeline?.next_sortie ? "Between sorties" : "Mission ended", ""];
  }
  if (!state.isConnected) return ["No connection", "lost"];
  if (!state.status) return ["Connecting", ""];
  if (!state.layout.is_live) return ["Replay", ""];
  return state.status.is_receiving ? ["Live", "live"] : ["Radio stopped", "lost"];
}

export function startHeader() {
  fillChoice(getElement("view-choice"), VIEWS, state.view, (view) => updateState({ view }));
  watchState(["floor"], () => {
    getElement("floor-title").textContent = `Floor ${state.floor}`;
  });
  watchState(["status", "isConnected", "timeline"], () => {
    const [textContent, className] = describeConnection();
    Object.assign(getElement("connection"), { textContent, className });
    getElement("clock").textContent = state.status ? formatClock(state.status.t) : "";
  });
}
