// One button for each floor, with how far it is explored and what most limits its use.

import { createElement, getElement } from "../dom.js";
import { formatCount, formatDuration, formatShare } from "../format.js";
import { getUnobservedAge, mayLackTiles } from "../observation.js";
import { state, watchState } from "../store.js";
import { selectFloor } from "../sync.js";
import { listNewChanges } from "./changes.js";

function createRow(floor) {
  const row = {
    shareText: createElement("small"),
    ageText: createElement("small"),
    statusText: createElement("small"),
    bar: createElement("span", { className: "bar" }),
  };
  row.button = createElement(
    "button",
    { id: `floor-${floor}`, title: `Floor ${floor}`, onclick: () => selectFloor(floor) },
    createElement("strong", {}, String(floor)),
    createElement("span", {}, row.shareText, row.statusText, row.ageText),
    row.bar,
  );
  row.button.style.setProperty("--floor", floor);
  return row;
}

/** The tablet has no record of this time, or has forgotten its contacts in a restart. */
function isUnknown(floor) {
  const { status, layout } = state;
  if (!layout.is_live && status.last_record_s === 0) return true;
  const isListening = status.restarted_s !== null && !status.is_roster_complete;
  return isListening && status.unheard_floors.includes(floor);
}

function describeFloor(floor) {
  const { status } = state;
  const progress = state.progress?.[floor];
  if (status?.stalled_floors.includes(floor)) return "STALE";
  if (status?.cut_off_floors.includes(floor)) return "CUT OFF";
  if (status && isUnknown(floor)) return "Unknown";
  if (status?.unheard_floors.includes(floor)) return "No contact";
  if (listNewChanges().some((change) => change.floor === floor)) return "CHANGED";
  if (progress && !progress.has_person_route) {
    return status?.unverified_tiles.length ? "Unknown" : "No route";
  }
  const markerCount = status?.markers.filter((marker) => marker.floor === floor).length;
  if (markerCount) return formatCount(markerCount, "marker");
  return progress ? "Has route" : "";
}

function updateRow(row, floor) {
  const { explored_share: share, is_complete: isComplete = false } = state.progress?.[floor] ?? {};
  row.button.setAttribute("aria-pressed", floor === state.floor);
  row.button.classList.toggle("cut-off", state.status?.cut_off_floors.includes(floor) ?? false);
  row.button.classList.toggle("complete", isComplete);
  if (share === undefined || mayLackTiles(floor)) row.shareText.textContent = "…";
  else row.shareText.textContent = isComplete ? "Complete" : formatShare(share);
  const ageS = state.status && getUnobservedAge([state.status.floor_observed_s[floor]]);
  // Under "CHANGED", "ago" would read as the time of the change.
  row.ageText.textContent = ageS ? `${formatDuration(ageS)} old` : "";
  row.statusText.textContent = describeFloor(floor);
  row.bar.style.width = `${100 * (share ?? 0)}%`;
}

export function startFloorList() {
  const rows = state.layout.floors.map((_, floor) => createRow(floor));
  getElement("floors").append(...rows.map((row) => row.button));
  const keys = ["floor", "status", "progress", "changes", "dismissedChanges"];
  watchState(keys, () => rows.forEach(updateRow));
  watchState(["floor"], () => rows[state.floor].button.scrollIntoView({ block: "nearest" }));
}
