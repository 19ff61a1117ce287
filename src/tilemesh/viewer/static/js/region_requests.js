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
 * Sends a request that changes the region, and asks before it replaces an unfinished one other than
 * that of `replacedS`. Returns the response, or null if the operator declines.
 */
async function sendGuardedRequest(path, { method, query, body }, replacedS) {
  const options = { method, query: { ...query, replaced_s: replacedS ?? NO_REGION_S }, body };
  try {
    return await sendRequest(path, options);
  } catch (error) {
    const { region } = error.body ?? {};
    if (!region) throw error;
    const question =
      `${method === "DELETE" ? "Clear" : "Replace"} another request?\n\n` +
      `${formatRegionTitle(region)}, from ${formatClock(region.t)}. The scouts have not finished it.`;
    if (!isFinished(region) && !confirm(question)) return null;
    return sendGuardedRequest(path, { method, query, body }, region.t);
  }
}

/** Sends a request that sets the region. Returns the answer, or null if the operator declines. */
export async function sendRegionRequest(path, { query, body }) {
  const response = await sendGuardedRequest(path, { method: "PUT", query, body }, state.ownRegion?.t);
  if (!response) return null;
  const answer = await response.json();
  updateState({ ownRegion: answer.tiles ? answer : await fetchRegion(), replacedRegion: null });
  return answer;
}

async function fetchRegion() {
  return (await sendRequest("priority-region")).json();
}

async function clearRegion(replacedS) {
  const { ownRegion, replacedRegion } = state;
  updateState({ ownRegion: null, replacedRegion: null });
  let response = null;
  try {
    response = await sendGuardedRequest("priority-region", { method: "DELETE" }, replacedS);
  } finally {
    if (!response) updateState({ ownRegion, replacedRegion });
  }
  return Boolean(response);
}

/**
 * Stores {floor, minimum, maximum}. If that is null, clears the region, and asks first unless it is
 * that of `clearedS`. Returns false if declined.
 */
export async function writeRegion(region, clearedS = state.ownRegion?.t) {
  if (!region) return clearRegion(clearedS);
  const [path, body] = region.verifies_floor
    ? ["verification-request", { tiles: region.tiles }]
    : ["priority-region", { floor: region.floor, corners: [region.minimum, region.maximum] }];
  return Boolean(await sendRegionRequest(path, { body }));
}

function coversRegion(region, { tiles }) {
  return Boolean(region) && tiles.every((tile) => region.tiles.includes(tile));
}

/** Says when this tab's unfinished request is no longer in force, whatever the cause. */
export function startRegionWatch() {
  const checkOwnRegion = createTask(async () => {
    const { ownRegion: own, replacedRegion: replaced, status } = state;
    if (replaced && coversRegion(status?.priority_region, replaced)) {
      // A receipt has restored it, or it has come back from the drones.
      return updateState({ ownRegion: replaced, replacedRegion: null });
    }
    if (!own || !status || status.has_ended || !state.isConnected) return;
    const isInForce = (region) => coversRegion(region, own);
    if (isInForce(status.priority_region)) {
      if (isFinished(own)) updateState({ ownRegion: null });
    } else if (!status.may_lack_markers && !isInForce(await fetchRegion()) && own === state.ownRegion) {
      updateState({ ownRegion: null, replacedRegion: own }); // The status may precede the request.
    }
  });
  watchState(["status"], checkOwnRegion);
}
