// A route from the entrance or a chosen start to a tapped point, recomputed as the map changes.

import { describeError, fetchJson } from "../api.js";
import {
  createButton,
  createCard,
  createChoiceField,
  createElement,
  createDefinitionList,
  createHint,
  createStack,
  updateChildren,
} from "../dom.js";
import { formatClearance, formatCount, formatFloors, formatLength } from "../format.js";
import { TileState, findFloor } from "../grid.js";
import { state, updateState, watchState } from "../store.js";
import { getContentKey, selectFloor } from "../sync.js";
import { createTask } from "../tasks.js";
import { listRolledBackTiles, readMinimumVersions, recordVersions } from "../versions.js";

const REFRESH_INTERVAL_MS = 3000;
const MAX_MEASURED_WIDTH_M = 3;
const START_HEIGHT_M = 1;
const MIN_REPORTED_START_GAP_M = 1;
const MIN_REPORTED_END_GAP_M = 0.5;
const MIN_REPORTED_CLIMB_M = 0.5;
const TRAVELERS = [
  ["person", "Person"],
  ["drone", "Drone"],
];
const WIDTHS = [0.5, 1, 1.5, 2].map((value) => [value, formatLength(value)]);
const HEIGHTS = [0.5, 1, 1.5, 1.8].map((value) => [value, formatLength(value)]);
const DEFAULT_HEIGHTS_M = { person: 1.5, drone: 0.5 };
const DEFAULT_BODY = { traveler: "person", width_m: 0.5, height_m: DEFAULT_HEIGHTS_M.person };

/** Returns the point of open space from which a route to `target` is requested. */
function getStart({ start }) {
  if (!start) return state.layout.entrance;
  return start.position.with(2, start.position[2] + START_HEIGHT_M);
}

async function fetchRoute(target) {
  const { floor, position, body } = target;
  const minimumVersions = readMinimumVersions();
  try {
    const route = await fetchJson("route", {
      query: { floor, x: position[0], y: position[1], start: getStart(target), ...body },
    });
    if (listRolledBackTiles(route.tiles, route.versions, minimumVersions).length) {
      return { error: "The tablet restarted and is fetching tiles along the route again." };
    }
    recordVersions(route.tiles, route.versions);
    return route;
  } catch (error) {
    return { error: `Cause: ${describeError(error)}. A route may still exist.` };
  }
}

function createFloorButton(label, position) {
  const floor = findFloor(position[2]);
  return (
    floor !== state.floor && createButton(`${label}: show floor ${floor}`, () => selectFloor(floor))
  );
}

function createRouteCard(route) {
  if (!route) return createCard("", "Finding a route…");
  if (route.error) return createCard("warning", "The route request failed", createHint(route.error));
  if (route.message) {
    const button = route.closest_point && createFloorButton("Closest", route.closest_point);
    return createCard("bad", "No route", createHint(route.message), button);
  }
  const { width_m: widthM, headroom_m: headroomM, position } = route.tightest;
  const floors = [...new Set(route.points.map((point) => findFloor(point[2])))].sort(
    (a, b) => a - b,
  );
  const staleCount = route.tiles.filter(
    (tile) => state.status.tile_states[tile] !== TileState.CURRENT,
  ).length;
  const [start, first] = [getStart(state.routeTarget), route.points[0]];
  const isClimbing =
    state.routeTarget.body.traveler === "person" &&
    route.points.some((point) => Math.abs(point[2] - first[2]) > MIN_REPORTED_CLIMB_M);
  const gapM = Math.hypot(first[0] - start[0], first[1] - start[1]);
  const [last, target] = [route.points.at(-1), state.routeTarget.position];
  const endGapM = Math.hypot(last[0] - target[0], last[1] - target[1]);
  return createCard(
    route.hazards.length ? "bad" : staleCount || route.ledge ? "warning" : "good",
    `Route: ${formatLength(route.length_m)}`,
    route.hazards.length && createHint(`No route avoids hazard ${route.hazards.join(", ")}.`),
    route.ledge && createHint("Passes within 0.5 m of a drop. Check the edge on site."),
    createDefinitionList({
      Via: formatFloors(floors),
      "Tightest spot": `${formatClearance(widthM)}${widthM >= MAX_MEASURED_WIDTH_M ? "+" : ""} wide`,
      "Headroom there": formatClearance(headroomM),
      "Least headroom": formatClearance(route.min_headroom_m),
    }),
    gapM >= MIN_REPORTED_START_GAP_M &&
      createHint(`The first ${formatLength(gapM)} from the start are not confirmed.`),
    endGapM >= MIN_REPORTED_END_GAP_M &&
      createHint(`Ends ${formatLength(endGapM)} from the target.`),
    isClimbing && createHint("Check slopes on site: they may be rubble or fallen slabs."),
    staleCount && createHint(`Crosses ${formatCount(staleCount, "stale tile")}.`),
    createFloorButton("Tightest", position),
  );
}

