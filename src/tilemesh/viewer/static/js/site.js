// The map's position on the Earth: its refresh, the north arrow, and a point's coordinates.

import { fetchJson, sendRequest } from "./api.js";
import { createCard, createDefinitionList, createHint, createStack, updateChildren } from "./dom.js";
import { formatLabel } from "./markers.js";
import { PENDING_STATUS } from "./pending_writes.js";
import { state, updateState, watchState } from "./store.js";
import { createTask } from "./tasks.js";
import { TEXT_COLOR, drawLine, drawText } from "./views/symbols.js";

const POLL_INTERVAL_MS = 3000;
const ARROW_CENTER = [36, 80];
const ARROW_RADIUS_PX = 14;
/** Counts the writes of this page. An answer that was requested before one is outdated. */
let writeCount = 0;
/** The coordinates that this page has set, until they are saved. */
let pendingGeoreference = null;

function describeOutcome(isSaved, { heading_deg: headingDeg, mismatch_m: mismatchM }) {
  const outcome = isSaved ? "Saved" : "Pending: only this tablet has them yet";
  const fit = `The top of the plan faces ${headingDeg.toFixed(0)}°`;
  return `${outcome}. ${fit}, and the distances differ by ${mismatchM.toFixed(1)} m.`;
}

/** `body` is that of `PUT api/site`. */
export async function writeSite(body) {
  [pendingGeoreference, writeCount] = [null, writeCount + 1];
  const response = await sendRequest("site", { method: "PUT", body });
  const [georeference, isSaved] = [await response.json(), response.status !== PENDING_STATUS];
  [pendingGeoreference, writeCount] = [isSaved ? null : georeference, writeCount + 1];
  updateState({ siteOutcome: describeOutcome(isSaved, georeference) });
}

function updateOutcome({ georeference, is_saved: isSaved }) {
  const names = ["latitude_deg", "longitude_deg", "heading_deg"];
  const isInForce = names.every((name) => georeference?.[name] === pendingGeoreference[name]);
  const siteOutcome = isInForce
    ? describeOutcome(isSaved, georeference)
    : "Not in force: the tablet now has other coordinates than those that you set.";
  if (isInForce && isSaved) pendingGeoreference = null;
  updateState({ siteOutcome });
}

export const refreshSite = createTask(async () => {
  const count = writeCount;
  const site = await fetchJson("site");
  if (JSON.stringify(site) !== JSON.stringify(state.site)) updateState({ site });
  if (pendingGeoreference && count === writeCount) updateOutcome(site);
});

export function startSite() {
  refreshSite();
  setInterval(() => state.isConnected && refreshSite(), POLL_INTERVAL_MS);
}

/** Points along north at the entrance's position, which also holds in perspective. */
export function drawNorthArrow(context, view) {
  if (!state.site?.georeference) return;
  const headingRad = (state.site.georeference.heading_deg * Math.PI) / 180;
  const [x, y, z] = state.layout.entrance;
  const start = view.projectPoint([x, y, z]);
  const end = view.projectPoint([x - Math.sin(headingRad), y + Math.cos(headingRad), z]);
  if (!start || !end) return;
  const angle = Math.atan2(end[1] - start[1], end[0] - start[0]);
  const getPoint = (turn, radius) =>
    [Math.cos, Math.sin].map((f, axis) => ARROW_CENTER[axis] + radius * f(angle + turn));
  const tip = getPoint(0, ARROW_RADIUS_PX);
  drawLine(context, [getPoint(Math.PI, ARROW_RADIUS_PX), tip], TEXT_COLOR, 3);
  drawLine(context, [getPoint(1, 7), tip, getPoint(-1, 7)], TEXT_COLOR, 3);
  drawText(context, getPoint(0, ARROW_RADIUS_PX + 10), "N", 16);
}

function createCoordinateCard(answer, marker, { georeference, has_conflict: hasConflict }) {
  return createCard(
    hasConflict ? "warning" : "",
    `Coordinates of ${marker ? formatLabel(marker) : "the tapped point"}`,
    createDefinitionList({
      WGS84: `${answer.latitude_deg.toFixed(6)}, ${answer.longitude_deg.toFixed(6)}`,
      UTM: `${answer.utm_zone}, ${answer.easting_m.toFixed(1)} E, ${answer.northing_m.toFixed(1)} N`,
    }),
    georeference.source === "operator" && createHint("An operator has set them from two points."),
    hasConflict && createHint("Another tablet has set other coordinates. Set them again."),
  );
}

/** Returns an element with the coordinates of `listMarkers(selection)` and of the selected point. */
export function createCoordinatePanel(listMarkers) {
  const panel = createStack();
  const refresh = createTask(async () => {
    const { selection, site } = state;
    if (!selection || !site?.georeference || state.tool !== "inspect") return;
    const createPointCard = async (marker) => {
      const [x, y, z] = (marker ?? selection).position;
      const answer = await fetchJson("coordinates", { query: { x, y, z } });
      return createCoordinateCard(answer, marker, site);
    };
    const cards = await Promise.all([...listMarkers(selection), null].map(createPointCard));
    if (selection === state.selection && site === state.site) updateChildren(panel, ...cards);
  });
  watchState(["selection", "site"], () => {
    updateChildren(panel);
    refresh();
  });
  return panel;
}
