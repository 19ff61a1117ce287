// A route from the entrance or a chosen start to a tapped point, recomputed as the map changes.

import { describeError, fetchJson, runAction } from "../api.js";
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
import {
  formatClearance,
  formatClock,
  formatCount,
  formatDuration,
  formatFloors,
  formatLength,
} from "../format.js";
import { TileState, findFloor } from "../grid.js";
import { getUnobservedAge, listRouteTimes } from "../observation.js";
import { formatNumber, listAllVersions } from "../markers.js";
import { findOrderObstacle, writeRegion } from "../region_requests.js";
import { state, updateState, watchState } from "../store.js";
import { getContentKey, refreshStatus, selectFloor } from "../sync.js";
import { createTask } from "../tasks.js";
import { listRolledBackTiles, readMinimumVersions, recordVersions } from "../versions.js";

const REFRESH_INTERVAL_MS = 3000;
const MAX_MEASURED_WIDTH_M = 3;
const START_HEIGHTS_M = { person: 0.3, drone: 1 };
const MIN_REPORTED_START_GAP_M = 1;
const MIN_REPORTED_END_GAP_M = 0.5;
const MIN_VERIFIABLE_M = 1;
const MIN_REPORTED_CLIMB_M = 0.5;
const TRAVELERS = [
  ["person", "Person"],
  ["drone", "Drone"],
];
const WIDTHS = [0.5, 1, 1.5, 2].map((value) => [value, formatLength(value)]);
const HEIGHTS = [0.5, 1, 1.5, 1.8].map((value) => [value, formatLength(value)]);
const DEFAULT_HEIGHTS_M = { person: 1.5, drone: 0.5 };
const MIN_REPORTED_END_DROP_M = 0.6;
const NEARBY_RADIUS_M = 3;

/** Returns the point of open space from which a route to `target` is requested. */
function getStart({ start, body }) {
  if (!start) return state.layout.entrance;
  return start.position.with(2, start.position[2] + START_HEIGHTS_M[body.traveler]);
}

function getHazardKey() {
  const hazards = listAllVersions().filter((marker) => marker.kind === "hazard");
  return JSON.stringify(hazards.map(({ id, floor, position }) => [id, floor, position]));
}

function formatHazardNumbers(ids) {
  const findMarker = (id) => state.status.markers.find((marker) => marker.id === id);
  return ids.map((id) => formatNumber(findMarker(id) ?? {})).join(", ");
}

export function createRouteQuery(target) {
  const { floor, position, body, hasHeight } = target;
  const [x, y, z] = position;
  return { floor, x, y, z: hasHeight ? z : null, start: getStart(target), ...body };
}