/** Requests the route whenever its target, the map or a hazard changes, and after a failure. */
function startRouteSync() {
  let lastRequest = {};
  const refreshRoute = createTask(async () => {
    const target = state.routeTarget;
    if (!target) return;
    const hazards = state.status.markers.filter((marker) => marker.kind === "hazard");
    const key = JSON.stringify([getContentKey(), hazards]);
    const isAnswered = state.route && !state.route.error;
    if (isAnswered && lastRequest.target === target && lastRequest.key === key) return;
    const { atS } = state.status;
    const route = await fetchRoute(target);
    lastRequest = { target, key };
    if (target === state.routeTarget && atS === state.atS) updateState({ route });
  });
  watchState(["routeTarget"], refreshRoute);
  watchState(["status"], createTask(refreshRoute, state.layout.is_live ? REFRESH_INTERVAL_MS : 0));
}

/** Returns the controls for the body. `onChange` receives the changed query parameters. */
function createBodyFields(onChange) {
  const heightField = createStack();
  const renderHeightField = (heightM) =>
    heightField.replaceChildren(
      createChoiceField("Headroom needed", HEIGHTS, heightM, (value) =>
        onChange({ height_m: value }),
      ),
    );
  const selectTraveler = (traveler) => {
    onChange({ traveler, height_m: DEFAULT_HEIGHTS_M[traveler] });
    renderHeightField(DEFAULT_HEIGHTS_M[traveler]);
  };
  renderHeightField(DEFAULT_BODY.height_m);
  return createStack(
    createChoiceField("Route for a", TRAVELERS, DEFAULT_BODY.traveler, selectTraveler),
    createChoiceField("Width needed", WIDTHS, DEFAULT_BODY.width_m, (value) =>
      onChange({ width_m: value }),
    ),
    heightField,
  );
}

export function createRouteTool() {
  let body = DEFAULT_BODY;
  const result = createStack();
  const setTarget = (point) =>
    updateState({ routeTarget: point && { ...point, body, start: state.routeStart }, route: null });
  const bodyFields = createBodyFields((changes) => {
    body = { ...body, ...changes };
    setTarget(state.routeTarget);
  });
  startRouteSync();
  const setStart = (routeStart) => {
    updateState({ routeStart, isMovingStart: false });
    setTarget(state.routeTarget);
  };
  watchState(["routeTarget", "routeStart", "isMovingStart", "route", "floor", "status"], () => {
    const { routeTarget, routeStart, isMovingStart } = state;
    const hint = createHint(`Tap the ${isMovingStart ? "start" : "target"} on the map.`);
    const startButton =
      routeStart || isMovingStart
        ? createButton("From entrance", () => setStart(null))
        : createButton("Move start", () => updateState({ isMovingStart: true }));
    const clearButton = routeTarget && createButton("Clear route", () => setTarget(null));
    updateChildren(
      result,
      routeTarget && !isMovingStart ? createRouteCard(state.route) : hint,
      createElement("div", { className: "choice" }, startButton, clearButton),
    );
  });
  const handlePick = (point) => (state.isMovingStart ? setStart : setTarget)(point);
  return { label: "Route", panel: createStack(bodyFields, result), handlePick };
}
