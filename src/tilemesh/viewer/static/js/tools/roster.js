// Which drones are in contact or lost, and where and when the others were last heard.

import { createCard, createElement, createHint, createStack, updateChildren } from "../dom.js";
import { formatClock } from "../format.js";
import { describeListeningStart } from "../observation.js";
import { createOrderControls } from "../panels/flight_order.js";
import { state, updateState, watchState } from "../store.js";
import { showPoint } from "../views/stage.js";

const PICK_RADIUS_M = 3;
const LOW_BATTERY_S = 60;

function showDrone(name) {
  showPoint(state.status.drones.find((drone) => drone.name === name));
  updateState({ selectedDrone: { name } });
}

function selectNearestDrone({ floor, position: [x, y] }) {
  const measureDistance = ({ position }) => Math.hypot(position[0] - x, position[1] - y);
  const [nearest] = state.status.drones
    .filter((drone) => drone.floor === floor && measureDistance(drone) <= PICK_RADIUS_M)
    .sort((a, b) => measureDistance(a) - measureDistance(b));
  updateState({ selectedDrone: nearest ? { name: nearest.name } : null });
}

/** The text holds no age or moving position, since a row that changes loses a tap in progress. */
function createRow({ name, floor, position: [x, y], t, is_recent: isRecent, flight_s: flightS }) {
  const battery = flightS && flightS < LOW_BATTERY_S ? ". Under a minute of flight left" : "";
  const details = isRecent ? battery : `, x ${x}, y ${y} m. Last heard at ${formatClock(t)}`;
  return createElement(
    "button",
    { className: "row", onclick: () => showDrone(name) },
    name,
    createElement("span", {}, `Floor ${floor}${details}`),
  );
}

function createGroup(variant, title, drones) {
  const rows = drones.toSorted((a, b) => a.name.localeCompare(b.name)).map(createRow);
  return rows.length ? createCard(variant, `${title}: ${rows.length}`, ...rows) : null;
}

export function createRosterTool() {
  const label = createElement("span", { id: "roster-summary" }, "Drones");
  const groups = Array.from({ length: 8 }, () => createStack());
  const [lost, unverified, diskFailure, frameless, silent, unheard, spent, recent] = groups;
  watchState(["tool"], () => updateState({ selectedDrone: null }));
  watchState(["status", "tool"], () => {
    if (!state.status) return;
    const { drones, unheard_drones: names } = state.status;
    const recentDrones = drones.filter((drone) => drone.is_recent);
    const lostDrones = recentDrones.filter((drone) => drone.is_lost);
    const unverifiedDrones = recentDrones.filter((drone) => !drone.is_verified && !drone.is_lost);
    const spentDrones = recentDrones.filter((drone) => drone.flight_s === 0);
    label.textContent =
      `Drones: ${recentDrones.length} of ${drones.length + names.length}` +
      (lostDrones.length ? `, ${lostDrones.length} lost` : "") +
      (unverifiedDrones.length ? `, ${unverifiedDrones.length} unverified` : "") +
      (spentDrones.length ? `, ${spentDrones.length} spent` : "");
    if (state.tool !== "roster") return;
    const silentDrones = drones.filter((drone) => !drone.is_recent);
    updateChildren(lost, createGroup("warning", "Position lost, not mapping", lostDrones));
    const unverifiedTitle = "Position unverified, not mapping yet";
    updateChildren(unverified, createGroup("warning", unverifiedTitle, unverifiedDrones));
    const { is_roster_complete: isComplete } = state.status;
    const unheardTitle = `${isComplete ? "Not heard" : "Unknown"} since ${describeListeningStart()}`;
    const [variant, title] = isComplete ? ["bad", "Silent"] : ["warning", unheardTitle];
    updateChildren(silent, createGroup(variant, title, silentDrones));
    updateChildren(
      unheard,
      names.length &&
        createCard("warning", `${unheardTitle}: ${names.length}`, createHint(names.join(", "))),
    );
    updateChildren(spent, createGroup("warning", "Battery spent, radio on", spentDrones));
    const locatedDrones = recentDrones.filter((drone) => drone.is_verified);
    const impairedDrones = locatedDrones.filter((drone) => drone.is_impaired);
    const impairedReplicas = impairedDrones.filter((drone) => drone.is_replica);
    const impairedScouts = impairedDrones.filter((drone) => !drone.is_replica);
    updateChildren(diskFailure, createGroup("warning", "Disk failing", impairedReplicas));
    // A scout cannot distinguish a failed camera from one that was turned off.
    updateChildren(frameless, createGroup("warning", "No frames, not mapping", impairedScouts));
    const ableDrones = locatedDrones.filter((drone) => drone.flight_s !== 0 && !drone.is_impaired);
    updateChildren(recent, createGroup("good", "In contact", ableDrones));
  });
  const hint = createHint("Tap a drone in the list to find it, or on the map to name it.");
  return {
    label,
    panel: createStack(createOrderControls(), hint, ...groups),
    handlePick: selectNearestDrone,
  };
}