async function fetchRoute(target, signal) {
  const minimumVersions = readMinimumVersions();
  try {
    const route = await fetchJson("route", { query: createRouteQuery(target), signal });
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

function measureDistance([x, y], [otherX, otherY]) {
  return Math.hypot(x - otherX, y - otherY);
}

/** Returns the total length of `stretches`, their count and their floors. */
function describeStretches({ points }, stretches) {
  const lengthM = stretches.reduce((sum, stretch) => sum + stretch.length_m, 0);
  const floors = stretches.flatMap(({ first_index: first, last_index: last }) =>
    points.slice(first, last + 1).map((point) => findFloor(point[2])),
  );
  const floorText = formatFloors([...new Set(floors)].sort((a, b) => a - b));
  return `${formatLength(lengthM)} in ${formatCount(stretches.length, "part")}, on ${floorText}`;
}

async function requestVerification(tiles) {
  await runAction("No scout was sent", () => writeRegion({ tiles, verifies_floor: true }));
  refreshStatus();
}

/** Returns what the card says about unverified floor, and the button that sends scouts there. */
function listVerificationItems(route) {
  if (route.is_verified) return [];
  if (state.routeTarget.body.traveler === "drone") {
    return [createHint("A drone's route is not verified: thin bars may be missing from the map.")];
  }
  const stretches = describeStretches(route, route.unverified_stretches);
  const hint = createHint(`Not verified for ${stretches}. A hole or a thin bar may be there.`);
  if (state.status.has_ended) return [hint];
  const unverifiedM = route.unverified_stretches.reduce((sum, item) => sum + item.length_m, 0);
  const roughHint =
    route.unverifiable_m >= MIN_VERIFIABLE_M / 2 &&
    createHint(
      `${formatLength(route.unverifiable_m)} of that are steps, rubble or the edge of a drop, ` +
        "which scouts seldom verify. Check them on site.",
    );
  if (!state.layout.is_exploring) return [hint, createHint("Planned flights are not redirected.")];
  if (findOrderObstacle()) return [hint, createHint(`No scout can go: ${findOrderObstacle()}.`)];
  const region = state.status.priority_region;
  const isRequested =
    region?.verifies_floor && route.unverified_tiles.every((tile) => region.tiles.includes(tile));
  const isExhausted = isRequested && roughHint && unverifiedM - route.unverifiable_m < MIN_VERIFIABLE_M;
  const label = isRequested ? "Send scouts again" : "Send scouts to verify";
  return [
    !isExhausted && createButton(label, () => requestVerification(state.route.unverified_tiles)),
    hint,
    roughHint,
    isRequested && createHint(`Requested at ${formatClock(region.t)}.`),
  ];
}

/** Returns whether the tablet has newer tiles along `route` than those that it was found in. */
function isOutdated({ nearby_tiles: tiles, nearby_versions: versions }) {
  const isNewer = (tile, index) => state.status.tile_versions[tile] > versions[index];
  return state.layout.is_live && tiles.some(isNewer);
}

/** Yields a sentence for each other reason to distrust the route than a hazard on it. */
function* listWarnings(route, target) {
  for (const { id, kind, floor, position } of listAllVersions()) {
    const distanceM = measureDistance(position, target.position);
    if (kind === "hazard" && floor === target.floor && distanceM <= NEARBY_RADIUS_M) {
      yield `Hazard ${formatHazardNumbers([id])} is ${formatLength(distanceM)} from the target.`;
    }
  }
  if (route.tightest.width_m < target.body.width_m || route.min_headroom_m < target.body.height_m) {
    const sizes = [route.tightest.width_m, route.min_headroom_m].map(formatClearance);
    yield `It may not fit: only ${sizes[0]} of width and ${sizes[1]} of headroom are certain.`;
  }
  if (route.drop_stretches.length) {
    yield `Within 0.5 m of a drop for ${describeStretches(route, route.drop_stretches)}.`;
  }
  if (route.hazardKey !== getHazardKey()) yield "A hazard has changed. Finding the route again…";
  else if (isOutdated(route)) yield "The map has changed along this route. Checking it again…";
  if (state.status.may_lack_markers) yield "Hazard markers may be missing.";
  const dropM = target.position[2] - route.points.at(-1)[2];
  if (target.body.traveler === "person" && dropM >= MIN_REPORTED_END_DROP_M) {
    yield `Ends ${formatLength(dropM)} below the target.`;
  }
  // Surface that is gone has fallen onto the floor below.
  const isNearChange = (point, { floor, minimum, maximum }) =>
    [floor, floor - 1].includes(findFloor(point[2])) &&
    minimum.every(
      (low, axis) =>
        low - NEARBY_RADIUS_M <= point[axis] && point[axis] <= maximum[axis] + NEARBY_RADIUS_M,
    );
  if (state.changes.some((change) => route.points.some((point) => isNearChange(point, change)))) {
    yield "Passes beside or under a place where the building has changed.";
  }
  const staleCount = route.tiles.filter(
    (tile) => state.status.tile_states[tile] !== TileState.RECEIVED,
  ).length;
  if (staleCount) yield `Crosses ${formatCount(staleCount, "stale tile")}.`;
}

/** Applies to the current target only. */
function allowBridges() {
  const body = { ...state.routeTarget.body, crosses_bridges: true };
  updateState({ routeTarget: { ...state.routeTarget, body }, route: null });
}

function createRouteCard(route) {
  if (!route) return createCard("", "Finding a route…");
  if (route.error) return createCard("warning", "The route request failed", createHint(route.error));
  if (route.message) {
    const { body } = state.routeTarget;
    const button = route.closest_point && createFloorButton("Closest", route.closest_point);
    const hasBridgeOption =
      route.reason === "no_connection" && body.traveler === "person" && !body.crosses_bridges;
    const bridgeButton = hasBridgeOption && createButton("Try bridges of 1 m or less", allowBridges);
    return createCard("bad", "No route", createHint(route.message), button, bridgeButton);
  }
  const { width_m: widthM, headroom_m: headroomM, position } = route.tightest;
  const floors = [...new Set(route.points.map((point) => findFloor(point[2])))].sort(
    (a, b) => a - b,
  );
  const warnings = [...listWarnings(route, state.routeTarget)];
  const [start, first] = [getStart(state.routeTarget), route.points[0]];
  const isClimbing =
    state.routeTarget.body.traveler === "person" &&
    route.points.some((point) => Math.abs(point[2] - first[2]) > MIN_REPORTED_CLIMB_M);
  const gapM = measureDistance(first, start);
  const endGapM = measureDistance(route.points.at(-1), state.routeTarget.position);
  const ageS = getUnobservedAge(listRouteTimes(route, state.routeTarget.body.width_m / 2));
  // A phone shows little more of the card than its title.
  const isOld = route.hazardKey !== getHazardKey() || isOutdated(route);
  const name = isOld ? "Rechecking route" : route.is_verified ? "Verified route" : "Route";
  return createCard(
    route.hazards.length ? "bad" : warnings.length || !route.is_verified ? "warning" : "good",
    `${name}: ${formatLength(route.length_m)}`,
    route.hazards.length &&
      createHint(`No route avoids hazard ${formatHazardNumbers(route.hazards)}.`),
    ...listVerificationItems(route),
    ...warnings.map(createHint),
    ageS && createHint(`Parts were observed ${formatDuration(ageS)} ago.`),
    createDefinitionList({
      Via: formatFloors(floors),
      "Tightest spot": `${formatClearance(widthM)}${widthM >= MAX_MEASURED_WIDTH_M ? "+" : ""} wide`,
      "Headroom there": formatClearance(headroomM),
      "Least headroom": formatClearance(route.min_headroom_m),
    }),
    gapM >= MIN_REPORTED_START_GAP_M &&
      createHint(`The first ${formatLength(gapM)} from the start are not verified.`),
    endGapM >= MIN_REPORTED_END_GAP_M &&
      createHint(`Ends ${formatLength(endGapM)} from the target.`),
    isClimbing && createHint("Check slopes on site: they may be rubble or fallen slabs."),
    createFloorButton("Tightest", position),
  );
}

/** Requests the route whenever its target, the map or a hazard changes, and after a failure. */
function startRouteSync() {
  let [lastRequest, controller] = [{}, null];
  const refreshRoute = createTask(async () => {
    const target = state.routeTarget;
    if (!target || !state.status) return;
    const hazardKey = getHazardKey();
    const key = getContentKey() + hazardKey;
    const isAnswered = state.route && !state.route.error;
    if (isAnswered && lastRequest.target === target && lastRequest.key === key) return;
    const { atS } = state.status;
    controller = new AbortController();
    const route = { ...(await fetchRoute(target, controller.signal)), hazardKey };
    lastRequest = { target, key };
    if (target === state.routeTarget && atS === state.atS) updateState({ route });
  });
  watchState(["routeTarget"], () => {
    controller?.abort(); // A new target does not wait for the previous one's answer.
    refreshRoute();
  });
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
  renderHeightField(state.routeBody.height_m);
  return createStack(
    createChoiceField("Route for a", TRAVELERS, state.routeBody.traveler, selectTraveler),
    createChoiceField("Width needed", WIDTHS, state.routeBody.width_m, (value) =>
      onChange({ width_m: value }),
    ),
    heightField,
  );
}

export function createRouteTool() {
  const result = createStack();
  const setTarget = (point) =>
    updateState({
      routeTarget: point && { ...point, body: state.routeBody, start: state.routeStart },
      route: null,
    });
  const bodyFields = createBodyFields((changes) => {
    updateState({ routeBody: { ...state.routeBody, ...changes } });
    setTarget(state.routeTarget);
  });
  startRouteSync();
  const setStart = (routeStart) => {
    updateState({ routeStart, isMovingStart: false });
    setTarget(state.routeTarget);
  };
  const keys = ["routeTarget", "routeStart", "isMovingStart", "route", "floor", "status", "changes"];
  watchState(keys, () => {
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
  return { label: "Route", panel: createStack(result, bodyFields), handlePick };
}
