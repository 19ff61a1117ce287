// Requests for scouts. There is one priority region, so each request replaces the one before it.

import { sendRequest } from "./api.js";
import { formatClock } from "./format.js";
import { state, updateState, watchState } from "./store.js";
import { createTask } from "./tasks.js";

/** No region has this time. */
const NO_REGION_S = -1;
const ORDER_OBSTACLES = { return: "the drones are recalled", land: "the drones are ordered to land" };

export function formatRegionTitle(region) {
  return region.verifies_floor
    ? `Close look on floor ${region.floor}`
    : `Priority on floor ${region.floor}`;
}

/** Returns why the order in force lets no scout go, or undefined. */
export function findOrderObstacle() {
  return ORDER_OBSTACLES[state.status?.flight_order?.order];
}

function isFinished(region) {
  return state.status.priority_region?.t === region.t && state.status.priority_visit_s !== null;
}

/**
 * Sends a request that sets the region, and asks before it replaces an unfinished one that this tab
 * has not made. Returns the answer, or null if the operator declines.
 */
export async function sendRegionRequest(path, { query, body }, replacedS = state.ownRegion?.t) {
  const options = { method: "PUT", query: { ...query, replaced_s: replacedS ?? NO_REGION_S }, body };
  try {
    const answer = await (await sendRequest(path, options)).json();
    const region = answer.tiles ? answer : await fetchRegion();
    updateState({ ownRegion: region, replacedRegion: null });
    return answer;
  } catch (error) {
    const { region } = error.body ?? {};
    if (!region) throw error;
    const question =
      `Replace another request?\n\n${formatRegionTitle(region)}, from ${formatClock(region.t)}. ` +
      "The scouts have not finished it.";
    if (!isFinished(region) && !confirm(question)) return null;
    return sendRegionRequest(path, { query, body }, region.t);
  }
}

async function fetchRegion() {
  return (await sendRequest("priority-region")).json();
}

/** Stores {floor, minimum, maximum}, or clears the region if null. Returns false if declined. */
export async function writeRegion(region) {
  if (!region) {
    const { ownRegion } = state;
    updateState({ ownRegion: null, replacedRegion: null });
    await sendRequest("priority-region", { method: "DELETE" }).catch((error) => {
      updateState({ ownRegion });
      throw error;
    });
    return true;
  }
  const [path, body] = region.verifies_floor
    ? ["verification-request", { tiles: region.tiles }]
    : ["priority-region", { floor: region.floor, corners: [region.minimum, region.maximum] }];
  return Boolean(await sendRegionRequest(path, { body }));
}

/** Says when this tab's unfinished request is no longer in force, whatever the cause. */
export function startRegionWatch() {
  const checkOwnRegion = createTask(async () => {
    const { ownRegion: own, status } = state;
    if (!own || !status || status.has_ended || !state.isConnected) return;
    const isInForce = (region) => region && own.tiles.every((tile) => region.tiles.includes(tile));
    if (isInForce(status.priority_region)) {
      if (isFinished(own)) updateState({ ownRegion: null });
    } else if (!status.may_lack_markers && !isInForce(await fetchRegion()) && own === state.ownRegion) {
      updateState({ ownRegion: null, replacedRegion: own }); // The status may precede the request.
    }
  });
  watchState(["status"], checkOwnRegion);
}
