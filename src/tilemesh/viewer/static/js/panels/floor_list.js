// One button for each floor, with how far it is explored and what most limits its use.

import { createElement, getElement } from "../dom.js";
import { formatCount, formatDuration, formatShare } from "../format.js";
import { getUnobservedAge } from "../observation.js";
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

function describeFloor(floor) {
  const { status } = state;
  const progress = state.progress?.[floor];
  if (status?.stalled_floors.includes(floor)) return "STALE";
  if (status?.cut_off_floors.includes(floor)) return "CUT OFF";
  if (status?.unheard_floors.includes(floor)) return "No contact";
  if (listNewChanges().some((change) => change.floor === floor)) return "CHANGED";
  if (progress && !progress.has_person_route) return "No route";
  const markerCount = status?.markers.filter((marker) => marker.floor === floor).length;
  if (markerCount) return formatCount(markerCount, "marker");
  return progress ? "Has route" : "";
}

function updateRow(row, floor) {
  const { explored_share: share, is_complete: isComplete = false } = state.progress?.[floor] ?? {};
  row.button.setAttribute("aria-pressed", floor === state.floor);
  row.button.classList.toggle("cut-off", state.status?.cut_off_floors.includes(floor) ?? false);
  row.button.classList.toggle("complete", isComplete);
  if (share === undefined) row.shareText.textContent = "…";
  else row.shareText.textContent = isComplete ? "Complete" : formatShare(share);
  const ageS = state.status && getUnobservedAge([state.status.floor_observed_s[floor]]);
  row.ageText.textContent = ageS ? `${formatDuration(ageS)} ago` : "";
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
